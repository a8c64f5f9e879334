// A certificate verifier that follows docs/certificate.md and shares no code with Tuvara.
import assert from "node:assert/strict";
import { createPublicKey, verify } from "node:crypto";
import { fromHex, joinBytes, sha256, toHex, u32, u64 } from "./bytes.js";

/** Returns the group key of a valid success certificate, or null for a valid failure certificate. Throws otherwise. */
export function verifyCertificate(chainId, announcement, certificate) {
  const { members } = announcement;
  const faultLimit = Math.floor((members.length - 1) / 3);
  const threshold = announcement.threshold ?? members.length - 2 * faultLimit;
  const ceremonyId = computeCeremonyId(chainId, announcement, threshold);
  assert.equal(certificate.epoch, announcement.epoch, "epoch differs from the announcement's");
  assert.equal(certificate.ceremony_id, toHex(ceremonyId), "ceremony_id differs from the announcement's");

  const verifySignatures = (requiredCount, domain, payload) => {
    const { signatures } = certificate;
    assert.equal(new Set(signatures.map((entry) => entry.share_index)).size, signatures.length, "share_index is repeated");
    assert.ok(signatures.length >= requiredCount, `${signatures.length} signatures, expected at least ${requiredCount}`);
    for (const { share_index: shareIndex, signature } of signatures) {
      assert.ok(Number.isInteger(shareIndex) && members[shareIndex - 1], `share_index ${shareIndex} is out of range`);
      const id = fromHex(members[shareIndex - 1].id);
      const message = joinBytes(domain, [0], ceremonyId, id, payload);
      assert.ok(verifyEd25519(id, message, fromHex(signature)), `signature ${shareIndex} is invalid`);
    }
  };

  const { group_key: groupKey, commitments, transcript_hash: transcriptHash } = certificate;
  if (certificate.outcome === "failure") {
    assert.ok(!groupKey && !commitments && !transcriptHash, "failure certificate has success-only fields");
    verifySignatures(faultLimit + 1, "tuvara/abort/v1", []);
    return null;
  }
  assert.equal(certificate.outcome, "success");
  assert.equal(commitments.length, threshold, "commitment count differs from the threshold");
  assert.equal(groupKey, commitments[0], "group_key differs from commitments[0]");
  const digest = sha256("tuvara/result/v1", [0], u32(threshold), ...commitments.map(fromHex), fromHex(transcriptHash));
  verifySignatures(members.length - faultLimit, "tuvara/confirmation/v1", digest);
  return groupKey;
}

/** Node.js uses OpenSSL, which has the same rule as Go. Neither mode of @noble/curves does. */
export function verifyEd25519(id, message, signature) {
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: id.toString("base64url") } });
  return verify(null, message, key, signature);
}

export function computeCeremonyId(chainId, announcement, threshold) {
  return sha256(
    "tuvara/ceremony/v1", [0], u32(Buffer.byteLength(chainId)), chainId,
    u32(announcement.protocol_version ?? 1), u64(announcement.epoch),
    ...[announcement.ceremony_start, announcement.ceremony_deadline, announcement.epoch_start].map(encodeTime),
    u32(threshold), u32(announcement.members.length),
    ...announcement.members.map((member) => fromHex(member.id + member.encryption_key)),
  );
}

// Date keeps only milliseconds, so the fraction is parsed separately.
function encodeTime(text) {
  const fraction = /\.(\d+)/.exec(text)?.[1] ?? "";
  return u64(BigInt(Date.parse(text.replace(/\.\d+/, ""))) * 1_000_000n + BigInt(fraction.padEnd(9, "0")));
}
