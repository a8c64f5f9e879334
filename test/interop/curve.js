// The BLS12-381 constants of docs/design/cryptography.md.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { toInteger } from "./bytes.js";

export const generator = bls12_381.G1.Point.BASE;
export const groupOrder = bls12_381.fields.Fr.ORDER;
export const cofactor = 0xd201000000010001n;
const lambda = 0xac45a4010001a40200000000ffffffffn;

export const compressPoint = (point) => point.toBytes(true);
export const expandChallenge = (bytes) => toInteger(bytes.subarray(0, 8)) + toInteger(bytes.subarray(8, 16)) * lambda;
export const hashToG2 = (message) => bls12_381.longSignatures.hash(message, "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_");
