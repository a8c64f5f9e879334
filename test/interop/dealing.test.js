// Recomputes the DKG's golden vectors with @noble/curves from the formulas in docs/design/cryptography.md.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import unweightedVectors from "../../dkg/testdata/vectors-v1.json" with { type: "json" };
import weightedVectors from "../../dkg/testdata/vectors-v3.json" with { type: "json" };
import { encodeInteger, fromHex, joinBytes, sha256, toHex, toInteger, u32, u64 } from "./bytes.js";
import { cofactor, compressPoint, expandChallenge, generator, groupOrder, hashToG2, hashToScalar, hashToTicketBase, rankTicket } from "./curve.js";
import { hashTree, openTree } from "./tree.js";

const encodeScalar = (scalar) => encodeInteger(scalar % groupOrder, 32);
const evaluatePolynomial = (coefficients, index) =>
  coefficients.reduceRight((value, coefficient) => value * BigInt(index) + coefficient);
const listRange = (first, count) => Array.from({ length: count }, (_, offset) => first + offset);

function createProof(domain, context, bases, witness) {
  const points = bases.flatMap((base) => [base, base.multiply(witness)]);
  const statement = joinBytes(domain, [0], context, ...points.map(compressPoint));
  const nonce = hashToScalar("tuvara/dkg/proof-nonce/v1", encodeScalar(witness), statement);
  const challenge = sha256(statement, ...bases.map((base) => compressPoint(base.multiply(nonce)))).subarray(0, 16);
  return joinBytes(challenge, encodeScalar(nonce + expandChallenge(challenge) * witness));
}

class Ceremony {
  constructor(vectors, version) {
    this.formatTag = (name) => `tuvara/dkg/${name}/v${version}`;
    this.encodeContext = (...indexes) => joinBytes(fromHex(vectors.ceremony_id), ...indexes.map(u32));
    let shareCount = 0;
    this.members = vectors.members.map((vector, position) => {
      const index = position + 1;
      const dealingSeed = fromHex(vector.dealing_seed);
      const secret = hashToScalar("tuvara/dkg/encryption-secret/v1", fromHex(vector.encryption_seed));
      const ephemeralSecret = hashToScalar(this.formatTag("ephemeral-secret"), dealingSeed, this.encodeContext(index));
      const coefficients = listRange(0, vectors.threshold).map((degree) =>
        hashToScalar(this.formatTag("coefficient"), dealingSeed, this.encodeContext(index, degree)),
      );
      const [key, ephemeralKey] = [secret, ephemeralSecret].map((scalar) => generator.multiply(scalar));
      const shareIndexes = listRange(shareCount + 1, vector.weight ?? 1);
      shareCount += shareIndexes.length;
      return { vector, index, shareIndexes, secret, key, ephemeralSecret, ephemeralKey, coefficients };
    });
    this.sums = vectors.commitments.map((_, degree) => this.members.reduce((sum, dealer) => sum + dealer.coefficients[degree], 0n));
  }

  encodeHeader(dealer) {
    const context = this.encodeContext(dealer.index);
    return joinBytes(
      dealer.ephemeralKey.toBytes(false),
      createProof(this.formatTag("ephemeral-key-proof"), context, [generator], dealer.ephemeralSecret),
      createProof(this.formatTag("constant-term-proof"), context, [generator], (cofactor * dealer.coefficients[0]) % groupOrder),
      ...dealer.coefficients.map((coefficient) => generator.multiply(coefficient).toBytes(false)),
    );
  }

  listCiphertexts(dealer) {
    return this.members.flatMap((recipient) => {
      const points = [recipient.key, dealer.ephemeralKey, recipient.key.multiply(dealer.ephemeralSecret)].map(compressPoint);
      return recipient.shareIndexes.map((shareIndex) => {
        const pad = sha256(this.formatTag("share-pad"), [0], this.encodeContext(dealer.index, shareIndex), ...points);
        return encodeScalar(evaluatePolynomial(dealer.coefficients, shareIndex)).map((byte, offset) => byte ^ pad[offset]);
      });
    });
  }

  listShares(member) {
    return member.shareIndexes.map((shareIndex) => encodeScalar(evaluatePolynomial(this.sums, shareIndex)));
  }
}

const unweighted = new Ceremony(unweightedVectors, 1);
const weighted = new Ceremony(weightedVectors, 3);
const signRoundOne = (share) => bls12_381.longSignatures.sign(hashToG2(sha256(u64(1))), share);

