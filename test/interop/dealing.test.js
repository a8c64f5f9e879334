// Recomputes the DKG's golden vectors with @noble/curves from the formulas in docs/cryptography.md.
import assert from "node:assert/strict";
import { test } from "node:test";
import { hash_to_field } from "@noble/curves/abstract/hash-to-curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import vectors from "../../dkg/testdata/vectors-v1.json" with { type: "json" };
import { encodeInteger, fromHex, joinBytes, sha256, toHex, u32, u64 } from "./bytes.js";
import { cofactor, compressPoint, expandChallenge, generator, groupOrder, hashToG2 } from "./curve.js";

const encodeContext = (...indexes) => joinBytes(fromHex(vectors.ceremony_id), ...indexes.map(u32));
const encodeScalar = (scalar) => encodeInteger(scalar % groupOrder, 32);
const evaluatePolynomial = (coefficients, index) =>
  coefficients.reduceRight((value, coefficient) => value * BigInt(index) + coefficient);

function hashToScalar(domain, ...parts) {
  return hash_to_field(joinBytes(...parts), 1, { ...bls12_381.G1.defaults, DST: domain, p: groupOrder, m: 1 })[0][0];
}

function createProof(domain, context, bases, witness) {
  const points = bases.flatMap((base) => [base, base.multiply(witness)]);
  const statement = joinBytes(domain, [0], context, ...points.map(compressPoint));
  const nonce = hashToScalar("tuvara/dkg/proof-nonce/v1", encodeScalar(witness), statement);
  const challenge = sha256(statement, ...bases.map((base) => compressPoint(base.multiply(nonce)))).subarray(0, 16);
  return joinBytes(challenge, encodeScalar(nonce + expandChallenge(challenge) * witness));
}

const members = vectors.members.map((vector, position) => {
  const index = position + 1;
  const dealingSeed = fromHex(vector.dealing_seed);
  const secret = hashToScalar("tuvara/dkg/encryption-secret/v1", fromHex(vector.encryption_seed));
  const ephemeralSecret = hashToScalar("tuvara/dkg/ephemeral-secret/v1", dealingSeed, encodeContext(index));
  const coefficients = Array.from({ length: vectors.threshold }, (_, degree) =>
    hashToScalar("tuvara/dkg/coefficient/v1", dealingSeed, encodeContext(index, degree)),
  );
  const [key, ephemeralKey] = [secret, ephemeralSecret].map((scalar) => generator.multiply(scalar));
  return { vector, index, secret, key, ephemeralSecret, ephemeralKey, coefficients };
});

function encryptShare(dealer, recipient) {
  const points = [recipient.key, dealer.ephemeralKey, recipient.key.multiply(dealer.ephemeralSecret)];
  const pad = sha256("tuvara/dkg/share-pad/v1", [0], encodeContext(dealer.index, recipient.index), ...points.map(compressPoint));
  return encodeScalar(evaluatePolynomial(dealer.coefficients, recipient.index)).map((byte, offset) => byte ^ pad[offset]);
}

test("keys and dealings match the vectors", () => {
  for (const dealer of members) {
    const context = encodeContext(dealer.index);
    const dealing = joinBytes(
      dealer.ephemeralKey.toBytes(false),
      createProof("tuvara/dkg/ephemeral-key-proof/v1", context, [generator], dealer.ephemeralSecret),
      createProof("tuvara/dkg/constant-term-proof/v1", context, [generator], (cofactor * dealer.coefficients[0]) % groupOrder),
      ...dealer.coefficients.map((coefficient) => generator.multiply(coefficient).toBytes(false)),
      ...members.map((recipient) => encryptShare(dealer, recipient)),
    );
    assert.equal(toHex(compressPoint(dealer.key)), dealer.vector.encryption_key);
    assert.equal(toHex(dealing), dealer.vector.dealing);
  }
});

test("complaints match the vectors", () => {
  const { ephemeralKey } = members[0];
  for (const { index, secret, vector } of members) {
    const proof = createProof("tuvara/dkg/complaint-proof/v1", encodeContext(1, index), [generator, ephemeralKey], secret);
    assert.equal(toHex(joinBytes([2], compressPoint(ephemeralKey.multiply(secret)), proof)), vector.complaint_against_dealer_1);
  }
});

test("the public polynomial, shares and partial signatures match the vectors", () => {
  const sums = vectors.commitments.map((_, degree) => members.reduce((sum, dealer) => sum + dealer.coefficients[degree], 0n));
  assert.deepEqual(sums.map((sum) => toHex(compressPoint(generator.multiply(sum % groupOrder)))), vectors.commitments);
  const messagePoint = hashToG2(sha256(u64(1)));
  for (const { index, vector } of members) {
    const share = encodeScalar(evaluatePolynomial(sums, index));
    assert.equal(toHex(share), vector.share);
    assert.equal(toHex(compressPoint(bls12_381.longSignatures.sign(messagePoint, share))), vector.partial_signature_of_round_1);
  }
});
