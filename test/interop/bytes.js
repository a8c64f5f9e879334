// The notation of docs/integrate/certificate.md and docs/design/cryptography.md.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";

export const fromHex = (text) => Buffer.from(text, "hex");
export const toHex = (bytes) => Buffer.from(bytes).toString("hex");
export const toInteger = (bytes) => BigInt(`0x${toHex(bytes)}`);
export const encodeInteger = (value, byteCount) => fromHex(BigInt(value).toString(16).padStart(2 * byteCount, "0"));
export const u16 = (value) => encodeInteger(value, 2);
export const u32 = (value) => encodeInteger(value, 4);
export const u64 = (value) => encodeInteger(value, 8);

/** Concatenates byte arrays and ASCII strings. */
export const joinBytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
export const sha256 = (...parts) => createHash("sha256").update(joinBytes(...parts)).digest();

/** Calls decode with a function that reads the next bytes, and requires it to read all of them. */
export function decodeExactly(bytes, decode) {
  let offset = 0;
  const result = decode((length) => bytes.subarray(offset, (offset += length)));
  assert.equal(offset, bytes.length);
  return result;
}
