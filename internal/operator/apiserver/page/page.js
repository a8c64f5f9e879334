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

const problemNames = {
  disqualified: "disqualified", missing: "did not finish", absent: "absent", announcement_missing: "without the announcement",
  announcement_mismatch: "with another announcement", encryption_key_mismatch: "with a wrong encryption key",
  not_voting: "not voting",
  cpu_insufficient: "with too little CPU", unreachable: "unreachable", awaited: "connected, and waited for",
};

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

const createKeyedElement = (key, ...parameters) => Object.assign(createElement(...parameters), { key });

// Updates nodes in place, which preserves text selections and focus. Nodes correspond by their key, else by their index.
function patchChildren(parent, updated) {
  const mapChildren = (node) => new Map([...node.childNodes].map((child, index) => [child.key ?? `${index} ${child.nodeName}`, child]));
  const existing = mapChildren(parent);
  const expected = mapChildren(updated);
  for (const [key, child] of existing) {
    if (!expected.has(key)) child.remove();
  }
  let next = parent.firstChild;
  for (const [key, child] of expected) {
    const node = existing.get(key) ?? child;
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
    if (!node.isEqualNode(child)) patchNode(node, child);
  }
}

function patchNode(node, updated) {
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = updated.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!updated.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of updated.attributes) {
    // The content security policy forbids setting the style attribute.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  patchChildren(node, updated);
}

const setChildren = (id, ...children) => patchChildren(getElement(id), createElement("div", "", ...children));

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
// A message counts members by the code of their problem, as in "2 announcement_missing".
const spellOutProblems = (text) => text.replace(/(?<=\d )[a-z_]+/g, (code) => Object.hasOwn(problemNames, code) ? problemNames[code] : code);
const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

const getWeight = (member) => member.weight ?? 1;
const getTotalWeight = (epoch) => epoch.total_weight ?? epoch.member_count;
const isWeighted = (epoch) => getTotalWeight(epoch) > epoch.member_count;
const getWeightUnit = (epoch) => isWeighted(epoch) ? "shares" : "members";
const computeQuorum = (epoch) => getTotalWeight(epoch) - Math.floor((getTotalWeight(epoch) - 1) / 3);
const sumWeights = (epoch, field) => epoch.members.reduce((sum, member) => sum + (member[field] ? getWeight(member) : 0), 0);
const isRunning = (epoch) => epoch.state === "running" && !epoch.cancelled;
const lacksKey = (epoch) => ["failed", "timed_out"].includes(epoch.state);
const isTakingPart = (epoch) => isRunning(epoch) && epoch.share_index > 0 && epoch.phase !== "standby";
const sumHealthyWeights = (epoch) => getTotalWeight(epoch) - sumWeights(epoch, "problem");
const lacksQuorum = (epoch) => isTakingPart(epoch) && sumHealthyWeights(epoch) < computeQuorum(epoch);
const hasMesh = (epoch, status) => [status.active_epoch, ...status.announced_epochs].includes(epoch.epoch);
const findStall = (status) => [...status.conditions, ...status.pending_conditions ?? []].find(({ code }) => code === "beacon_stalled");

function renderFacts(id, facts) {
  const entries = Object.entries(facts).filter(([, value]) => value !== undefined);
  setChildren(id, ...entries.map(([name, value]) =>
    createKeyedElement(name, "div", "", createElement("dt", "", name), createElement("dd", "", value))));
}

function renderVerdict(className, label, text) {
  getElement("verdict").className = className;
  setChildren("verdict-label", `${label}:`);
  setChildren("verdict-text", text);
  document.title = `${label} · Tuvara`;
}

function createCondition(condition) {
  // An action quotes its commands in backticks.
  const action = condition.action.split("`").map((part, index) => index % 2 ? createElement("code", "", part) : part);
  return createKeyedElement(condition.code, "li", `condition ${condition.severity}`,
    createElement("h2", "", capitalizeText(spellOutProblems(condition.message))),
    createElement("p", "", ...action),
    createElement("p", "secondary", `${capitalizeText(condition.severity)} since ${formatTime(condition.since)}`));
}

function describeRound(round, now) {
  if (!round) return "none";
  return round.time ? `${round.round}, ${formatDuration(measureAge(round.time, now))} old` : round.round;
}

function describeRole(status) {
  if (status.standby) return "in standby";
  return status.second_process_ip && `active, beside a second process at ${status.second_process_ip}`;
}