for (const [version, ceremony, vectors] of [
  [1, unweighted, unweightedVectors],
  [3, weighted, weightedVectors],
]) {
  test(`dealings and the public polynomial match the vectors of version ${version}`, () => {
    for (const dealer of ceremony.members) {
      assert.equal(toHex(joinBytes(ceremony.encodeHeader(dealer), ...ceremony.listCiphertexts(dealer))), dealer.vector.dealing);
    }
    assert.deepEqual(ceremony.sums.map((sum) => toHex(compressPoint(generator.multiply(sum % groupOrder)))), vectors.commitments);
  });

  test(`complaints match the vectors of version ${version}`, () => {
    const { ephemeralKey } = ceremony.members[0];
    for (const { index, secret, vector, shareIndexes } of ceremony.members) {
      const proof = createProof(ceremony.formatTag("complaint-proof"), ceremony.encodeContext(1, index), [generator, ephemeralKey], secret);
      // The dealer has flipped the last bit of the member's first ciphertext.
      const ciphertexts = ceremony.listCiphertexts(ceremony.members[0]);
      ciphertexts[shareIndexes[0] - 1][31] ^= 1;
      const opening = version === 3 ? openTree(ciphertexts, shareIndexes.map((shareIndex) => ciphertexts[shareIndex - 1])) : [];
      assert.equal(toHex(joinBytes([2], compressPoint(ephemeralKey.multiply(secret)), proof, opening)), vector.complaint_against_dealer_1);
    }
  });
}

test("keys, shares and partial signatures match the vectors of version 1", () => {
  for (const member of unweighted.members) {
    const [share] = unweighted.listShares(member);
    assert.equal(toHex(compressPoint(member.key)), member.vector.encryption_key);
    assert.equal(toHex(share), member.vector.share);
    assert.equal(toHex(compressPoint(signRoundOne(share))), member.vector.partial_signature_of_round_1);
  }
});

test("shares and partial signatures match the vectors of version 3", () => {
  for (const member of weighted.members) {
    const shares = weighted.listShares(member);
    assert.equal(toHex(joinBytes(...shares)), member.vector.shares);
    const partials = shares.map((share) => signRoundOne(share).toBytes(false));
    assert.equal(toHex(joinBytes(...partials)), member.vector.uncompressed_partial_signatures_of_round_1);
  }
});

function packHeader(header, threshold) {
  const getCoordinate = (degree, offset) => header.subarray(192 + 96 * degree + offset).subarray(0, 48);
  const tripleCount = Math.floor(threshold / 3);
  const triples = listRange(0, tripleCount).flatMap((triple) => {
    const degrees = listRange(3 * triple, 3);
    const sum = degrees.reduce((partialSum, degree) => partialSum + toInteger(getCoordinate(degree, 48)), 0n);
    return [...degrees.map((degree) => getCoordinate(degree, 0)), encodeInteger(sum % bls12_381.fields.Fp.ORDER, 48)];
  });
  return joinBytes(header.subarray(0, 192), ...triples, header.subarray(192 + 288 * tripleCount));
}

test("digests, packed headers and openings match the vectors of version 3", () => {
  const firstCiphertexts = weighted.listCiphertexts(weighted.members[0]);
  for (const member of weighted.members) {
    const [header, root] = [weighted.encodeHeader(member), hashTree(weighted.listCiphertexts(member))];
    const digest = sha256(weighted.formatTag("dealing-digest"), [0], weighted.encodeContext(member.index), sha256(header), root);
    assert.equal(toHex(digest), member.vector.digest);
    assert.equal(toHex(packHeader(header, weightedVectors.threshold)), member.vector.packed_header);
    const opened = member.shareIndexes.map((shareIndex) => firstCiphertexts[shareIndex - 1]);
    assert.equal(toHex(openTree(firstCiphertexts, opened)), member.vector.opening_from_dealer_1);
  }
});

test("tickets and ranks match the vectors of version 3", () => {
  for (const { index, secret, vector } of weighted.members) {
    const context = weighted.encodeContext(index, 1, 2);
    const base = hashToTicketBase(context);
    const output = compressPoint(base.multiply(secret));
    const proof = createProof(weighted.formatTag("ticket-proof"), context, [generator, base], secret);
    assert.equal(toHex(joinBytes(output, proof)), vector.ticket_of_stage_1_round_2);
    assert.equal(rankTicket(output, vector.weight), BigInt(vector.rank));
  }
});
