import assert from "node:assert/strict";
import { test } from "node:test";
import announcement from "../../chain/testdata/announcement.json" with { type: "json" };
import failure from "../../chain/testdata/failure.json" with { type: "json" };
import success from "../../chain/testdata/success.json" with { type: "json" };
import { toHex } from "./bytes.js";
import { computeCeremonyId, verifyCertificate } from "./certificate.js";

const chainId = "tuvara-test";

test("the documented certificate vectors verify", () => {
  assert.equal(verifyCertificate(chainId, announcement, success), success.group_key);
  assert.equal(verifyCertificate(chainId, announcement, failure), null);
});

test("modified certificates are rejected", () => {
  const [first, second] = success.signatures;
  assert.throws(() => verifyCertificate("another-chain", announcement, success), /ceremony_id/);
  for (const [change, expectedError] of [
    [{ transcript_hash: "00".repeat(32) }, /is invalid/],
    [{ group_key: success.commitments[1] }, /group_key/],
    [{ signatures: [first, second] }, /expected at least/],
    [{ signatures: [first, ...success.signatures] }, /repeated/],
  ]) {
    assert.throws(() => verifyCertificate(chainId, announcement, { ...success, ...change }), expectedError);
  }
});

test("signatures under small-order keys verify, as they do on a node", () => {
  // The canonical and a non-canonical encoding of the identity point. R = O and S = 0 sign every message under both.
  const ids = [`01${"00".repeat(31)}`, `ee${"ff".repeat(30)}7f`];
  const members = announcement.members.map((member, index) => ({ ...member, id: ids[index] ?? member.id }));
  const modified = { ...announcement, members, threshold: 2 };
  const certificate = {
    ...failure,
    ceremony_id: toHex(computeCeremonyId(chainId, modified, modified.threshold)),
    signatures: ids.map((_, index) => ({ share_index: index + 1, signature: ids[0] + "00".repeat(32) })),
  };
  assert.equal(verifyCertificate(chainId, modified, certificate), null);
});
