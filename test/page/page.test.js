// Follows a network through a failed, a stalled and a successful ceremony in Chromium.
// MEMBER_COUNT sets the committee size. SCREENSHOT_DIRECTORY, if set, receives a picture of each state.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import test from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";
import { Network } from "./network.js";

const memberCount = Number(process.env.MEMBER_COUNT ?? 7);
const quorum = memberCount - Math.floor((memberCount - 1) / 3);
const chainID = "<b>test</b>&amp;";
const largestEpoch = "18446744073709551615";

test("the status page follows a running node", async (t) => {
  const network = new Network(chainID, memberCount);
  t.after(() => network.close());
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim() });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1200, height: 700 } });
  page.setDefaultTimeout(120_000);
  const browserErrors = [];
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => message.type() === "error" && browserErrors.push(message.text()));

  const waitForText = (selector, text) => page.locator(selector, { hasText: text }).waitFor();
  const countMembers = (selector) => page.locator(`#members ${selector}`).count();
  const checkLayout = async (name) => {
    for (const [width, colorScheme] of [[390, "dark"], [1200, "light"]]) {
      await page.setViewportSize({ width, height: 700 });
      await page.emulateMedia({ colorScheme });
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
      assert.ok(await page.locator("#history").evaluate((history) => history.scrollWidth <= history.clientWidth), "the list of epochs is cut off");
      for (const link of await page.locator("#epochs a").all()) {
        const box = await link.boundingBox();
        assert.ok(box.width >= 44 && box.height >= 44, `a link has ${box.width} by ${box.height} pixels`);
      }
      if (!process.env.SCREENSHOT_DIRECTORY) continue;
      await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}-${width}.png`), fullPage: true, caret: "initial" });
    }
  };
  const startNodesUpTo = async (nodeCount) => {
    while (network.nodes.length < nodeCount) await network.startNextNode();
  };

  await t.test("shows a node without peers, and the chain ID as text", async () => {
    await page.goto(`http://${(await network.startNextNode()).api}/`);
    await waitForText("#verdict.pending", "no gossip peer");
    await waitForText("#identity", chainID);
    await checkLayout("alone");
  });

  await t.test("projects no finish without a quorum", async () => {
    await network.announceEpoch(network.createAnnouncement(0, 3_600_000));
    await waitForText("#ceremony-next", "cannot finish");
    assert.equal(await page.locator("#verdict.ok").count(), 0);
    assert.doesNotMatch(await page.locator("#ceremony-facts").innerText(), /Projected/);
    await checkLayout("no-quorum");
    await network.cancelEpoch(0);
  });

  await t.test("shows a failed epoch with its missing members and the next step", async () => {
    const abortCount = Math.floor(memberCount / 2) + 1;
    await startNodesUpTo(abortCount);
    await setTimeout(1000); // Only a process that ran before ceremony_start, also on its peers' clocks, may abort.
    await network.announceEpoch(network.createAnnouncement(1, 5000));
    await waitForText("#conditions .critical", "Epoch 1 failed");
    await waitForText("#ceremony-state", "failed");
    await waitForText("#ceremony-next", "announces another");
    assert.deepEqual(await page.locator("#member-lists .missing li").allInnerTexts(), network.validators.slice(abortCount).map(({ id }) => id));
    assert.equal(await countMembers(".dealt"), abortCount);
    assert.equal(await page.locator("#progress .marker:visible").count(), 3);
    await checkLayout("failed");
    await network.cancelEpoch(1);
    await page.locator("#verdict.ok").waitFor();
    await waitForText("#epochs", "failed cancelled");
    await page.getByRole("link", { name: "1", exact: true }).click();
    await waitForText("#ceremony-reason", `cancelled this epoch; this node held the dealings of ${abortCount} of ${memberCount} members`);
    await page.getByRole("link", { name: "Follow the current epoch" }).click();
  });

  await startNodesUpTo(memberCount - 1);
  const announcement = network.createAnnouncement(2, 15_000 + 600 * memberCount);
  await t.test("lists the members' problems in a running ceremony", async () => {
    await network.announceEpoch(announcement, network.nodes.slice(0, quorum - 1));
    await page.locator("#members .dealt").nth(quorum - 2).waitFor();
    await waitForText("#member-lists .unreachable", network.validators.at(-1).id);
    await waitForText("#member-lists .announcement_missing", network.validators.at(-2).id);
    await waitForText("#ceremony-next", "at risk");
    await waitForText("body", /problem: \d+ without the announcement/);
    assert.doesNotMatch(await page.locator("body").innerText(), /announcement_missing/);
    await checkLayout("running");
  });

  await t.test("shows the group key and the latest round without a reload, and keeps a selection", async () => {
    const { id } = network.validators[1];
    assert.ok(await page.evaluate((text) => window.find(text), id), "a search does not find a healthy member");
    await network.startNextNode();
    await network.announceEpoch(announcement);
    await waitForText("#ceremony-state", "succeeded");
    const certificate = await (await fetch(`http://${network.nodes[0].api}/v1/epochs/2/certificate`)).json();
    await waitForText("#ceremony-facts", certificate.group_key);
    assert.ok(await countMembers(".confirmed") >= certificate.signatures.length);
    await waitForText("#node-facts", /Latest round\d+, \d+s old/);
    assert.equal(await page.evaluate(() => getSelection().toString()), id);
    await checkLayout("succeeded");
  });

  await t.test("stays short on a phone with 1,000 weighted members, and shows the deadline before them", async () => {
    const members = Array.from({ length: 1000 }, (_, index) => (
      { id: index.toString(16).padStart(64, "0"), weight: 1 + index % 3, connected: index % 3 > 0, dealt: index % 2 > 0 }));
    await page.route("**/v1/epochs/2", async (route) => {
      const epoch = await (await route.fetch()).json();
      await route.fulfill({ json: { ...epoch, members, member_count: members.length, total_weight: 1999 } });
    });
    await waitForText("#ceremony-facts", "1000 members with 1999 shares");
    await waitForText("#committee-members li:last-child", "weight 1");
    await page.setViewportSize({ width: 390, height: 700 });
    const findTop = async (selector) => (await page.locator(selector).boundingBox()).y;
    assert.ok(await findTop("#ceremony-facts") < await findTop("#members"), "the deadline follows the members");
    const height = await page.evaluate(() => document.documentElement.scrollHeight);
    assert.ok(height < 4000, `the page has ${height} pixels`);
    await checkLayout("large");
    await page.unrouteAll({ behavior: "wait" });
    await waitForText("#ceremony-facts", `${memberCount} members, `);
  });

  await t.test("opens any epoch from the list, and says that it stays there", async () => {
    await network.announceEpoch(network.createAnnouncement(largestEpoch, 600_000), network.nodes.slice(0, 1));
    await waitForText("#ceremony-title", `Epoch ${largestEpoch}`);
    await page.getByRole("link", { name: "2 (active)", exact: true }).click();
    await waitForText("#ceremony-title", "Epoch 2");
    await waitForText("#pinned", "stays on epoch 2");
    await checkLayout("pinned");
    await page.getByRole("link", { name: "Follow the current epoch" }).click();
    await waitForText("#ceremony-title", `Epoch ${largestEpoch}`);
    assert.deepEqual(browserErrors, []);
  });

  await t.test("shows a chain-paced round without an age", async () => {
    await network.announceEpoch(network.createAnnouncement(3, 300_000, "chain"));
    await network.releaseRound(3, 2);
    await waitForText("#node-facts", "Active epoch3Latest round2Mesh");
  });

  await t.test("lists the missing signers of a stalled beacon beside a later epoch", async () => {
    await Promise.all(network.nodes.slice(2).map((node) => node.stop()));
    await network.releaseRound(3, 3, network.nodes.slice(0, 2));
    await waitForText("#conditions .critical", "The beacon of epoch 3");
    assert.deepEqual(await page.locator("#signers li").allInnerTexts(), network.validators.slice(2).map(({ id }) => id));
    await checkLayout("stalled");
  });

  await t.test("shows the role and a second process beside a condition", async () => {
    await page.route("**/v1/status", async (route) => {
      const status = await (await route.fetch()).json();
      await route.fulfill({ json: { ...status, second_process_ip: "192.0.2.9" } });
    });
    await waitForText("body", "active, beside a second process at 192.0.2.9");
    await waitForText("#conditions .critical", "The beacon of epoch 3");
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("reports an unknown epoch and a stopped node", async () => {
    await page.goto(`http://${network.nodes[0].api}/#9`);
    await waitForText("#ceremony-error", "epoch 9");
    await network.nodes[0].stop();
    await waitForText("#verdict.attention", /No reply.*those of \d{4}-.* UTC/);
    await page.setViewportSize({ width: 390, height: 300 });
    await page.evaluate(() => scrollTo(0, document.documentElement.scrollHeight));
    assert.equal((await page.locator("#verdict").boundingBox()).y, 0, "the notice scrolls away");
    await checkLayout("stopped");
  });
});
