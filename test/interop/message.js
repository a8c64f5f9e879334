// The signed bytes of a ceremony's messages, from docs/integrate/verifier.md.
import { joinBytes, sha256 } from "./bytes.js";

/** A dealing of protocol version 3 is passed with an empty body. */
export function encodeSigningBytes(ceremonyId, { kind, author, stageAndRound, subject, body }) {
  const payload = { confirmation: [subject], abort: [] }[kind] ?? [stageAndRound, subject, sha256(body)];
  return joinBytes(`tuvara/${kind}/v1`, [0], ceremonyId, author, ...payload);
}
