// The hash tree over a dealing's ciphertexts, from docs/cryptography.md.
import { sha256 } from "./bytes.js";

export const splitInHalves = (items) => [items.slice(0, items.length >> 1), items.slice(items.length >> 1)];

export function hashTree(ciphertexts) {
  return ciphertexts.length <= 8 ? sha256([0], ...ciphertexts) : sha256([1], ...splitInHalves(ciphertexts).map(hashTree));
}
