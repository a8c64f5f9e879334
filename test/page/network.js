// Starts real `tuvara run` processes on loopback ports that the system chooses.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

export class Network {
  nodes = [];
  #token = crypto.randomUUID();
  #directory = mkdtempSync(join(tmpdir(), "tuvara-page-"));

  constructor(chainID, validatorCount) {
    this.validators = Array.from({ length: validatorCount }, (_, index) =>
      JSON.parse(execFileSync("tuvara", ["keygen", "--key", `${index}.key`], { cwd: this.#directory })));
    const file = { chain_id: chainID, allow_private_addresses: true, validators: this.validators, seeds: [], dealing_window: "1h", beacon_period: "5s" };
    writeFileSync(join(this.#directory, "network.json"), JSON.stringify(file));
    writeFileSync(join(this.#directory, "token"), this.#token, { mode: 0o600 });
  }

  async startNextNode() {
    const index = this.nodes.length;
    const seeds = this.nodes.slice(0, 2).map((seed) => `--seed=${seed.id}@${seed.listen}`);
    const child = spawn("tuvara", [
      "run", `--key=${index}.key`, `--data=${index}`, "--network=network.json", "--api-token-file=token",
      "--listen=127.0.0.1:0", "--api=127.0.0.1:0", "--burn=0s", "--log-format=json", ...seeds,
    ], { cwd: this.#directory, stdio: ["ignore", "ignore", "pipe"] });
    const exited = once(child, "exit");
    const node = { stop: () => (child.kill(), exited) };
    this.nodes.push(node);
    const started = new Promise((resolve) => createInterface(child.stderr).on("line", (line) => line.includes('"node started"') && resolve(line)));
    return Object.assign(node, JSON.parse(await Promise.race([started, exited.then(([code]) => assert.fail(`node exited with code ${code}`))])));
  }

  createAnnouncement(epoch, timeoutMs, beaconPeriod = "5s") {
    const deadline = new Date(Date.now() + timeoutMs);
    return {
      epoch, members: this.validators, ceremony_start: new Date(), ceremony_deadline: deadline, epoch_start: deadline,
      protocol_version: 2, beacon_period: beaconPeriod,
    };
  }

  announceEpoch({ epoch, ...body }, nodes = this.nodes) {
    return this.#sendEpochRequest("PUT", epoch, body, nodes);
  }

  cancelEpoch(epoch, nodes = this.nodes) {
    return this.#sendEpochRequest("DELETE", epoch, undefined, nodes);
  }

  releaseRound(epoch, round, nodes = this.nodes) {
    return this.#sendEpochRequest("PUT", `${epoch}/release`, { round }, nodes);
  }

  async #sendEpochRequest(method, path, body, nodes) {
    await Promise.all(nodes.map(async (node) => {
      const response = await fetch(`http://${node.api}/v1/epochs/${path}`,
        { method, headers: { Authorization: `Bearer ${this.#token}` }, body: JSON.stringify(body) });
      assert.ok(response.ok, await response.text());
    }));
  }

  async close() {
    await Promise.all(this.nodes.map((node) => node.stop()));
    rmSync(this.#directory, { recursive: true });
  }
}
