import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchBeacon, MultiBeaconNode } from "drand-client";
import { verifyHandover } from "./attestation.js";
import { ceremonySeconds, chainId, createClient, periodSeconds, runCeremony, watchRounds } from "./drand.js";
import { startFollower, startNetwork, waitUntil } from "./network.js";

const firstEpochRoundCount = 3;

test("drand-client reads two epochs through a follower of a follower", { timeout: 170_000 }, async (t) => {
  const nodes = await startNetwork(t, 4, { chain_id: chainId });
  const ceremonyStart = Math.ceil(Date.now() / 1000) + 1;
  const firstStart = ceremonyStart + ceremonySeconds;
  const fields = { protocol_version: 3, beacon_period: `${periodSeconds}s` };
  const [first, second] = await Promise.all([
    runCeremony(nodes, 1, nodes, ceremonyStart, firstStart, fields),
    runCeremony(nodes, 2, nodes, ceremonyStart, firstStart + firstEpochRoundCount * periodSeconds, fields),
  ]);
  await Promise.all(nodes.map((node) => node.callApi("/v1/epochs/2/certificate", "PUT", second.certificate)));

  // A subtest, so that the followers stop before the network's directory is removed.
  await t.test("with the pinned chain hashes", async (t) => {
    const trustedKey = `1:${first.groupKey}:${first.certificate.ceremony_id}`;
    const follower = await startFollower(t, await startFollower(t, nodes[0], trustedKey), trustedKey);
    await waitUntil(() => createClient(follower, first).chain().info());
    await watchRounds(follower, first, 1);
    await waitUntil(() => createClient(follower, second).chain().info());
    await watchRounds(follower, second, 3);
    for (const [epoch, round] of [[first, 1], [first, firstEpochRoundCount], [second, 1]]) {
      assert.deepEqual(await fetchBeacon(createClient(follower, epoch), round), await fetchBeacon(createClient(nodes[1], epoch), round));
    }
    await assert.rejects(fetchBeacon(createClient(follower, first), firstEpochRoundCount + 1), /404/);
    await assert.rejects(fetchBeacon(createClient(follower, second), 1000), /404/);

    const pinned = createClient(follower, second);
    const node = new MultiBeaconNode(pinned.chain().baseUrl, pinned.options);
    assert.deepEqual(await (await node.chains())[0].info(), await pinned.chain().info());
    assert.ok((await node.health()).current >= 3);
  });

  await t.test("@noble/curves verifies the handover under the first certificate's key", async () => {
    const handover = await nodes[0].callApi("/v1/epochs/2/handover");
    verifyHandover(first.groupKey, handover);
    assert.deepEqual([handover.ceremony_id, handover.group_key], [second.certificate.ceremony_id, second.groupKey]);
  });
});
