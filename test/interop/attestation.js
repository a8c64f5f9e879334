// A verifier of handovers and messages that follows docs/integrate/certificate.md and shares no code with Tuvara.
import assert from "node:assert/strict";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { fromHex, joinBytes, toInteger, u64 } from "./bytes.js";
import { encodePeriod, encodeTime } from "./certificate.js";
import { hashToG2 } from "./curve.js";

const maxPeriod = 366n * 86_400_000_000_000n;

/** Throws unless the bytes or hex are a point of G1 other than the identity. */
export function decodeKey(encoded) {
  const point = bls12_381.G1.Point.fromHex(encoded);
  assert.ok(!point.is0());
  return point;
}

export function verifySignature(key, message, signature) {
  assert.ok(bls12_381.longSignatures.verify(bls12_381.G2.Point.fromHex(signature), hashToG2(message), key));
}

/** Throws unless the committee of previousGroupKey has signed the handover. */
export function verifyHandover(previousGroupKey, handover) {
  assert.ok(handover.epoch > handover.previous_epoch);
  decodeKey(handover.group_key);
  const period = encodePeriod(handover.beacon_period);
  assert.ok(handover.beacon_period === "chain" || (toInteger(period) > 0n && toInteger(period) <= maxPeriod));
  const fields = [u64(handover.epoch), fromHex(handover.ceremony_id), fromHex(handover.group_key), encodeTime(handover.epoch_start), period];
  verifySignature(decodeKey(previousGroupKey), joinBytes("tuvara/handover/v1", [0], ...fields), handover.signature);
}

/** Throws unless the committee of groupKey has signed the message's hash. */
export function verifyMessage(groupKey, message) {
  const fields = [fromHex(message.ceremony_id), u64(message.index), fromHex(message.message_hash)];
  verifySignature(decodeKey(groupKey), joinBytes("tuvara/message/v1", [0], ...fields), message.signature);
}
