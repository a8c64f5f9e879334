// BLS signatures on BLS12-381, with keys on G1 and signatures on G2.
import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, randomBytes } from "@noble/curves/utils.js";
import { encodeHex } from "./encoding.js";
import { createFieldError } from "./errors.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_";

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

export interface SignatureCheck {
  readonly key: PublicKey;
  readonly message: Uint8Array;
  readonly signature: string;
}

/**
 * Reports whether all signatures are valid, with one Miller loop for each and one more, and one final exponentiation.
 * Secret random weights let errors cancel only with a probability of 2^-64. One check needs no weight, and is exact.
 */
export function areSignatures(checks: readonly SignatureCheck[]): boolean {
  const weighted = checks.map((check, index) => ({ ...check, weight: index === 0 ? 1n : 1n + bytesToNumberBE(randomBytes(8)) }));
  const signatures = checks.map(({ signature }) => decodePoint("signature", signature, 96, (bytes) => bls.G2.Point.fromBytes(bytes)));
  const sum = mulAddUnsafe(bls.G2.Point, signatures, weighted.map(({ weight }) => weight));
  if (sum.is0()) return checks.length === 0;
  const pairs = weighted.map(({ key, message, weight }) => preparePair(key.multiplyUnsafe(weight), bls.G2.hashToCurve(message, { DST: CIPHERSUITE })));
  const product = bls.millerLoopBatch([...pairs, preparePair(bls.G1.Point.BASE.negate(), sum)]);
  return bls.fields.Fp12.eql(bls.fields.Fp12.finalExponentiate(product), bls.fields.Fp12.ONE);
}

// The library's pairingBatch would repeat the subgroup check of each point.
function preparePair(g1: PublicKey, g2: typeof bls.G2.Point.BASE): Parameters<typeof bls.millerLoopBatch>[0][number] {
  const { x, y } = g1.toAffine();
  return [bls.utils.calcPairingPrecomputes(g2), x, y];
}
