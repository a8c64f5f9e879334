// Recomputes the vectors of the seat draws from the rules in docs/integrate/seats.md.
import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../chain/testdata/seats.json" with { type: "json" };
import { fromHex, joinBytes, sha256, toInteger, u64 } from "./bytes.js";

const computeSum = (values) => values.reduce((sum, value) => sum + value);

// Returns a function that picks a position from a list, with the next blocks of one stream.
function createPicker(domain, seed) {
  let counter = 0;
  return (values) => {
    const limit = computeSum(values);
    const bitCount = limit.toString(2).length;
    const blockCount = Math.ceil(bitCount / 256);
    let sample = limit;
    while (sample >= limit) {
      const blocks = Array.from({ length: blockCount }, () => sha256(joinBytes(Buffer.from(`${domain}\0`), fromHex(seed), u64(counter++))));
      sample = toInteger(joinBytes(...blocks)) >> BigInt(256 * blockCount - bitCount);
    }
    return values.findIndex((value) => (sample -= value) < 0n);
  };
}

for (const [index, vector] of vectors.entries()) {
  test(`seats of vector ${index}`, () => {
    const scaled = vector.stakes.map((stake) => BigInt(stake) * BigInt(vector.total_weight));
    const totalStake = computeSum(vector.stakes.map(BigInt));
    const weights = scaled.map((stake) => Number(stake / totalStake));
    const remainders = scaled.map((stake) => stake % totalStake);
    const pickPosition = createPicker("tuvara/seats/v1", vector.seed);
    while (computeSum(weights) < vector.total_weight) weights[pickPosition(remainders)]++;
    assert.deepEqual(weights, vector.weights);
  });

  test(`members of vector ${index}`, () => {
    const stakes = vector.stakes.map(BigInt);
    const members = stakes.map(() => 0);
    const pickPosition = createPicker("tuvara/members/v1", vector.seed);
    while (computeSum(members) < vector.member_count) {
      const position = pickPosition(stakes);
      members[position] = 1;
      stakes[position] = 0n;
    }
    assert.deepEqual(members, vector.members);
  });
}
