// Usage: node measure.mjs URL TRUSTED_KEY
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";
import { openPage } from "../../clients/typescript/test/browser.js";

const [url, trustedKey] = process.argv.slice(2);

// The source text of this function also runs in Chromium.
async function measureClient([modulePath, url, trustedKey]) {
  const { LightClient, Verifier, parseJson, readHandover, readRound } = await import(modulePath);
  const fetchJson = async (path) => parseJson(await (await fetch(url + path)).text());
  const round = readRound(await fetchJson("/"));
  const handovers = (await fetchJson("/?after=1")).handovers.map(readHandover);
  const verifier = new Verifier(trustedKey);
  const lines = [];
  async function measure(name, count, operation) {
    const startedAt = performance.now();
    for (let index = 0; index < count; index++) await operation(index);
    lines.push(`${name}\t${((performance.now() - startedAt) / count).toFixed(1)} ms`);
  }
  await measure("first round", 1, () => verifier.verifyRound(round));
  await measure("round", 50, () => verifier.verifyRound(round));
  await measure("handover", 50, (index) => verifier.applyHandover(handovers[index]));
  // A page cannot paint or handle input during a pause of its event loop.
  let [lastTickAt, longestPause] = [performance.now(), 0];
  const recordTick = () => ([lastTickAt, longestPause] = [performance.now(), Math.max(longestPause, performance.now() - lastTickAt)]);
  const timer = setInterval(recordTick, 1);
  await measure("1,000 handovers", 1, () => new LightClient(url, trustedKey).fetchEpoch(1001n));
  recordTick();
  clearInterval(timer);
  return [...lines, `longest pause\t${longestPause.toFixed(0)} ms`];
}

async function measureDrandClient() {
  const { fetchBeacon } = createRequire(new URL("../../test/interop/", import.meta.url))("drand-client");
  const { round, signature, randomness } = await (await fetch(url)).json();
  const info = { public_key: trustedKey.split(":")[1], schemeID: "pedersen-bls-unchained" };
  const client = { options: {}, get: async () => ({ round, signature, randomness }), chain: () => ({ info: async () => info }) };
  await fetchBeacon(client, 1);
  const startedAt = performance.now();
  for (let index = 0; index < 50; index++) await fetchBeacon(client, 1);
  return `drand's round\t${((performance.now() - startedAt) / 50).toFixed(1)} ms`;
}

const packageDirectory = fileURLToPath(new URL("../../clients/typescript", import.meta.url));
for (const line of [await measureDrandClient(), ...(await measureClient([`${packageDirectory}/dist/index.js`, url, trustedKey]))]) console.log(`Node.js\t${line}`);
const cleanups = [];
const page = await openPage({ after: (cleanup) => cleanups.push(cleanup) }, packageDirectory, "");
for (const line of await page.evaluate(measureClient, ["@tuvara/light-client", url, trustedKey])) console.log(`Chromium\t${line}`);
for (const cleanup of cleanups) await cleanup();
