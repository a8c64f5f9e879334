// clients/test runs this against a follower at URL, with the packed client and the guide's example in the directory PROJECT.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import test from "node:test";
import { openPage } from "./browser.js";

const { URL: url, KEY: trustedKey, PROJECT: project, DESCRIPTION: description, MESSAGE: message } = process.env;
const messageHash = createHash("sha256").update(message).digest("hex");
const expected = { description, messageHashes: [messageHash, messageHash], failedEpoch: "untrusted_epoch", epochsWithTime: [5], missingStatus: 404 };

// The source text of this function runs in the project, so it uses nothing of this file.
async function readDevnet([url, trustedKey]) {
  const { describeLatestRound } = await import("./example.js");
  const { LightClient } = await import("@tuvara/light-client");
  const client = new LightClient(url, trustedKey);
  const rounds = await Promise.all([1n, 2n, 3n, 5n, 6n, 7n].map((epoch) => client.fetchRound(epoch, 1n)));
  return {
    description: await describeLatestRound(url, trustedKey),
    messageHashes: [(await client.fetchMessage(1n, 0n)).messageHash, (await client.fetchMessage(7n, 0n)).messageHash],
    failedEpoch: await client.fetchEpoch(4n).catch((error) => error.code),
    epochsWithTime: rounds.filter((round) => round.time).map((round) => Number(round.epoch)),
    missingStatus: await client.fetchRound(4n, 1n).catch((error) => error.status),
  };
}

test("Node.js follows the devnet", () => {
  const script = `console.log(JSON.stringify(await (${readDevnet})(process.argv.slice(1))))`;
  assert.deepEqual(JSON.parse(execFileSync("node", ["--input-type=module", "--eval", script, url, trustedKey], { cwd: project })), expected);
});

test("Chromium follows the devnet from another origin", async (t) => {
  const page = await openPage(t, project, "/node_modules/@tuvara/light-client");
  assert.deepEqual(await page.evaluate(readDevnet, [url, trustedKey]), expected);
});
