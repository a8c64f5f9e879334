// The hash tree over a dealing's ciphertexts, from docs/design/cryptography.md.
import { joinBytes, sha256 } from "./bytes.js";

const splitInHalves = (items) => [items.slice(0, items.length >> 1), items.slice(items.length >> 1)];

export function hashTree(ciphertexts) {
  return ciphertexts.length <= 8 ? sha256([0], ...ciphertexts) : sha256([1], ...splitInHalves(ciphertexts).map(hashTree));
}

export function openTree(ciphertexts, opened) {
  if (!ciphertexts.some((ciphertext) => opened.includes(ciphertext))) return hashTree(ciphertexts);
  return joinBytes(...(ciphertexts.length <= 8 ? ciphertexts : splitInHalves(ciphertexts).map((half) => openTree(half, opened))));
}

/** Reads an opening of the opened indexes, stores each ciphertext that it holds under its index, and returns the root. */
export function readOpening(indexes, opened, read, ciphertexts) {
  if (!indexes.some((index) => opened.includes(index))) return read(32);
  if (indexes.length <= 8) return hashTree(indexes.map((index) => (ciphertexts[index] = read(32))));
  return sha256([1], ...splitInHalves(indexes).map((half) => readOpening(half, opened, read, ciphertexts)));
}
