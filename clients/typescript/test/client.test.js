import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { formatTrustedKey, LightClient, parseJson, readHandover, readRound, Verifier } from "@tuvara/light-client";
import { startServer } from "./browser.js";

const scenarios = parseJson(readFileSync(new URL("../../vectors.json", import.meta.url), "utf8"));
const trustedKey = scenarios[0].trusted_key;
const validSteps = scenarios.flatMap(({ steps }) => steps).filter(({ result }) => result === "valid");
const findHandover = (previous, epoch) => validSteps.find(({ handover }) => handover?.previous_epoch === `${previous}` && handover.epoch === `${epoch}`).handover;
const findRound = (epoch) => validSteps.find(({ round }) => round?.epoch === `${epoch}`).round;
const findMessage = (epoch) => validSteps.find(({ message }) => message?.epoch === `${epoch}`).message;

/** The server lists upstream.handovers in pages, and replies to other paths from upstream.replies. Integers are JSON numbers. */
async function startClient(t, upstream, key = trustedKey) {
  upstream.listCount = 0;
  const url = await startServer(t, (request, response) => {
    const { pathname, searchParams } = new URL(request.url, url);
    let reply = upstream.replies?.[pathname];
    if (pathname === "/v1/handovers") {
      upstream.listCount++;
      reply ??= { handovers: upstream.handovers.filter(({ epoch }) => BigInt(epoch) > BigInt(searchParams.get("after"))).slice(0, upstream.pageSize) };
    }
    response.writeHead(reply === undefined ? 404 : 200).end(JSON.stringify(reply ?? {}).replace(/"(\d{1,20})"/g, "$1"));
  });
  return new LightClient(`${url}/`, key);
}

test("the client follows pages, and takes the time from the handover", async (t) => {
  const handovers = [findHandover(1, 2), findHandover(2, 3), findHandover(3, 5)];
  const replies = { "/v1/beacon/latest": { ...findRound(5), randomness: "ff", time: "2000-01-01T00:00:00Z" }, "/v1/epochs/1/messages/4": findMessage(1) };
  const upstream = { handovers, pageSize: 2, replies };
  const client = await startClient(t, upstream);
  const expected = { ...findRound(5), epoch: 5n, round: 7n, time: new Date(Date.parse(handovers[2].epoch_start) + 6 * 90_000) };
  assert.deepEqual(await client.fetchLatestRound(), expected);
  assert.deepEqual(await client.fetchLatestRound(), expected);
  assert.equal(upstream.listCount, 2);
  assert.equal((await client.fetchMessage(1n, 4n)).messageHash, findMessage(1).message_hash);
  assert.deepEqual(new Verifier(formatTrustedKey(client.getLatestEpoch())).getLatestEpoch(),
    { epoch: 5n, groupKey: handovers[2].group_key, ceremonyId: handovers[2].ceremony_id });
});

test("the client finds a late handover, and skips another branch", async (t) => {
  const upstream = { handovers: [findHandover(2, 3), findHandover(1, 3)] };
  const client = await startClient(t, upstream);
  assert.equal((await client.followHandovers()).epoch, 3n);
  upstream.handovers = [findHandover(1, 2), ...upstream.handovers, findHandover(2, 4)];
  assert.equal((await client.fetchEpoch(4n)).groupKey, findHandover(2, 4).group_key);
  await assert.rejects(client.fetchEpoch(5n), { code: "untrusted_epoch" });
});

test("the client keeps the handovers before a forged one", async (t) => {
  for (const forgedIndex of [0, 1, 3]) {
    const handovers = [1, 2, 3, 4].map((epoch) => findHandover(epoch, epoch + 1));
    handovers[forgedIndex] = { ...handovers[forgedIndex], ceremony_id: "ab".repeat(32) };
    const client = await startClient(t, { handovers });
    await assert.rejects(client.followHandovers(), { code: "invalid" });
    assert.equal(client.getLatestEpoch().epoch, BigInt(1 + forgedIndex));
  }
});

test("a batch applies nothing if its signatures have errors that cancel", () => {
  const [first, second, third] = [1, 2, 3].map((epoch) => readHandover(findHandover(epoch, epoch + 1)));
  const shiftSignature = (handover, offset) => ({ ...handover, signature: bls.G2.Point.fromHex(handover.signature).add(offset).toHex() });
  const verifier = new Verifier(trustedKey);
  const forged = [first, shiftSignature(second, bls.G2.Point.BASE), shiftSignature(third, bls.G2.Point.BASE.negate())];
  assert.throws(() => verifier.applyHandovers(forged), { code: "invalid" });
  assert.equal(verifier.getLatestEpoch().epoch, 1n);
  verifier.applyHandovers([first, second, third]);
  assert.equal(verifier.getLatestEpoch().epoch, 4n);
});

