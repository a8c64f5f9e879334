// Decides every case of the verifier's vectors from the rules in docs/integrate/verifier.md, with no code from Tuvara.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import version2Vectors from "../../verifier/testdata/vectors-v2.json" with { type: "json" };
import version3Vectors from "../../verifier/testdata/vectors-v3.json" with { type: "json" };
import thresholdVectors from "../../verifier/testdata/vectors-v3-threshold.json" with { type: "json" };
import vectors from "../../verifier/testdata/vectors-v1.json" with { type: "json" };
import { decodeKey, verifyHandover, verifyMessage, verifySignature } from "./attestation.js";
import { decodeExactly, fromHex, joinBytes, sha256, toHex, toInteger, u32, u64 } from "./bytes.js";
import { computeCeremonyId, decodeCertificate, listMembers, verifyCertificate, verifyEd25519 } from "./certificate.js";
import { cofactor, compressPoint, evaluateCommitments, expandChallenge, generator, groupOrder } from "./curve.js";
import { encodeSigningBytes } from "./message.js";
import { hashTree, readOpening } from "./tree.js";

const { G1, G2, fields: { Fr } } = bls12_381;
const { chain_id: chainId, announcement } = vectors;
const { members, threshold } = announcement;
const commitments = vectors.commitments.map((commitment) => G1.Point.fromHex(commitment));
const kindNames = ["dealing", "complaint", "reveal", "report", "round_change", "prevote", "precommit", "proposal", "confirmation", "abort"];

const isZero = (bytes) => bytes.every((byte) => byte === 0);
const isOutcome = ({ kind }) => kind === "confirmation" || kind === "abort";

function isAccepted(check) {
  try {
    check();
    return true;
  } catch {
    return false;
  }
}

function decodeVersion1(data, decode) {
  assert.ok(data.startsWith("01"));
  return decodeExactly(fromHex(data.slice(2)), decode);
}

function verifyProof(domain, context, pairs, proof) {
  const noncePoints = pairs.map(([base, image]) => base.multiply(toInteger(proof.subarray(16))).subtract(image.multiply(expandChallenge(proof))));
  const digest = sha256(domain, [0], context, ...[...pairs.flat(), ...noncePoints].map(compressPoint));
  assert.deepEqual(digest.subarray(0, 16), proof.subarray(0, 16));
}

function verifyRegistration({ operator, data }) {
  const [id, key, proof, signature] = decodeVersion1(data, (read) => [32, 48, 48, 64].map(read));
  assert.match(operator, /^[!-~]{1,256}$/);
  assert.ok(!ed25519.Point.fromHex(id).isSmallOrder());
  const statement = joinBytes("tuvara/registration/v1", [0], u32(chainId.length), chainId, u32(operator.length), operator, id, key);
  assert.ok(verifyEd25519(id, statement, signature));
  verifyProof("tuvara/dkg/possession-proof/v1", sha256(statement), [[generator, decodeKey(key)]], proof);
  return { id: toHex(id), encryption_key: toHex(key) };
}

function verifyBinaryCertificate({ data }, file) {
  const certificate = decodeCertificate(data);
  verifyCertificate(chainId, file.announcement, certificate);
  return certificate.outcome;
}

function verifyRound({ round, signature }) {
  assert.ok(round >= 1);
  verifySignature(commitments[0], sha256(u64(round)), signature);
  return toHex(sha256(fromHex(signature)));
}

function verifyPartial(message, { share_index: index, signature }) {
  assert.ok(members[index - 1]);
  verifySignature(evaluateCommitments(commitments, index), fromHex(message), signature);
}

function aggregatePartials({ message, partials }) {
  const indexes = partials.map((partial) => BigInt(partial.share_index));
  assert.ok(indexes.length >= threshold && new Set(indexes).size === indexes.length && indexes.every((index) => members[index - 1n]));
  const terms = indexes.map((index, position) => {
    const weight = indexes.reduce((product, other) => (other === index ? product : Fr.mul(product, Fr.div(other, Fr.sub(other, index)))), 1n);
    return G2.Point.fromHex(partials[position].signature).multiply(weight);
  });
  const signature = toHex(compressPoint(terms.reduce((sum, term) => sum.add(term))));
  verifySignature(commitments[0], fromHex(message), signature);
  return signature;
}

function describeCeremony({ announcement: announced }) {
  const isWeighted = announced.protocol_version === 3;
  return {
    isWeighted, id: computeCeremonyId(chainId, announced, announced.threshold), threshold: announced.threshold, members: listMembers(announced),
    formatTag: (name) => `tuvara/dkg/${name}/v${isWeighted ? 3 : 1}`,
  };
}

const listIndexes = (first, count) => Array.from({ length: count }, (_, offset) => first + offset);
const countShares = (ceremony) => ceremony.members.reduce((sum, member) => sum + member.weight, 0);

function splitDealing(ceremony, body) {
  const headerLength = 192 + 96 * ceremony.threshold;
  if (ceremony.isWeighted && body.length === headerLength + 32) {
    return { header: body.subarray(0, headerLength), root: body.subarray(headerLength) };
  }
  const [header, ciphertexts] = decodeExactly(body, (read) => [read(headerLength), Array.from({ length: countShares(ceremony) }, () => read(32))]);
  return { header, ciphertexts, root: hashTree(ciphertexts) };
}

