import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { areSignatures, decodePublicKey, type PublicKey, type SignatureCheck } from "./bls.js";
import {
  encodeHandover, encodeMessage, encodeRound, parseTrustedKey, readUint64,
  type Handover, type SignedMessage, type SignedRound, type TrustedKey,
} from "./encoding.js";
import { createFieldError, VerificationError } from "./errors.js";

/**
 * How many of the most recently added epochs can add a successor. It exceeds 1 because an epoch can have two successors.
 * It is finite so that an old committee, whose stake is gone, cannot deceive a current client.
 */
export const SUCCESSION_WINDOW = 16;

/** A trusted epoch. The first one has no `epochStart` and no `beaconPeriod`. */
export type Epoch = TrustedKey & Partial<Pick<Handover, "epochStart" | "beaconPeriod">>;

/** A verified round. */
export interface Round extends SignedRound {
  /** The SHA-256 of the signature. */
  readonly randomness: string;
  /** The due time by the signed handover. A chain-paced epoch has none, and neither has the first trusted one. */
  readonly time?: Date;
}

interface Entry {
  readonly trusted: Epoch;
  readonly key: PublicKey;
  /** The number of epochs that were added before this one. */
  readonly sequence: number;
}

/** A set of trusted epochs. It does no I/O. Each method throws a `VerificationError` for data that it does not accept. */
export class Verifier {
  readonly #entries = new Map<bigint, Entry>();
  #latestEpoch = 0n;

  /** `trustedKey` is `EPOCH:GROUP_KEY[:CEREMONY_ID]`. */
  constructor(trustedKey: string) {
    const first = parseTrustedKey(trustedKey);
    this.#addEpoch(first, decodePublicKey(first.groupKey));
  }

  hasEpoch(epoch: bigint): boolean {
    return this.#entries.has(readUint64("epoch", epoch));
  }

  getEpoch(epoch: bigint): Epoch {
    return this.#getEntry(epoch).trusted;
  }

  /** Returns the trusted epoch with the highest number. Store its `formatTrustedKey` to start from it next time. */
  getLatestEpoch(): Epoch {
    return this.getEpoch(this.#latestEpoch);
  }

  /** Verifies a handover, and then trusts its epoch. A valid handover to an epoch that is already trusted changes nothing. */
  applyHandover(handover: Handover): void {
    this.applyHandovers([handover]);
  }

  /** Applies handovers in their order, and faster than one by one. If one signature is invalid, it applies none. */
  applyHandovers(handovers: readonly Handover[]): void {
    // A key that is here signs only after its own handover was added: any refusal below ends the call.
    const pendingKeys = new Map<bigint, PublicKey>();
    const checks = handovers.map((handover) => {
      const [previousEpoch, epoch] = [readUint64("previous_epoch", handover.previousEpoch), readUint64("epoch", handover.epoch)];
      const key = pendingKeys.get(previousEpoch) ?? this.#getEntry(previousEpoch).key;
      if (epoch <= previousEpoch) throw createFieldError("epoch", epoch, `more than previous_epoch ${previousEpoch}`);
      const nextKey = decodePublicKey(handover.groupKey);
      pendingKeys.set(epoch, nextKey);
      return { key, message: encodeHandover(handover), signature: handover.signature, handover: { ...handover, epoch }, nextKey };
    });
    checkSignatures(`handover to epoch ${handovers.map(({ epoch }) => epoch).join(" or ")}`, checks);
    for (const { handover, nextKey } of checks) this.#addSuccessor(handover, nextKey);
  }

  #addSuccessor(handover: Handover, key: PublicKey): void {
    const name = `handover from epoch ${handover.previousEpoch} to ${handover.epoch}`;
    const { epoch, epochStart, beaconPeriod } = handover;
    const next = { epoch, groupKey: handover.groupKey.toLowerCase(), ceremonyId: handover.ceremonyId.toLowerCase(), epochStart, beaconPeriod };
    const existing = this.#entries.get(epoch)?.trusted;
    const fields = ["groupKey", "ceremonyId", "epochStart", "beaconPeriod"] as const;
    if (fields.every((field) => existing?.[field] === next[field])) return;
    if (this.#entries.size - this.#getEntry(handover.previousEpoch).sequence > SUCCESSION_WINDOW) {
      throw new VerificationError("expired_epoch", `${name}: the previous epoch is too old to add a successor`);
    }
    if (existing !== undefined) throw new VerificationError("conflict", `${name}: the epoch is already trusted with other values`);
    this.#addEpoch(next, key);
  }

  /** Verifies a round of a trusted epoch, and returns it with its randomness. */
  verifyRound(signed: SignedRound): Round {
    const entry = this.#getEntry(signed.epoch);
    const { epoch, epochStart, beaconPeriod } = entry.trusted;
    const round = readUint64("round", signed.round);
    if (round === 0n) throw createFieldError("round", round, "at least 1");
    checkSignatures(`round ${round} of epoch ${epoch}`, [{ key: entry.key, message: encodeRound(round), signature: signed.signature }]);
    const verified = { epoch, round, signature: signed.signature, randomness: bytesToHex(sha256(hexToBytes(signed.signature))) };
    if (epochStart === undefined || typeof beaconPeriod !== "bigint") return verified;
    return { ...verified, time: new Date(Number((epochStart + (round - 1n) * beaconPeriod) / 1_000_000n)) };
  }

  /**
   * Verifies a message of a trusted epoch. The caller compares `messageHash` with the SHA-256 of its message.
   *
   * If the trusted key has no ceremony ID, the signature authenticates the message's: a group key belongs to one ceremony,
   * and its honest members sign no other ID.
   */
  verifyMessage(message: SignedMessage): void {
    const entry = this.#getEntry(message.epoch);
    const signingBytes = encodeMessage(message);
    const { ceremonyId } = entry.trusted;
    if (ceremonyId !== undefined && message.ceremonyId.toLowerCase() !== ceremonyId) throw createFieldError("ceremony_id", message.ceremonyId, ceremonyId);
    checkSignatures(`message ${message.index} of epoch ${message.epoch}`, [{ key: entry.key, message: signingBytes, signature: message.signature }]);
  }

  #getEntry(epoch: bigint): Entry {
    const entry = this.#entries.get(readUint64("epoch", epoch));
    if (entry === undefined) throw new VerificationError("untrusted_epoch", `epoch ${epoch} is not trusted`);
    return entry;
  }

  #addEpoch(trusted: Epoch, key: PublicKey): void {
    this.#entries.set(trusted.epoch, { trusted: Object.freeze(trusted), key, sequence: this.#entries.size });
    if (trusted.epoch > this.#latestEpoch) this.#latestEpoch = trusted.epoch;
  }
}

function checkSignatures(name: string, checks: readonly SignatureCheck[]): void {
  if (!areSignatures(checks)) throw new VerificationError("invalid", `${name}: signature does not match the signer's group key`);
}
