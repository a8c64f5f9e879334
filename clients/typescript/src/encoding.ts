// The API's JSON forms and the signed bytes. Integers are bigints, and byte strings are lower-case hexadecimal.
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { createFieldError, VerificationError } from "./errors.js";

export const MAX_UINT64 = 2n ** 64n - 1n;
const NANOSECONDS_PER_SECOND = 1_000_000_000n;

/** The epoch from which a client starts. */
export interface TrustedKey {
  readonly epoch: bigint;
  readonly groupKey: string;
  readonly ceremonyId?: string;
}

/** A committee's signature on the epoch that replaced it. */
export interface Handover extends Required<TrustedKey> {
  /** It is not signed, and selects the key that verifies the signature. */
  readonly previousEpoch: bigint;
  /** Nanoseconds since 1970. */
  readonly epochStart: bigint;
  /** Nanoseconds. */
  readonly beaconPeriod: bigint | "chain";
  readonly signature: string;
}

export interface SignedRound {
  readonly epoch: bigint;
  readonly round: bigint;
  readonly signature: string;
}

/** A committee's signature on a message that the chain released. */
export interface SignedMessage {
  readonly epoch: bigint;
  readonly ceremonyId: string;
  readonly index: bigint;
  /** The SHA-256 of the message. */
  readonly messageHash: string;
  readonly signature: string;
}

export type JsonObject = Partial<Record<string, unknown>>;

/** Parses a JSON object, and returns each number in it as a string. `JSON.parse` rounds integers above 2^53. */
export function parseJson(text: string): JsonObject {
  // The closing quote is optional so that an unterminated string is scanned only once.
  const quoted = text.replace(/"(?:[^"\\]|\\[^])*"?|[-\d][-+.\deE]*/g, (token) => (token.startsWith('"') ? token : `"${token}"`));
  try {
    return readObject("JSON value", JSON.parse(quoted));
  } catch (cause) {
    throw new VerificationError("invalid", `text is not a JSON object: ${text.slice(0, 200)}`, { cause });
  }
}

export function readObject(field: string, value: unknown): JsonObject {
  if (typeof value !== "object" || value === null) throw createFieldError(field, value, "an object");
  return value;
}

/** Accepts a bigint, decimal text, or a number that cannot have been rounded. */
export function readUint64(field: string, value: unknown): bigint {
  const isExact = typeof value === "bigint" || typeof value === "string" || Number.isSafeInteger(value);
  const text = isExact ? String(value) : "";
  if (!/^\d{1,20}$/.test(text) || BigInt(text) > MAX_UINT64) throw createFieldError(field, value, "an exact integer from 0 to 2^64-1");
  return BigInt(text);
}

export function readHex(field: string, value: unknown, byteCount: number): string {
  if (typeof value !== "string" || value.length !== 2 * byteCount || !/^[\da-f]*$/i.test(value)) {
    throw createFieldError(field, value, `${2 * byteCount} hexadecimal digits`);
  }
  return value.toLowerCase();
}

function readTime(field: string, value: unknown): bigint {
  const match = typeof value === "string" ? /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)$/.exec(value) : null;
  const [, wholeSeconds = "", fraction = "", offset = ""] = match ?? [];
  const milliseconds = Date.parse(wholeSeconds + offset);
  if (Number.isNaN(milliseconds)) throw createFieldError(field, value, "an RFC 3339 time");
  return BigInt(milliseconds) * 1_000_000n + BigInt(fraction.padEnd(9, "0"));
}

function readPeriod(field: string, value: unknown): bigint | "chain" {
  if (value === "chain") return value;
  const match = typeof value === "string" ? /^(?:(\d{1,9})h)?(?:(\d{1,9})m)?(\d{1,9})s$/.exec(value) : null;
  if (match === null) throw createFieldError(field, value, '"chain" or whole seconds such as "1m30s"');
  const [, hours = 0, minutes = 0, seconds = 0] = match;
  return (BigInt(hours) * 3600n + BigInt(minutes) * 60n + BigInt(seconds)) * NANOSECONDS_PER_SECOND;
}

/** Decodes `EPOCH:GROUP_KEY[:CEREMONY_ID]`. */
export function parseTrustedKey(text: string): TrustedKey {
  const [epoch, groupKey, ceremonyId, ...rest] = text.trim().split(":");
  if (groupKey === undefined || rest.length > 0) throw createFieldError("trusted key", text, "EPOCH:GROUP_KEY or EPOCH:GROUP_KEY:CEREMONY_ID");
  const key = { epoch: readUint64("epoch", epoch), groupKey: readHex("group key", groupKey, 48) };
  return ceremonyId === undefined ? key : { ...key, ceremonyId: readHex("ceremony ID", ceremonyId, 32) };
}

/** Returns the text from which a later client can start. */
export function formatTrustedKey(key: TrustedKey): string {
  return [key.epoch, key.groupKey, key.ceremonyId].filter((field) => field !== undefined).join(":");
}

/** Decodes the API's form of a handover. */
export function readHandover(json: JsonObject): Handover {
  return {
    previousEpoch: readUint64("previous_epoch", json.previous_epoch),
    epoch: readUint64("epoch", json.epoch),
    ceremonyId: readHex("ceremony_id", json.ceremony_id, 32),
    groupKey: readHex("group_key", json.group_key, 48),
    epochStart: readTime("epoch_start", json.epoch_start),
    beaconPeriod: readPeriod("beacon_period", json.beacon_period),
    signature: readHex("signature", json.signature, 96),
  };
}

/** Decodes the API's form of a round with its epoch. */
export function readRound(json: JsonObject): SignedRound {
  return { epoch: readUint64("epoch", json.epoch), round: readUint64("round", json.round), signature: readHex("signature", json.signature, 96) };
}

/** Decodes the API's form of a signed message. */
export function readMessage(json: JsonObject): SignedMessage {
  return {
    epoch: readUint64("epoch", json.epoch),
    ceremonyId: readHex("ceremony_id", json.ceremony_id, 32),
    index: readUint64("index", json.index),
    messageHash: readHex("message_hash", json.message_hash, 32),
    signature: readHex("signature", json.signature, 96),
  };
}

// The encoders check each size, because a caller can build the values without the decoders.
function encodeUint64(field: string, value: bigint): Uint8Array {
  return hexToBytes(readUint64(field, value).toString(16).padStart(16, "0"));
}

export function encodeHex(field: string, value: string, byteCount: number): Uint8Array {
  return hexToBytes(readHex(field, value, byteCount));
}

export function encodeRound(round: bigint): Uint8Array {
  return sha256(encodeUint64("round", round));
}

export function encodeHandover(handover: Handover): Uint8Array {
  return concatBytes(
    utf8ToBytes("tuvara/handover/v1\0"),
    encodeUint64("epoch", handover.epoch),
    encodeHex("ceremony_id", handover.ceremonyId, 32),
    encodeHex("group_key", handover.groupKey, 48),
    encodeUint64("epoch_start", handover.epochStart),
    encodeUint64("beacon_period", handover.beaconPeriod === "chain" ? MAX_UINT64 : handover.beaconPeriod),
  );
}

export function encodeMessage(message: SignedMessage): Uint8Array {
  return concatBytes(
    utf8ToBytes("tuvara/message/v1\0"),
    encodeHex("ceremony_id", message.ceremonyId, 32),
    encodeUint64("index", message.index),
    encodeHex("message_hash", message.messageHash, 32),
  );
}