function renderStatus(status) {
  const { conditions } = status;
  const summary = spellOutNames(spellOutProblems(status.summary));
  if (conditions.length > 0) renderVerdict("attention", "Attention", `${conditions.length} ${conditions.length === 1 ? "problem" : "problems"}`);
  else if (!status.on_time) renderVerdict("attention", "Attention", summary);
  else if (status.pending_conditions) renderVerdict("pending", "Pending", summary);
  else renderVerdict("ok", "OK", summary);
  setChildren("conditions", ...conditions.map(createCondition));
  const identity = [status.chain_id, `validator ${status.id}`, describeRole(status), status.addresses.join(", "), status.version];
  setChildren("identity", identity.filter(Boolean).join(" · "));
  renderFacts("node-facts", {
    "Active epoch": status.active_epoch ?? "none",
    "Latest round": describeRound(status.latest_round, status.time),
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
    createElement("span", "secondary", name), createElement("div", "track", fill, marker), createElement("span", "", text));
}

function createTimeBar(epoch, now) {
  const measureFromStart = (time) => Date.parse(time) - Date.parse(epoch.ceremony_start);
  const timeout = measureFromStart(epoch.ceremony_deadline);
  const elapsed = Math.max(0, measureFromStart(now));
  return createProgressBar("Time used", elapsed, timeout, lacksQuorum(epoch) ? 0 : measureFromStart(epoch.projected_finish),
    `${formatDuration(elapsed)} of ${formatDuration(timeout)}`);
}

function createMessageBars(epoch) {
  const total = getTotalWeight(epoch);
  const createQuorumBar = (name, field, quorum = computeQuorum(epoch)) => {
    const count = sumWeights(epoch, field);
    return createProgressBar(name, count, total, quorum, `${count} of ${total}, quorum ${quorum}`);
  };
  return [
    createQuorumBar("Dealings", "dealt", epoch.dealers === "threshold" ? epoch.threshold : undefined),
    createProgressBar("Verified here", epoch.verified_count, epoch.dealing_count, 0, `${epoch.verified_count} of ${epoch.dealing_count}`),
    createQuorumBar("Reports", "reported"),
    createQuorumBar("Confirmations", "confirmed"),
  ];
}

// Returns each member's last message and problems. A non-member knows only what the certificate lists.
function classifyMembers(epoch, status) {
  const knowsConnections = epoch.share_index > 0 && !status.standby && hasMesh(epoch, status);
  let nextShareIndex = 1;
  return epoch.members.map((member) => {
    const shareIndex = nextShareIndex;
    nextShareIndex += getWeight(member);
    const message = ["confirmed", "reported", "dealt"].find((field) => member[field]);
    const holds = {
      disqualified: epoch.disqualified?.includes(member.id),
      missing: epoch.missing?.includes(member.id),
      absent: !message && epoch.absent?.includes(member.id),
      unreachable: knowsConnections && !member.connected,
      awaited: isRunning(epoch) && !member.problem && epoch.waiting_for.includes(member.id),
    };
    const problems = Object.keys(problemNames).filter((problem) => holds[problem] || problem === member.problem);
    const weight = isWeighted(epoch) && getWeight(member);
    return { id: member.id, shareIndex, weight, isOwn: shareIndex === epoch.share_index, message, problems };
  });
}

const describeMember = ({ isOwn, weight, message, problems }) =>
  [isOwn && "this node", weight && `weight ${weight}`, message, ...problems.map((problem) => problemNames[problem])].filter(Boolean).join(", ");

function createMemberCell(member) {
  const classes = ["member", member.isOwn && "own", member.message, ...member.problems].filter(Boolean);
  return Object.assign(createElement("li", classes.join(" "), member.shareIndex), { title: `${member.id}\n${describeMember(member)}` });
}

const createMemberItem = ({ id, shareIndex }, ...details) =>
  Object.assign(createKeyedElement(id, "li", "", createElement("code", "", id), ...details), { value: shareIndex });

const createMemberList = (name, members) => members.length === 0 ? [] : createKeyedElement(name, "div", name,
  createElement("h3", "", `${capitalizeText(problemNames[name])}: ${members.length}`),
  createElement("ol", "ids", ...members.map((member) => createMemberItem(member))));

// Lists each member that has a problem once, under its first one.
const createProblemLists = (members) =>
  Object.keys(problemNames).flatMap((name) => createMemberList(name, members.filter(({ problems }) => problems[0] === name)));

function renderStall(epoch, status) {
  const unreachable = epoch ? classifyMembers(epoch, status).filter(({ problems }) => problems.includes("unreachable")) : [];
  getElement("signers").hidden = unreachable.length === 0;
  setChildren("signers", ...[createElement("h2", "", `Signers of the stalled epoch ${epoch?.epoch}`), createMemberList("unreachable", unreachable)].flat());
}

function createBadges(epoch) {
  const state = createElement("span", `badge ${epoch.state}`, stateNames[epoch.state]);
  if (!epoch.cancelled) return [state];
  return [...(epoch.state === "running" ? [] : [state, " "]), createElement("span", "badge cancelled", "cancelled")];
}

function describeProgress(epoch, now) {
  const timeUntilStart = measureAge(now, epoch.ceremony_start);
  if (isRunning(epoch) && timeUntilStart > 0) return `The ceremony starts in ${formatDuration(timeUntilStart)}`;
  return capitalizeText([phaseNames[epoch.phase], spellOutNames(epoch.reason)].filter(Boolean).join(": "));
}

function describeNextStep(epoch, status) {
  if (lacksQuorum(epoch)) {
    const quorum = computeQuorum(epoch);
    const connectedWeight = sumWeights(epoch, "connected");
    if (connectedWeight < quorum) return `It cannot finish until ${quorum} ${getWeightUnit(epoch)} are connected; now there are ${connectedWeight}.`;
    return `It is at risk until ${quorum} ${getWeightUnit(epoch)} are without a problem; now there are ${sumHealthyWeights(epoch)}.`;
  }
  if (!lacksKey(epoch) || !hasMesh(epoch, status)) return "";
  const meanwhile = status.active_epoch === null ? "There is no beacon" : `Epoch ${status.active_epoch} stays active`;
  return `Next, the chain cancels this epoch and announces another, or the schedule's next epoch follows. ${meanwhile} until that one starts with a key.`;
}

function renderCeremony(epoch, status) {
  const isMember = epoch.share_index > 0;
  const members = classifyMembers(epoch, status);
  setChildren("ceremony-title", `Epoch ${epoch.epoch}`);
  setChildren("ceremony-state", ...createBadges(epoch));
  setChildren("ceremony-reason", describeProgress(epoch, status.time));
  setChildren("ceremony-next", describeNextStep(epoch, status));
  setChildren("progress", ...(isRunning(epoch) ? [createTimeBar(epoch, status.time)] : []), ...(isMember ? createMessageBars(epoch) : []));
  getElement("member-view").hidden = !isMember;
  setChildren("members", ...members.map(createMemberCell));
  setChildren("member-lists", ...createProblemLists(members));
  setChildren("committee-title", `All members of epoch ${epoch.epoch}`);
  setChildren("committee-members", ...members.map((member) => createMemberItem(member, createElement("p", "secondary", describeMember(member)))));
  renderFacts("ceremony-facts", {
    "Committee": `${epoch.member_count} members${isWeighted(epoch) ? ` with ${epoch.total_weight} shares` : ""}, threshold ${epoch.threshold}`,
    "Start": formatTime(epoch.ceremony_start),
    "Projected finish": isRunning(epoch) && !lacksQuorum(epoch) && epoch.projected_finish ? formatTime(epoch.projected_finish) : undefined,
    "Deadline": formatTime(epoch.ceremony_deadline),
    "Ceremony ID": epoch.ceremony_id,
    "Group key": epoch.group_key,
    "Released round": epoch.released_round,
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
    epoch.chain_paced ? "at its first released round" : formatTime(epoch.epoch_start),
    epoch.group_key ? `${epoch.group_key.slice(0, 24)}…` : "",
  ];
  return createKeyedElement(epoch.epoch, "tr", "", ...cells.map((cell) => createElement("td", "", cell)));
}

let lastReplyTime;

async function refreshPage() {
  const selection = location.hash;
  const [status, recent] = await Promise.all([fetchJSON("v1/status"), fetchJSON(`v1/epochs?limit=${recentEpochCount}`)]);
  const pinnedNumber = selection.match(/^#(\d+)$/)?.[1];
  const epochNumber = pinnedNumber ?? status.next_epoch ?? status.active_epoch;
  const fetchEpoch = (number) => number === null ? null : fetchJSON(`v1/epochs/${number}`);
  const [selected, stalled] = await Promise.allSettled([epochNumber, findStall(status)?.epoch ?? null].map(fetchEpoch));
  if (selection !== location.hash) return;
  lastReplyTime = status.time;
  renderStatus(status);
  renderStall(stalled.value, status);
  getElement("pinned").hidden = !pinnedNumber;
  setChildren("pinned-text", `The page stays on epoch ${pinnedNumber}.`);
  getElement("ceremony").hidden = !selected.value;
  getElement("committee").hidden = !selected.value;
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
  const consequence = lastReplyTime ? `, so the values below are those of ${formatTime(lastReplyTime)}` : "";
  renderVerdict("attention", "No reply", `the node does not answer${consequence}. Check that it is running.`);
  getElement("content").className = "stale";
}

async function pollNode() {
  if (!document.hidden) await refreshPage().catch(renderFailure);
  setTimeout(pollNode, pollIntervalMs);
}

addEventListener("hashchange", () => refreshPage().catch(renderFailure));
pollNode();
