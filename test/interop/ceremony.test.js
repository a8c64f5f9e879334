// Recomputes the vectors of whole ceremonies of protocol version 3 from the formulas in docs/design, with no code from Tuvara.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { test } from "node:test";
import rules from "../../internal/protocol/ceremony/testdata/rules-v3.json" with { type: "json" };
import ceremonies from "../../internal/protocol/ceremony/testdata/vectors-v3.json" with { type: "json" };
import { decodeKey } from "./attestation.js";
import { fromHex, joinBytes, sha256, toHex, toInteger, u16, u32 } from "./bytes.js";
import { computeCeremonyId, decodeCertificate, listMembers, verifyCertificate, verifyEd25519 } from "./certificate.js";
import { compressPoint, evaluateCommitments, generator, hashToScalar, hashToTicketBase, rankTicket } from "./curve.js";
import { encodeSigningBytes } from "./message.js";

const ticketLength = 96;
const splitHex = (text, byteCount) => text.match(new RegExp(`.{${2 * byteCount}}`, "g")) ?? [];
const computeId = ({ chain_id: chainId, announcement }) => computeCeremonyId(chainId, announcement, announcement.threshold);

function verifyShares(commitments, shares) {
  assert.equal(shares.length, 3);
  shares.forEach((share, offset) => assert.ok(generator.multiply(toInteger(fromHex(share))).equals(evaluateCommitments(commitments, 1 + offset))));
}

for (const [name, ceremony] of Object.entries(ceremonies)) {
  const [ceremonyId, members] = [computeId(ceremony), listMembers(ceremony.announcement)];
  const certificate = decodeCertificate(ceremony.certificate);

  test(`the signatures and the certificate of ${name} verify`, () => {
    for (const { kind, author: position, stage, round, subject, body, signature, hash } of ceremony.messages) {
      const author = fromHex(members[position - 1].id);
      const signedBytes = encodeSigningBytes(ceremonyId, {
        kind, author, stageAndRound: joinBytes(u32(stage), u32(round)), subject: fromHex(subject), body: kind === "dealing" ? [] : fromHex(body),
      });
      assert.ok(verifyEd25519(author, signedBytes, fromHex(signature)), kind);
      assert.equal(toHex(sha256(signedBytes)), hash, kind);
    }
    assert.equal(verifyCertificate(ceremony.chain_id, ceremony.announcement, certificate) === null, name === "failure");
  });

  if (name === "failure") continue;
  test(`the values, the transcript hash and the key of ${name} follow from its dealings`, () => {
    const findLast = (kind, stage = 0) => ceremony.messages.findLast((message) => message.kind === kind && message.stage === stage);
    const dealings = ceremony.messages.filter(({ kind }) => kind === "dealing");
    const [, provenCheater, qualifiedCheater] = dealings;
    const entries = [dealings.map(({ hash }) => hash).join(""), provenCheater.hash];
    const values = entries.map((hashes) => sha256(fromHex(hashes)));
    assert.deepEqual([findLast("proposal", 1).body.slice(0, -2 * ticketLength), findLast("proposal", 2).body], entries);
    assert.deepEqual([findLast("precommit", 1).subject, findLast("precommit", 2).subject], values.map(toHex));
    assert.deepEqual([findLast("report").subject, findLast("report").body], [values[0], u16(provenCheater.author)].map(toHex));
    assert.equal(certificate.transcript_hash, toHex(sha256("tuvara/transcript/v1", [0], ceremonyId, ...values)));

    const qualified = dealings.filter((dealing) => dealing !== provenCheater);
    const listFirstShares = (list) => list.map(({ author }) => members[author - 1].firstShare);
    assert.deepEqual([certificate.qualified, certificate.disqualified], [qualified, [provenCheater]].map(listFirstShares));
    const listCommitments = ({ body }) => splitHex(body.slice(2 * 192), 96).slice(0, ceremony.announcement.threshold).map(decodeKey);
    const sums = qualified.map(listCommitments).reduce((left, right) => left.map((point, degree) => point.add(right[degree])));
    assert.deepEqual(certificate.commitments, sums.map(compressPoint).map(toHex));
    verifyShares(sums, splitHex(ceremony.shares_of_member_1, 32));
    assert.equal(findLast("reveal").subject, qualifiedCheater.hash);
    verifyShares(listCommitments(qualifiedCheater), splitHex(findLast("reveal").body, 32));
  });
}

const rulesId = computeId(rules);
const weights = rules.announcement.members.map(({ weight }) => weight);
const positions = weights.map((_, index) => index + 1);
const totalWeight = weights.reduce((sum, weight) => sum + weight);

test("the orders of dealers and proposers, and the fetch keys, match the vectors", () => {
  const ranked = [...new Set(weights)].sort((left, right) => right - left).flatMap((weight) => {
    const tied = positions.filter((position) => weights[position - 1] === weight);
    const offset = Number(toInteger(rulesId.subarray(0, 8)) % BigInt(tied.length));
    return [...tied.slice(offset), ...tied.slice(0, offset)];
  });
  assert.deepEqual(ranked, rules.dealers_by_rank);
  const orders = [1, 2].map((stage) => {
    const computeSortKey = (position) => sha256("tuvara/proposer-order/v1", [0], rulesId, [stage], u32(position));
    return positions.toSorted((left, right) => Buffer.compare(computeSortKey(left), computeSortKey(right)));
  });
  assert.deepEqual(orders, rules.scheduled_proposers_by_stage);
  for (const [name, stage] of [["value", [2]], ["proof", []], ["conflict", []]]) {
    assert.equal(toHex(sha256(`tuvara/${name}-key/v1`, [0], stage, fromHex(rules.dealing_hash))), rules[`${name}_key`]);
  }
});

// The key file of the member at a position has a seed of zeros, whose first byte is that position minus 1.
function deriveEncryptionSecret(position) {
  const seed = createHmac("sha256", joinBytes([position - 1], Buffer.alloc(31))).update(joinBytes("tuvara/key/encryption/v1", [1])).digest();
  return hashToScalar("tuvara/dkg/encryption-secret/v1", seed);
}

test("the kinds of the agreement's rounds and the lotteries' winners match the vectors", () => {
  let remainingWeight = Math.floor((totalWeight - 1) / 3);
  const maxFaultyCount = weights.toSorted((left, right) => left - right).findIndex((weight) => (remainingWeight -= weight) < 0);
  const winsLottery = (position, round) => {
    const output = hashToTicketBase(joinBytes(rulesId, ...[position, 1, round].map(u32))).multiply(deriveEncryptionSecret(position));
    return rankTicket(compressPoint(output), weights[position - 1]) / 12n <= (2n ** 64n - 1n) / BigInt(totalWeight);
  };
  const describeRound = (_, round) => {
    if (round > maxFaultyCount) return { kind: "scheduled" };
    return round <= 1 ? { kind: "leaderless" } : { kind: "lottery", winners: positions.filter((position) => winsLottery(position, round)) };
  };
  assert.deepEqual(Array.from({ length: maxFaultyCount + 2 }, describeRound), rules.rounds_of_stage_1);
});
