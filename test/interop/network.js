// Starts real tuvara processes on loopback, through the public command line and HTTP API only.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const pollIntervalMs = 50;
const conditionTimeoutMs = 30_000;

/** Builds the binary, starts nodeCount nodes, and stops them when the test ends. */
export async function startNetwork(testContext, nodeCount, networkFields) {
  const directory = mkdtempSync(join(tmpdir(), "tuvara-interop-"));
  const nodes = [];
  testContext.after(async () => {
    await Promise.all(nodes.map((node) => node.killProcess()));
    rmSync(directory, { recursive: true });
  });
  execFileSync("go", ["build", "-o", directory, "../../cmd/tuvara"], { cwd: import.meta.dirname });
  const addresses = await findFreeAddresses(2 * nodeCount);
  for (let index = 0; index < nodeCount; index++) {
    nodes.push(new Node(directory, `node${index}`, addresses.pop(), addresses.pop()));
  }
  const network = {
    ...networkFields,
    allow_private_addresses: true,
    validators: nodes.map((node) => node.validator),
    seeds: [`${nodes[0].validator.id}@${nodes[0].listenAddress}`],
  };
  writeFileSync(join(directory, "network.json"), JSON.stringify(network));
  for (const node of nodes) {
    await node.startProcess();
  }
  return nodes;
}

/** Polls check until it stops throwing, and returns its result. */
export async function waitUntil(check) {
  const deadline = Date.now() + conditionTimeoutMs;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
    await sleep(pollIntervalMs);
  }
}

/** Starts a follower of upstream, a node or a follower, and stops it when the test ends. */
export async function startFollower(testContext, upstream, trustedKey) {
  const { directory } = upstream;
  const [apiAddress] = await findFreeAddresses(1);
  const flags = [`--upstream=${upstream.apiAddress}`, `--trusted-key=${trustedKey}`, `--data=follower-${apiAddress}`, `--api=${apiAddress}`];
  const follower = spawn("./tuvara", ["follow", ...flags, "--log-level=error"], { cwd: directory, stdio: ["ignore", "ignore", "inherit"] });
  const exit = once(follower, "exit");
  testContext.after(async () => {
    follower.kill();
    assert.deepEqual(await exit, [0, null]);
  });
  await waitUntil(async () => assert.ok((await fetch(`http://${apiAddress}/readyz`)).ok));
  return { directory, apiAddress };
}

class Node {
  constructor(directory, name, listenAddress, apiAddress) {
    Object.assign(this, { directory, name, listenAddress, apiAddress });
    this.validator = JSON.parse(execFileSync("./tuvara", ["keygen", "--key", `${name}.key`], { cwd: directory }));
  }

  async startProcess() {
    const flags = {
      key: `${this.name}.key`, network: "network.json", data: this.name,
      listen: this.listenAddress, api: this.apiAddress, burn: "10ms", "log-level": "error",
    };
    const commandLine = ["run", ...Object.entries(flags).map(([flag, value]) => `--${flag}=${value}`)];
    this.process = spawn("./tuvara", commandLine, { cwd: this.directory, stdio: ["ignore", "ignore", "inherit"] });
    this.exit = once(this.process, "exit");
    await waitUntil(() => this.callApi("/readyz"));
  }

  async killProcess() {
    this.process?.kill("SIGKILL");
    await this.exit;
  }

  async callApi(path, method = "GET", body = undefined) {
    const token = readFileSync(join(this.directory, this.name, "api-token"), "utf8").trim();
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    const response = await fetch(`http://${this.apiAddress}${path}`, { method, headers, body: JSON.stringify(body) });
    const reply = await response.json();
    assert.ok(response.ok, `${this.name}: ${method} ${path} returned ${response.status}: ${JSON.stringify(reply)}`);
    return reply;
  }
}

async function findFreeAddresses(count) {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const addresses = servers.map((server) => `127.0.0.1:${server.address().port}`);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return addresses;
}
