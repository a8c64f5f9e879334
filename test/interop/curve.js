// The BLS12-381 constants of docs/design/cryptography.md.
import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { joinBytes, sha256, toInteger, u32 } from "./bytes.js";

export const generator = bls12_381.G1.Point.BASE;
export const groupOrder = bls12_381.fields.Fr.ORDER;
export const cofactor = 0xd201000000010001n;
const lambda = 0xac45a4010001a40200000000ffffffffn;

export const compressPoint = (point) => point.toBytes(true);
export const expandChallenge = (bytes) => toInteger(bytes.subarray(0, 8)) + toInteger(bytes.subarray(8, 16)) * lambda;
export const hashToG2 = (message) => bls12_381.longSignatures.hash(message, "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_");
export const evaluateCommitments = (points, index) => points.reduceRight((value, point) => value.multiply(BigInt(index)).add(point));
export const hashToTicketBase = (context) => bls12_381.G1.hashToCurve(context, { DST: "TUVARA-TICKET-V03-with-BLS12381G1_XMD:SHA-256_SSWU_RO_" });

export function hashToScalar(domain, ...parts) {
  return hash_to_field(joinBytes(...parts), 1, { ...bls12_381.G1.defaults, DST: domain, p: groupOrder, m: 1 })[0][0];
}

/** Returns the lowest of a ticket's ranks. output is its compressed point. */
export function rankTicket(output, weight) {
  const ranks = Array.from({ length: weight }, (_, draw) => toInteger(sha256(output, draw === 0 ? [] : u32(draw)).subarray(0, 8)));
  return ranks.reduce((lowest, rank) => (rank < lowest ? rank : lowest));
}
