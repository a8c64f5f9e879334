import {
  MAX_UINT64, parseJson, readHandover, readMessage, readObject, readRound, readUint64,
  type Handover, type JsonObject, type SignedMessage,
} from "./encoding.js";
import { createFieldError, StatusError, VerificationError } from "./errors.js";
import { Verifier, type Epoch, type Round } from "./verifier.js";

/** Eight times a page of handovers. */
const MAX_REPLY_SIZE = 1 << 20;

/** A larger batch gains little, and blocks a page for longer. */
const BATCH_SIZE = 16;

export interface RequestOptions {
  /** Without it, a call waits for its reply for ever. */
  readonly signal?: AbortSignal;
}

/** Reads from a node or follower, which it does not trust, and fetches the handovers that it needs. */
export class LightClient extends Verifier {
  readonly #baseUrl: string;
  readonly #firstEpoch: bigint;

  /** `trustedKey` is `EPOCH:GROUP_KEY[:CEREMONY_ID]`. */
  constructor(url: string | URL, trustedKey: string) {
    super(trustedKey);
    this.#baseUrl = String(url).replace(/\/$/, "");
    this.#firstEpoch = this.getLatestEpoch().epoch;
  }

  /**
   * Returns the round that the server calls its newest. It can be any older one: check its `time`.
   * For a moment after an epoch's start, a node has no handover to it, and the error's code is `untrusted_epoch`.
   */
  async fetchLatestRound(options: RequestOptions = {}): Promise<Round> {
    const signed = readRound(await this.#fetchJson("/v1/beacon/latest", options));
    await this.fetchEpoch(signed.epoch, options);
    return this.verifyRound(signed);
  }

  /** Returns one round, from 1, of an epoch. */
  async fetchRound(epoch: bigint, round: bigint, options: RequestOptions = {}): Promise<Round> {
    const reply = await this.#fetchJson(`/v1/epochs/${readUint64("epoch", epoch)}/beacon/public/${readUint64("round", round)}`, options);
    await this.fetchEpoch(epoch, options);
    return this.verifyRound(readRound({ ...reply, epoch, round }));
  }

  /** Returns the verified signature of the message with that index. Compare its `messageHash` with the SHA-256 of the message. */
  async fetchMessage(epoch: bigint, index: bigint, options: RequestOptions = {}): Promise<SignedMessage> {
    const reply = await this.#fetchJson(`/v1/epochs/${readUint64("epoch", epoch)}/messages/${readUint64("index", index)}`, options);
    const message = readMessage({ ...reply, epoch, index });
    await this.fetchEpoch(epoch, options);
    this.verifyMessage(message);
    return message;
  }

  /** Returns a trusted epoch. If it is not trusted yet, it first follows the handovers up to it. */
  async fetchEpoch(epoch: bigint, options: RequestOptions = {}): Promise<Epoch> {
    // A handover can appear after those to later epochs, so the second pass reads the list from its start.
    for (const afterEpoch of [this.getLatestEpoch().epoch, this.#firstEpoch]) {
      if (!this.hasEpoch(epoch)) await this.#followPages(afterEpoch, epoch, options);
    }
    return this.getEpoch(epoch);
  }

  /** Applies the server's handovers to the epochs above the latest trusted one, and returns the new latest one. */
  async followHandovers(options: RequestOptions = {}): Promise<Epoch> {
    await this.#followPages(this.getLatestEpoch().epoch, MAX_UINT64, options);
    return this.getLatestEpoch();
  }

  /** Stops at a page without a later trusted epoch, so that a server needs valid signatures to prolong the call. */
  async #followPages(afterEpoch: bigint, lastEpoch: bigint, options: RequestOptions): Promise<void> {
    while (afterEpoch < lastEpoch) {
      const page = await this.#fetchPage(afterEpoch, options);
      for (let start = 0; start < page.length; start += BATCH_SIZE) {
        if (start > 0) await new Promise((resolve) => setTimeout(resolve));
        options.signal?.throwIfAborted();
        this.#applyBatch(page.slice(start, start + BATCH_SIZE));
      }
      const lastTrusted = page.filter(({ epoch }) => this.hasEpoch(epoch)).at(-1);
      if (lastTrusted === undefined || lastTrusted.epoch <= afterEpoch) return;
      afterEpoch = lastTrusted.epoch;
    }
  }

  #applyBatch(handovers: Handover[]): void {
    try {
      this.applyHandovers(handovers.filter(({ epoch }) => !this.hasEpoch(epoch)));
    } catch {
      // One by one, the valid ones are kept, and an error names its handover.
      for (const handover of handovers) this.#applyListedHandover(handover);
    }
  }

  #applyListedHandover(handover: Handover): void {
    if (this.hasEpoch(handover.epoch)) return;
    try {
      this.applyHandover(handover);
    } catch (error) {
      // The server can list a branch that the first trusted epoch is not on.
      const isOtherBranch = error instanceof VerificationError && (error.code === "untrusted_epoch" || error.code === "expired_epoch");
      if (!isOtherBranch) throw error;
    }
  }

  async #fetchPage(afterEpoch: bigint, options: RequestOptions): Promise<Handover[]> {
    const handovers = (await this.#fetchJson(`/v1/handovers?after=${afterEpoch}`, options)).handovers ?? [];
    if (!Array.isArray(handovers)) throw createFieldError("handovers", handovers, "an array");
    return handovers.map((handover) => readHandover(readObject("handover", handover)));
  }

  async #fetchJson(path: string, options: RequestOptions): Promise<JsonObject> {
    const response = await fetch(this.#baseUrl + path, { signal: options.signal ?? null });
    const text = await readBody(response);
    if (response.status !== 200) throw new StatusError(response.status, `GET ${path}: HTTP status ${response.status}: ${text.slice(0, 200)}`);
    return parseJson(text);
  }
}

async function readBody(response: Response): Promise<string> {
  if (response.body === null) return "";
  const reader = response.body.getReader();
  const decoder = new TextDecoder();
  let text = "";
  for (let size = 0; size <= MAX_REPLY_SIZE; ) {
    const chunk = await reader.read();
    if (chunk.done) return text;
    size += chunk.value.length;
    text += decoder.decode(chunk.value, { stream: true });
  }
  await reader.cancel();
  throw new VerificationError("invalid", `reply exceeds ${MAX_REPLY_SIZE} bytes`);
}
