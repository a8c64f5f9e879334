import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { fetchBeacon, HttpChainClient, MultiBeaconNode } from "drand-client";
import { fromHex, joinBytes, sha256 } from "./bytes.js";
import { ceremonySeconds, chainId, createClient, periodSeconds, runCeremony, watchRounds } from "./drand.js";
import { startNetwork } from "./network.js";

const firstEpochRoundCount = 4;

test("independent libraries verify two epochs of real processes", { timeout: 170_000 }, async (t) => {
  const nodes = await startNetwork(t, 5, { chain_id: chainId, beacon_period: `${periodSeconds}s` });
  const ceremonyStart = Math.ceil(Date.now() / 1000) + 1;
  const firstStart = ceremonyStart + ceremonySeconds;
  const [first, second] = await Promise.all([
    runCeremony(nodes, 1, nodes.slice(0, 4), ceremonyStart, firstStart),
    runCeremony(nodes, 2, nodes.slice(1), ceremonyStart, firstStart + firstEpochRoundCount * periodSeconds),
  ]);
  assert.notEqual(first.groupKey, second.groupKey);

  await t.test("@noble/curves verifies a partial signature against the certificate's polynomial", async () => {
    const reply = await first.members[0].callApi("/v1/epochs/1/sign", "POST", { message: "c0ffee" });
    assert.equal(reply.share_index, 1);
    const commitments = first.certificate.commitments.map((commitment) => bls12_381.G1.Point.fromHex(commitment));
    const publicShare = commitments.reduce((sum, commitment) => sum.add(commitment));
    const messagePoint = bls12_381.longSignatures.hash(joinBytes("tuvara/sign/v1:", sha256(fromHex("c0ffee"))));
    assert.ok(bls12_381.longSignatures.verify(fromHex(reply.signature), messagePoint, publicShare));
  });

  await t.test("drand-client watches rounds on non-members across the epoch change", async () => {
    await watchRounds(nodes[4], first, firstEpochRoundCount);
    await watchRounds(nodes[0], second, 2);
    await assert.rejects(fetchBeacon(createClient(nodes[1], first), firstEpochRoundCount + 1), /404/);
    assert.equal((await createClient(nodes[1], first).latest()).round, firstEpochRoundCount);
  });

  await t.test("every node serves the same verified rounds", async () => {
    for (const [epoch, round] of [[first, 1], [first, firstEpochRoundCount], [second, 1]]) {
      const beacons = await Promise.all(nodes.map((node) => fetchBeacon(createClient(node, epoch), round)));
      assert.equal(new Set(beacons.map((beacon) => beacon.randomness)).size, 1);
    }
  });

  await t.test("drand-client discovers the chain hash and reads below it", async () => {
    const pinned = createClient(nodes[0], second);
    const node = new MultiBeaconNode(pinned.chain().baseUrl, pinned.options);
    const chains = await node.chains();
    assert.deepEqual(chains.map((chain) => chain.baseUrl), [`${node.baseUrl}/${pinned.options.chainVerificationParams.chainHash}`]);
    const client = new HttpChainClient(chains[0], pinned.options);
    assert.deepEqual(await fetchBeacon(client, 1), await fetchBeacon(pinned, 1));
    assert.ok((await client.get(0)).round >= 2);
    const health = await node.health();
    assert.ok(health.status === 200 && health.current >= 2 && health.expected >= health.current, JSON.stringify(health));
  });

  await t.test("future rounds and another epoch's rounds are rejected", async () => {
    const client = createClient(nodes[1], second);
    await assert.rejects(fetchBeacon(client, 1000), /404/);
    client.get = (round) => createClient(nodes[1], first).get(round);
    await assert.rejects(fetchBeacon(client, 1), /not valid/);
  });

  await t.test("threshold members continue, and a restarted member serves the rounds that it missed", async () => {
    await Promise.all([nodes[3].killProcess(), nodes[4].killProcess()]);
    const missedRound = (await fetchBeacon(createClient(nodes[1], second))).round + 1;
    await watchRounds(nodes[1], second, missedRound + 1);
    await nodes[4].startProcess();
    assert.equal((await fetchBeacon(createClient(nodes[4], second), missedRound)).round, missedRound);
  });
});
