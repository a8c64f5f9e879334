import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname } from "node:path";
import test from "node:test";
import { openPage } from "./browser.js";
import { performScenarios } from "./vectors.js";

const vectors = readFileSync(new URL("../../vectors.json", import.meta.url), "utf8");

function checkResults(results) {
  assert.equal(results.length, vectors.match(/"result"/g).length);
  assert.deepEqual(results.filter(({ actual, expected }) => actual !== expected), []);
}

test("Node.js gives the results of the vectors", () => checkResults(performScenarios(vectors)));

test("Chromium gives the results of the vectors", async (t) => {
  const page = await openPage(t, dirname(import.meta.dirname), "");
  checkResults(await page.evaluate(async (text) => (await import("/test/vectors.js")).performScenarios(text), vectors));
});
