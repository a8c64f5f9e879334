// BLS signatures on BLS12-381, with keys on G1 and signatures on G2.
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { encodeHex } from "./encoding.js";
import { createFieldError } from "./errors.js";

export type PublicKey = typeof bls.G1.Point.BASE;

interface Point {
  is0(): boolean;
  toHex(): string;
}

/** Accepts only the canonical compressed form of a subgroup point other than the identity. Randomness is the hash of that form. */
function decodePoint<Decoded extends Point>(field: string, hex: string, byteCount: number, decode: (bytes: Uint8Array) => Decoded): Decoded {
  const bytes = encodeHex(field, hex, byteCount);
  const expected = "a compressed subgroup point other than the identity";
  let point;
  try {
    point = decode(bytes);
  } catch {
    throw createFieldError(field, hex, expected);
  }
  if (point.is0() || point.toHex() !== hex.toLowerCase()) throw createFieldError(field, hex, expected);
  return point;
}

export function decodePublicKey(hex: string): PublicKey {
  return decodePoint("group_key", hex, 48, (bytes) => bls.G1.Point.fromBytes(bytes));
}

export function isSignature(key: PublicKey, message: Uint8Array, signature: string): boolean {
  const point = decodePoint("signature", signature, 96, (bytes) => bls.G2.Point.fromBytes(bytes));
  return bls.longSignatures.verify(point, bls.longSignatures.hash(message, "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_"), key);
}