// The vectors have no commitment outside G1, which is valid but which @noble/curves does not decode.
function checkDealing(ceremony, { index, body }) {
  const { header, ciphertexts = [], root } = splitDealing(ceremony, body);
  const [encodedKey, keyProof, constantTermProof, points] = decodeExactly(header, (read) => [
    ...[96, 48, 48].map(read), Array.from({ length: ceremony.threshold }, () => G1.Point.fromHex(read(96))),
  ]);
  const [ephemeralKey, context] = [decodeKey(encodedKey), joinBytes(ceremony.id, u32(index))];
  verifyProof(ceremony.formatTag("ephemeral-key-proof"), context, [[generator, ephemeralKey]], keyProof);
  verifyProof(ceremony.formatTag("constant-term-proof"), context, [[generator, points[0].multiply(cofactor)]], constantTermProof);
  return { ephemeralKey, points, ciphertexts, root };
}

function verifyComplaint(ceremony, dealing, { index, body }) {
  if (toHex(body) === "01") {
    return assert.throws(() => checkDealing(ceremony, dealing));
  }
  const { ephemeralKey, points, ciphertexts, root } = checkDealing(ceremony, dealing);
  const member = ceremony.members[index - 1];
  const [kind, encodedPoint, proof, openedRoot] = decodeExactly(body, (read) => [
    ...[1, 48, 48].map(read),
    ceremony.isWeighted ? readOpening(listIndexes(0, countShares(ceremony)), listIndexes(member.firstShare - 1, member.weight), read, ciphertexts) : root,
  ]);
  assert.equal(kind[0], 2);
  assert.equal(toHex(openedRoot), toHex(root));
  const [key, sharedPoint] = [member.encryption_key, encodedPoint].map(decodeKey);
  const context = joinBytes(ceremony.id, u32(dealing.index), u32(index));
  verifyProof(ceremony.formatTag("complaint-proof"), context, [[generator, key], [ephemeralKey, sharedPoint]], proof);
  const isInvalid = (shareIndex) => {
    const pad = sha256(ceremony.formatTag("share-pad"), [0], ceremony.id, u32(dealing.index), u32(shareIndex), ...[key, ephemeralKey, sharedPoint].map(compressPoint));
    const share = toInteger(pad) ^ toInteger(ciphertexts[shareIndex - 1]);
    return share >= groupOrder || !generator.multiplyUnsafe(share).equals(evaluateCommitments(points, shareIndex));
  };
  assert.ok(listIndexes(member.firstShare, member.weight).some(isInvalid));
}

function readMessage(ceremony, read) {
  const [kindNumber, author, stageAndRound, subject, signature, bodyLength] = [4, 32, 8, 32, 64, 4].map(read);
  const [kind, body] = [kindNames[kindNumber.readUInt32BE() - 1], read(bodyLength.readUInt32BE())];
  const index = 1 + ceremony.members.findIndex((member) => member.id === toHex(author));
  const signsDigest = ceremony.isWeighted && kind === "dealing";
  if (signsDigest) {
    const { header, root } = splitDealing(ceremony, body);
    assert.deepEqual(subject, sha256(ceremony.formatTag("dealing-digest"), [0], ceremony.id, u32(index), sha256(header), root));
  }
  const signedBytes = encodeSigningBytes(ceremony.id, { kind, author, stageAndRound, subject, body: signsDigest ? [] : body });
  assert.ok(kind && index > 0 && verifyEd25519(author, signedBytes, signature));
  assert.ok(!isOutcome({ kind }) || (isZero(stageAndRound) && body.length === 0 && (kind !== "abort" || isZero(subject))));
  return { kind, index, body, stageAndRound: toHex(stageAndRound), subject: toHex(subject), hash: toHex(sha256(signedBytes)) };
}

function verifyEvidence({ data }, file) {
  const ceremony = describeCeremony(file);
  const [first, second] = decodeVersion1(data, (read) => [readMessage(ceremony, read), readMessage(ceremony, read)]);
  const createVerdict = (violation, { index }, provesMalice) => ({ violation, offender: ceremony.members[index - 1].id, proves_malice: provesMalice });
  if (first.kind === "dealing" && second.kind === "complaint" && second.subject === first.hash) {
    const isValid = isAccepted(() => verifyComplaint(ceremony, first, second));
    return isValid ? createVerdict("invalid_dealing", first, true) : createVerdict("false_complaint", second, true);
  }
  const isPerSubject = first.kind === "complaint" || first.kind === "reveal";
  const isSameStatement = first.kind === second.kind && first.stageAndRound === second.stageAndRound && (!isPerSubject || first.subject === second.subject);
  assert.ok(first.index === second.index && first.hash !== second.hash && (isSameStatement || (isOutcome(first) && isOutcome(second))));
  return createVerdict("conflicting_signatures", first, isPerSubject || first.kind === "dealing");
}

const checksBySection = {
  registrations: verifyRegistration, certificates: verifyBinaryCertificate, rounds: verifyRound,
  aggregations: aggregatePartials, evidence: verifyEvidence,
  handovers: ({ handover }, file) => verifyHandover(file.commitments[0], handover),
  messages: ({ message }, file) => verifyMessage(file.commitments[0], message),
};
const files = [vectors, version2Vectors, version3Vectors, thresholdVectors];
for (const [file, section] of files.flatMap((file) => Object.keys(checksBySection).filter((name) => name in file).map((name) => [file, name]))) {
  const check = (vector) => checksBySection[section](vector, file);
  test(`the ${section} of protocol version ${file.announcement.protocol_version ?? 1} with ${file.announcement.dealers ?? "all"} dealers have the expected results`, () => {
    for (const vector of file[section]) {
      if (vector.valid) {
        assert.deepEqual(check(vector), vector.result, vector.name);
      } else {
        assert.throws(() => check(vector), (error) => !(error instanceof TypeError), vector.name);
      }
      for (const partial of vector.partials ?? []) {
        assert.equal(isAccepted(() => verifyPartial(vector.message, partial)), partial.valid, vector.name);
      }
    }
  });
}
