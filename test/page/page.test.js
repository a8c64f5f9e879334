// Follows a network through a failed, a stalled and a successful ceremony in Chromium.
// MEMBER_COUNT sets the committee size. SCREENSHOT_DIRECTORY, if set, receives a picture of each state.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import test from "node:test";
import { chromium } from "playwright-core";
import { Network } from "./network.js";

const memberCount = Number(process.env.MEMBER_COUNT ?? 7);
const chainID = "<b>test</b>&amp;";
const largestEpoch = "18446744073709551615";

test("the status page follows a running node", async (t) => {
  const network = new Network(chainID, memberCount);
  t.after(() => network.close());
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim() });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1200, height: 700 } });
  const browserErrors = [];
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => message.type() === "error" && browserErrors.push(message.text()));

  const waitForText = (selector, text) => page.locator(selector, { hasText: text }).waitFor();
  const countMembers = (selector) => page.locator(`#members ${selector}`).count();
  const saveScreenshot = (name) => process.env.SCREENSHOT_DIRECTORY &&
    page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true, caret: "initial" });
  const startNodesUpTo = async (nodeCount) => {
    while (network.nodes.length < nodeCount) await network.startNextNode();
  };

  await t.test("shows a node without peers, and the chain ID as text", async () => {
    await page.goto(`http://${(await network.startNextNode()).api}/`);
    await waitForText("#verdict.attention", "no gossip peer");
    await waitForText("#identity", chainID);
    await saveScreenshot("alone");
  });

  await t.test("shows a failed epoch and its aborts", async () => {
    const abortCount = Math.floor((memberCount - 1) / 3) + 1;
    await startNodesUpTo(abortCount);
    await network.announceEpoch(network.createAnnouncement(1, 5000));
    await waitForText("#verdict.attention", "epoch 1 failed");
    assert.equal(await countMembers(".aborted"), abortCount);
    await saveScreenshot("failed");
  });

  await startNodesUpTo(memberCount - 1);
  const announcement = network.createAnnouncement(2, 300_000);
  await t.test("marks the member that a ceremony waits for", async () => {
    await network.announceEpoch(announcement);
    await page.locator("#members .dealt").nth(memberCount - 2).waitFor();
    assert.deepEqual(await page.locator("#members .awaited.disconnected").allTextContents(), [`${memberCount}`]);
    await waitForText(".progress", "of 5m0s");
    await saveScreenshot("running");
  });

  await t.test("shows the group key without a reload", async () => {
    await network.announceEpoch(announcement, [await network.startNextNode()]);
    await waitForText("#ceremony-state", "succeeded");
    const certificate = await (await fetch(`http://${network.nodes[0].api}/v1/epochs/2/certificate`)).json();
    await waitForText("#ceremony-facts", certificate.group_key);
    assert.ok(await countMembers(".confirmed") >= certificate.signatures.length);
    await saveScreenshot("succeeded");
  });

  await t.test("opens any epoch from the list, and fits a phone", async () => {
    await network.announceEpoch(network.createAnnouncement(largestEpoch, 600_000), network.nodes.slice(0, 1));
    await waitForText("#ceremony-title", `Epoch ${largestEpoch}`);
    await page.getByRole("link", { name: "2", exact: true }).click();
    await waitForText("#ceremony-title", "Epoch 2");
    await page.setViewportSize({ width: 390, height: 700 });
    await page.emulateMedia({ colorScheme: "dark" });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
    await saveScreenshot("phone");
    assert.deepEqual(browserErrors, []);
  });

  await t.test("reports an unknown epoch and a stopped node", async () => {
    await page.goto(`http://${network.nodes[0].api}/#9`);
    await waitForText("#ceremony-error", "epoch 9");
    await network.nodes[0].stop();
    await waitForText("#verdict.attention", "No reply");
    await saveScreenshot("stopped");
  });
});
