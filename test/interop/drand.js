// Runs clock-paced epochs, and reads them with drand-client.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { HttpCachingChain, HttpChainClient, watch } from "drand-client";
import { fromHex, sha256, toHex, u32, u64 } from "./bytes.js";
import { verifyCertificate } from "./certificate.js";
import { waitUntil } from "./network.js";

export const chainId = "tuvara-interop";
export const periodSeconds = 1;
export const ceremonySeconds = 10;

const toUnixSeconds = (text) => Date.parse(text) / 1000;
const formatTime = (unixSeconds) => new Date(unixSeconds * 1000).toISOString();

export async function runCeremony(nodes, number, members, ceremonyStart, epochStart, furtherFields = {}) {
  const body = {
    members: members.map((node) => node.validator),
    ceremony_start: formatTime(ceremonyStart),
    ceremony_deadline: formatTime(ceremonyStart + ceremonySeconds),
    epoch_start: formatTime(epochStart),
    ...furtherFields,
  };
  await Promise.all(nodes.map((node) => node.callApi(`/v1/epochs/${number}`, "PUT", body)));
  for (const member of members) {
    await waitUntil(async () => assert.equal((await member.callApi(`/v1/epochs/${number}`)).state, "succeeded"));
  }
  const certificate = await members[0].callApi(`/v1/epochs/${number}/certificate`);
  const announcement = { ...body, epoch: number };
  return { announcement, members, certificate, groupKey: verifyCertificate(chainId, announcement, certificate) };
}

/** Returns a client that is pinned to values computed from the verified certificate, not read from the node. */
export function createClient(node, { announcement, certificate, groupKey }) {
  const chainHash = sha256(
    u32(periodSeconds), u64(toUnixSeconds(announcement.epoch_start)),
    fromHex(groupKey), fromHex(certificate.ceremony_id), `${chainId}-${announcement.epoch}`,
  );
  const chainVerificationParams = { chainHash: toHex(chainHash), publicKey: groupKey };
  const options = { disableBeaconVerification: false, noCache: true, chainVerificationParams };
  const url = `http://${node.apiAddress}/v1/epochs/${announcement.epoch}/beacon`;
  return new HttpChainClient(new HttpCachingChain(url, options), options);
}

/** Follows the beacon up to lastRound. drand-client throws on a round that fails verification. */
export async function watchRounds(node, epoch, lastRound) {
  const startMs = Date.parse(epoch.announcement.epoch_start);
  while (Date.now() < startMs) {
    await sleep(startMs - Date.now());
  }
  for await (const beacon of watch(createClient(node, epoch), new AbortController(), { retriesOnFailure: 0 })) {
    if (beacon.round >= lastRound) return;
  }
}
