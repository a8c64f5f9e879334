// Polls the node's API and renders it. Every value from the API is inserted as text, never as markup.

const pollIntervalMs = 1000;
const requestTimeoutMs = 5000;
const recentEpochCount = 12;

const stateNames = { running: "running", succeeded: "succeeded", certified: "has a key", failed: "failed", timed_out: "timed out" };
const phaseNames = {
  waiting: "Not started yet", catching_up: "Catching up after a start", dealing: "Exchanging dealings",
  dealing_agreement: "Agreeing on the dealings", verifying: "Verifying the dealings", reporting: "Exchanging reports",
  complaint_agreement: "Agreeing on the reports", recovering: "Recovering this node's share", confirming: "Confirming the key",
  standby: "In standby",
};

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Leaves unchanged content in place, which preserves text selections, focus and tooltips.
function setChildren(id, ...children) {
  const element = getElement(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

// Epoch numbers and heights are 64-bit integers, which a JavaScript number would round.
function preserveLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? context?.source ?? value : value;
}

async function fetchJSON(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw Object.assign(new Error(`${path} has status ${response.status}`), { status: response.status });
  return JSON.parse(await response.text(), preserveLargeInteger);
}

function formatDuration(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  if (seconds >= 3600) return `${Math.floor(seconds / 3600)}h${Math.floor(seconds / 60) % 60}m`;
  return seconds < 60 ? `${seconds}s` : `${Math.floor(seconds / 60)}m${seconds % 60}s`;
}

const formatTime = (text) => `${new Date(text).toISOString().slice(0, 19).replace("T", " ")} UTC`;

const measureAge = (time, now) => Math.max(0, Date.parse(now) - Date.parse(time));
const spellOutNames = (text) => text.replaceAll("_", " ");
const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

const computeQuorum = (epoch) => epoch.member_count - Math.floor((epoch.member_count - 1) / 3);
const countMembers = (epoch, field) => epoch.members.filter((member) => member[field]).length;
const isRunning = (epoch) => epoch.state === "running" && !epoch.cancelled;
const lacksKey = (epoch) => ["failed", "timed_out"].includes(epoch.state);
const lacksQuorum = (epoch) => isRunning(epoch) && epoch.share_index > 0 && countMembers(epoch, "connected") < computeQuorum(epoch);
const findLastMessage = (member) => ["confirmed", "aborted", "reported", "dealt"].find((field) => member[field]);
const isAbsent = (epoch, member) => !findLastMessage(member) && (lacksKey(epoch) || epoch.absent.includes(member.id));

function renderFacts(id, facts) {
  const entries = Object.entries(facts).filter(([, value]) => value !== undefined);
  setChildren(id, ...entries.map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
}

function renderVerdict(isOK, label, text) {
  getElement("verdict").className = isOK ? "ok" : "attention";
  setChildren("verdict-label", `${label}:`);
  setChildren("verdict-text", text);
  document.title = `${label} · Tuvara`;
}

function createCondition(condition) {
  // An action quotes its commands in backticks.
  const action = condition.action.split("`").map((part, index) => index % 2 ? createElement("code", "", part) : part);
  return createElement("li", `condition ${condition.severity}`,
    createElement("h2", "", capitalizeText(condition.message)),
    createElement("p", "", ...action),
    createElement("p", "muted", `${capitalizeText(condition.severity)} since ${formatTime(condition.since)}`));
}

function renderStatus(status) {
  const { conditions, latest_round: round } = status;
  const problemCount = `${conditions.length} ${conditions.length === 1 ? "problem" : "problems"}`;
  renderVerdict(status.on_time, status.on_time ? "OK" : "Attention", conditions.length > 0 ? problemCount : spellOutNames(status.summary));
  setChildren("conditions", ...conditions.map(createCondition));
  setChildren("identity", `${status.chain_id} · validator ${status.id} · ${status.addresses.join(", ")} · ${status.version}`);
  renderFacts("node-facts", {
    "Active epoch": status.active_epoch ?? "none",
    "Latest round": round ? `${round.round}, ${formatDuration(measureAge(round.time, status.time))} old` : "none",
    "Mesh peers": `${status.mesh_peer_count} of ${status.expected_mesh_peer_count}`,
    "Gossip links": status.gossip_peer_count,
    "Address records": `${status.record_count} of ${status.validator_count}`,
    "Registry height": status.registry_height,
    "Clock skew": `${Math.round(status.clock_skew_s * 1000)} ms`,
  });
}

function createProgressBar(name, value, total, markerValue, text) {
  const formatPercent = (part) => `${100 * Math.min(1, Math.max(0, part / total || 0))}%`;
  const fill = createElement("div", "fill");
  fill.style.width = formatPercent(value);
  const marker = createElement("div", "marker");
  marker.style.left = formatPercent(markerValue);
  marker.hidden = !markerValue;
  return createElement("div", "progress",
    createElement("span", "muted", name), createElement("div", "track", fill, marker), createElement("span", "", text));
}

function createTimeBar(epoch, now) {
  const measureFromStart = (time) => Date.parse(time) - Date.parse(epoch.ceremony_start);
  const timeout = measureFromStart(epoch.ceremony_deadline);
  const elapsed = Math.max(0, measureFromStart(now));
  return createProgressBar("Time used", elapsed, timeout, lacksQuorum(epoch) ? 0 : measureFromStart(epoch.projected_finish),
    `${formatDuration(elapsed)} of ${formatDuration(timeout)}`);
}

function createMessageBars(epoch) {
  const quorum = computeQuorum(epoch);
  const createQuorumBar = (name, field) => {
    const count = countMembers(epoch, field);
    return createProgressBar(name, count, epoch.member_count, quorum, `${count} of ${epoch.member_count}, quorum ${quorum}`);
  };
  return [
    createQuorumBar("Dealings", "dealt"),
    createProgressBar("Verified here", epoch.verified_count, epoch.dealing_count, 0, `${epoch.verified_count} of ${epoch.dealing_count}`),
    createQuorumBar("Reports", "reported"),
    createQuorumBar("Confirmations", "confirmed"),
  ];
}

function classifyMember(epoch, member, shareIndex, hasMesh) {
  const isOwn = shareIndex === epoch.share_index;
  const labels = [
    epoch.disqualified.includes(member.id) ? "disqualified" : findLastMessage(member),
    isAbsent(epoch, member) && "absent",
    hasMesh && !member.connected && !isOwn && "disconnected",
    isRunning(epoch) && epoch.waiting_for.includes(member.id) && "awaited",
    isOwn && "own",
  ].filter(Boolean);
  return { id: member.id, shareIndex, labels };
}

function createMemberCell({ id, shareIndex, labels }) {
  return Object.assign(createElement("li", ["member", ...labels].join(" "), shareIndex), { title: `${id}\n${labels.join(", ")}` });
}

// Lists each missing member once, under the first heading that applies.
function createMemberLists(members) {
  const headings = { disqualified: "Disqualified", absent: "Absent", disconnected: "Not connected", awaited: "Connected, and waited for" };
  const findHeadingLabel = (member) => Object.keys(headings).find((label) => member.labels.includes(label));
  return Object.entries(headings).flatMap(([label, heading]) => {
    const items = members.filter((member) => findHeadingLabel(member) === label).map((member) =>
      Object.assign(createElement("li", "", createElement("code", "", member.id)), { value: member.shareIndex }));
    return items.length === 0 ? [] : [createElement("h3", "", `${heading}: ${items.length}`), createElement("ol", label, ...items)];
  });
}

function createBadges(epoch) {
  const state = createElement("span", `badge ${epoch.state}`, stateNames[epoch.state]);
  if (!epoch.cancelled) return [state];
  return [...(epoch.state === "running" ? [] : [state, " "]), createElement("span", "badge cancelled", "cancelled")];
}

function describeProgress(epoch, now) {
  if (epoch.cancelled) return "The chain has cancelled this epoch";
  const timeUntilStart = measureAge(now, epoch.ceremony_start);
  if (isRunning(epoch) && timeUntilStart > 0) return `The ceremony starts in ${formatDuration(timeUntilStart)}`;
  if (lacksKey(epoch) && epoch.share_index > 0) {
    const presentCount = epoch.members.filter(findLastMessage).length;
    return `The deadline passed without a key. ${presentCount} of ${epoch.member_count} members took part, and ${computeQuorum(epoch)} must confirm`;
  }
  return capitalizeText([phaseNames[epoch.phase], spellOutNames(epoch.reason)].filter(Boolean).join(": "));
}

function describeNextStep(epoch, status, hasMesh) {
  if (lacksQuorum(epoch)) {
    return `It cannot finish until ${computeQuorum(epoch)} members are connected; now there are ${countMembers(epoch, "connected")}.`;
  }
  if (!lacksKey(epoch) && !epoch.cancelled) return "";
  const beacon = status.active_epoch === null ? "There is no beacon" : `The beacon of epoch ${status.active_epoch} continues`;
  if (!hasMesh) return `${beacon} until another epoch starts with a key.`;
  return `Next, the chain cancels this epoch and announces another, or the schedule's next epoch follows. ${beacon} until that one starts with a key.`;
}

function renderCeremony(epoch, status) {
  const isMember = epoch.share_index > 0;
  const hasMesh = [status.active_epoch, ...status.announced_epochs].includes(epoch.epoch);
  const members = epoch.members.map((member, index) => classifyMember(epoch, member, index + 1, hasMesh));
  setChildren("ceremony-title", `Epoch ${epoch.epoch}`);
  setChildren("ceremony-state", ...createBadges(epoch));
  setChildren("ceremony-reason", describeProgress(epoch, status.time));
  setChildren("ceremony-next", describeNextStep(epoch, status, hasMesh));
  setChildren("progress", ...(isRunning(epoch) ? [createTimeBar(epoch, status.time)] : []), ...(isMember ? createMessageBars(epoch) : []));
  getElement("member-view").hidden = !isMember;
  setChildren("members", ...members.map(createMemberCell));
  setChildren("member-lists", ...createMemberLists(members));
  renderFacts("ceremony-facts", {
    "Committee": `${epoch.member_count} members, threshold ${epoch.threshold}`,
    "Start": formatTime(epoch.ceremony_start),
    "Projected finish": isRunning(epoch) && !lacksQuorum(epoch) && epoch.projected_finish ? formatTime(epoch.projected_finish) : undefined,
    "Deadline": formatTime(epoch.ceremony_deadline),
    "Ceremony ID": epoch.ceremony_id,
    "Group key": epoch.group_key,
  });
}

function createEpochRow(epoch, activeEpoch) {
  const link = createElement("a", "", epoch.epoch === activeEpoch ? `${epoch.epoch} (active)` : epoch.epoch);
  link.href = `#${epoch.epoch}`;
  const cells = [
    link,
    createElement("span", "", ...createBadges(epoch)),
    epoch.member_count,
    epoch.share_index > 0 ? `member ${epoch.share_index}` : "not a member",
    formatTime(epoch.epoch_start),
    epoch.group_key ? `${epoch.group_key.slice(0, 24)}…` : "",
  ];
  return createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
}

async function refreshPage() {
  const selection = location.hash;
  const [status, recent] = await Promise.all([fetchJSON("v1/status"), fetchJSON(`v1/epochs?limit=${recentEpochCount}`)]);
  const pinnedNumber = selection.match(/^#(\d+)$/)?.[1];
  const epochNumber = pinnedNumber ?? status.next_epoch ?? status.active_epoch;
  const [selected] = epochNumber === null ? [{}] : await Promise.allSettled([fetchJSON(`v1/epochs/${epochNumber}`)]);
  if (selection !== location.hash) return;
  renderStatus(status);
  getElement("pinned").hidden = !pinnedNumber;
  setChildren("pinned-text", `The page stays on epoch ${pinnedNumber}.`);
  getElement("ceremony").hidden = !selected.value;
  if (selected.value) renderCeremony(selected.value, status);
  getElement("ceremony-error").hidden = !selected.reason;
  setChildren("ceremony-error", [400, 404].includes(selected.reason?.status)
    ? `This node has no announcement of epoch ${epochNumber}.` : `The node did not send epoch ${epochNumber}. The page keeps trying.`);
  getElement("history").hidden = recent.epochs.length === 0;
  setChildren("epochs", ...recent.epochs.map((epoch) => createEpochRow(epoch, status.active_epoch)));
  getElement("content").hidden = false;
  getElement("content").className = "";
}

function renderFailure() {
  renderVerdict(false, "No reply", "the node does not answer, so the values below are out of date. Check that it is running.");
  getElement("content").className = "stale";
}

async function pollNode() {
  if (!document.hidden) await refreshPage().catch(renderFailure);
  setTimeout(pollNode, pollIntervalMs);
}

addEventListener("hashchange", () => refreshPage().catch(renderFailure));
pollNode();
