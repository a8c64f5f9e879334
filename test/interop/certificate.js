// A certificate verifier that follows docs/integrate/certificate.md and shares no code with Tuvara.
import assert from "node:assert/strict";
import { createPublicKey, verify } from "node:crypto";
import { decodeExactly, fromHex, joinBytes, sha256, toHex, toInteger, u16, u32, u64 } from "./bytes.js";

/** Returns the group key of a valid success certificate, or null for a valid failure certificate. Throws otherwise. */
export function verifyCertificate(chainId, announcement, certificate) {
  const version = announcement.protocol_version ?? 1;
  const members = listMembers(announcement);
  const totalWeight = sumWeights(members);
  const faultLimit = Math.floor((totalWeight - 1) / 3);
  const threshold = announcement.threshold ?? totalWeight - 2 * faultLimit;
  const findMember = (shareIndex) => members.find((member) => member.firstShare === shareIndex) ?? assert.fail(`share_index ${shareIndex} is no member's first`);
  const ceremonyId = computeCeremonyId(chainId, announcement, threshold);
  assert.equal(certificate.epoch, announcement.epoch, "epoch differs from the announcement's");
  assert.equal(certificate.ceremony_id, toHex(ceremonyId), "ceremony_id differs from the announcement's");

  const verifySignatures = (requiredWeight, domain, payload) => {
    const { signatures } = certificate;
    assert.equal(new Set(signatures.map((entry) => entry.share_index)).size, signatures.length, "share_index is repeated");
    const weight = sumWeights(signatures.map((entry) => findMember(entry.share_index)));
    assert.ok(weight >= requiredWeight, `${weight} signatures by weight, expected at least ${requiredWeight}`);
    for (const { share_index: shareIndex, signature } of signatures) {
      const id = fromHex(findMember(shareIndex).id);
      const message = joinBytes(domain, [0], ceremonyId, id, payload);
      assert.ok(verifyEd25519(id, message, fromHex(signature)), `signature ${shareIndex} is invalid`);
    }
  };

  const { group_key: groupKey, commitments, transcript_hash: transcriptHash } = certificate;
  const expectsLists = version >= 2 && certificate.outcome === "success";
  assert.equal("qualified" in certificate || "disqualified" in certificate, expectsLists, "only a success from version 2 has the dealers' lists");
  if (certificate.outcome === "failure") {
    assert.ok(!groupKey && !commitments && !transcriptHash, "failure certificate has success-only fields");
    verifySignatures(1 + (version >= 3 ? Math.floor(totalWeight / 2) : faultLimit), "tuvara/abort/v1", []);
    return null;
  }
  assert.equal(certificate.outcome, "success");
  assert.equal(commitments.length, threshold, "commitment count differs from the threshold");
  assert.equal(groupKey, commitments[0], "group_key differs from commitments[0]");
  let digest = sha256("tuvara/result/v1", [0], u32(threshold), ...commitments.map(fromHex), fromHex(transcriptHash));
  if (expectsLists) {
    const lists = [certificate.qualified, certificate.disqualified];
    const dealers = lists.flat();
    assert.ok(lists.every(isAscending) && new Set(dealers).size === dealers.length, "the lists are not ascending and disjoint");
    const weight = sumWeights(dealers.map(findMember));
    const isThreshold = announcement.dealers === "threshold";
    assert.ok(certificate.qualified.length > 0 && weight >= (isThreshold ? threshold : totalWeight - faultLimit), "too few dealers");
    assert.ok(!isThreshold || weight - Math.min(...dealers.map((index) => findMember(index).weight)) < threshold, "too many dealers");
    digest = sha256("tuvara/result/v2", [0], digest, ...lists.flatMap((list) => [list.length, ...list].map(u16)));
  }
  verifySignatures(totalWeight - faultLimit, "tuvara/confirmation/v1", digest);
  return groupKey;
}

const sumWeights = (members) => members.reduce((sum, member) => sum + member.weight, 0);

/** Returns the members with their weights and first share indexes. */
export function listMembers(announcement) {
  let shareCount = 0;
  return announcement.members.map(({ weight = 1, ...member }) => {
    shareCount += weight;
    return { ...member, weight, firstShare: shareCount - weight + 1 };
  });
}

const isAscending = (values) => values.slice(1).every((value, index) => value > values[index]);

/** Converts the hex of a certificate's binary form to its JSON form. */
export function decodeCertificate(data) {
  return decodeExactly(fromHex(data), (read) => {
    const readInteger = () => read(2).readUInt16BE();
    const readList = () => Array.from({ length: readInteger() }, readInteger);
    const [[format], epoch, id, transcriptHash] = [1, 8, 32, 32].map(read);
    assert.ok(format === 1 || format === 2, `format version is ${format}`);
    const [commitmentCount, signatureCount] = [readInteger(), readInteger()];
    const lists = format === 2 ? { qualified: readList(), disqualified: readList() } : {};
    const points = Array.from({ length: commitmentCount }, () => toHex(read(48)));
    const signatures = Array.from({ length: signatureCount }, () => ({ share_index: readInteger(), signature: toHex(read(64)) }));
    assert.ok(isAscending(signatures.map((entry) => entry.share_index)));
    assert.ok(points.length > 0 || toInteger(transcriptHash) === 0n);
    const success = { outcome: "success", group_key: points[0], commitments: points, transcript_hash: toHex(transcriptHash) };
    return { epoch: Number(toInteger(epoch)), ceremony_id: toHex(id), signatures, ...lists, ...(points.length > 0 ? success : { outcome: "failure" }) };
  });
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
    announcement.protocol_version >= 2 ? encodePeriod(announcement.beacon_period) : [],
    announcement.protocol_version >= 3 ? encodeVersion3Fields(announcement) : [],
  );
}

function encodeVersion3Fields({ members, ceremony_start: start, announced_at: announcedAt = start, dealers = "all" }) {
  return joinBytes(encodeTime(announcedAt), u32(dealers.length), dealers, ...members.map(({ weight = 1 }) => u32(weight)));
}

/** Takes "chain", or whole seconds in the form of a node's replies, such as "1h2m3s". */
export function encodePeriod(text) {
  if (text === "chain") return u64(2n ** 64n - 1n);
  const [, hours = 0, minutes = 0, seconds] = /^(?:(\d+)h)?(?:(\d+)m)?(\d+)s$/.exec(text) ?? assert.fail(`beacon_period is ${text}, expected whole seconds`);
  return u64(((BigInt(hours) * 60n + BigInt(minutes)) * 60n + BigInt(seconds)) * 1_000_000_000n);
}

// Date keeps only milliseconds, so the fraction is parsed separately.
export function encodeTime(text) {
  const fraction = /\.(\d+)/.exec(text)?.[1] ?? "";
  return u64(BigInt(Date.parse(text.replace(/\.\d+/, ""))) * 1_000_000n + BigInt(fraction.padEnd(9, "0")));
}