test("a batch stops at a conflict, and lets no conflicting key sign", () => {
  const { steps } = scenarios.find(({ name }) => name === "two successors");
  const conflicting = steps.find(({ name }) => name === "signed with another key").handover;
  const verifier = new Verifier(trustedKey);
  assert.throws(() => verifier.applyHandovers([conflicting, findHandover(1, 3), findHandover(3, 5)].map(readHandover)), { code: "conflict" });
  assert.equal(verifier.getLatestEpoch().epoch, 3n);
});

test("the client refuses valid replies to other requests", async (t) => {
  const replies = {
    "/v1/epochs/1/beacon/public/2": findRound(1), "/v1/epochs/2/beacon/public/1": findRound(1),
    "/v1/epochs/1/messages/5": findMessage(1), "/v1/epochs/2/messages/4": findMessage(1),
  };
  const client = await startClient(t, { handovers: [findHandover(1, 2)], replies });
  for (const call of [() => client.fetchRound(1n, 2n), () => client.fetchRound(2n, 1n), () => client.fetchMessage(1n, 5n), () => client.fetchMessage(2n, 4n)]) {
    await assert.rejects(call, { code: "invalid" });
  }
});

test("a call ends on a repeated page, a large reply, an error status and an abort", async (t) => {
  const upstream = { replies: { "/v1/handovers": { handovers: [findHandover(1, 2), findHandover(8, 9)] }, "/v1/beacon/latest": "x".repeat(1 << 20) } };
  const client = await startClient(t, upstream);
  assert.equal((await client.followHandovers()).epoch, 2n);
  assert.equal(upstream.listCount, 2);
  await assert.rejects(client.fetchLatestRound(), /exceeds/);
  await assert.rejects(client.fetchRound(1n, 1n), { name: "StatusError", status: 404 });
  await assert.rejects(client.fetchRound(1n, 1n, { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("64-bit numbers keep their precision over HTTP", async (t) => {
  const [aboveFloat, largest] = [2n ** 53n + 1n, 2n ** 64n - 1n];
  const upstream = { handovers: [findHandover(0, aboveFloat), findHandover(aboveFloat, largest)], pageSize: 1, replies: { "/v1/beacon/latest": findRound(largest) } };
  const client = await startClient(t, upstream, scenarios.find(({ name }) => name === "64-bit numbers").trusted_key);
  const { epoch, round } = await client.fetchLatestRound();
  assert.deepEqual([epoch, round], [largest, largest]);
});

test("the verifier refuses values that would wrap, round or shift the signed bytes", () => {
  const verifier = new Verifier(trustedKey);
  const round = readRound(findRound(1));
  for (const number of [round.round + 2n ** 64n, round.round - 2n ** 64n, 2 ** 53, 1.5, undefined]) {
    assert.throws(() => verifier.verifyRound({ ...round, round: number }), { code: "invalid" });
  }
  const handover = readHandover(findHandover(1, 2));
  const shifted = { ...handover, ceremonyId: handover.ceremonyId.slice(0, -2), groupKey: handover.ceremonyId.slice(-2) + handover.groupKey };
  assert.throws(() => verifier.applyHandover(shifted), { code: "invalid" });
  assert.equal(verifier.verifyRound({ ...round, signature: round.signature.toUpperCase() }).randomness, findRound(1).randomness);
});

test("malformed trusted keys and JSON are invalid", () => {
  const groupKey = trustedKey.slice(2);
  for (const text of ["", groupKey, `-1:${groupKey}`, `${2n ** 64n}:${groupKey}`, `${trustedKey}:`, `1:c0${"0".repeat(94)}`, `1:80${"0".repeat(94)}`]) {
    assert.throws(() => new Verifier(text), { code: "invalid" }, text);
  }
  for (const text of ["", "null", "1", "{", '"\\'.repeat(1 << 19)]) assert.throws(() => parseJson(text), { code: "invalid" });
  assert.deepEqual(parseJson('{"a\\"1": [1e3, "2", true]}'), { 'a"1': ["1e3", "2", true] });
});
