// Polls the node's API and renders it. Every value from the API is inserted as text, never as markup.

const pollIntervalMs = 1000;
const requestTimeoutMs = 5000;
const recentEpochCount = 12;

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
  const reply = JSON.parse(await response.text(), preserveLargeInteger);
  if (!response.ok) throw new Error(reply.error);
  return reply;
}

function formatDuration(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  return seconds < 60 ? `${seconds}s` : `${Math.floor(seconds / 60)}m${seconds % 60}s`;
}

const formatTime = (text) => `${new Date(text).toISOString().slice(0, 19).replace("T", " ")} UTC`;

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

function renderStatus(status) {
  renderVerdict(status.on_time, status.on_time ? "OK" : "Attention", status.summary);
  setChildren("identity", `${status.chain_id} · validator ${status.id.slice(0, 8)} · ${status.addresses.join(", ")} · ${status.version}`);
  renderFacts("node-facts", {
    "Active epoch": status.active_epoch ?? "none",
    "Mesh peers": `${status.mesh_peer_count} of ${status.expected_mesh_peer_count}`,
    "Gossip connections": status.gossip_peer_count,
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
  return createProgressBar("Time used", elapsed, timeout, measureFromStart(epoch.projected_finish),
    `${formatDuration(elapsed)} of ${formatDuration(timeout)}`);
}

function createMessageBars(epoch) {
  const quorum = epoch.member_count - Math.floor((epoch.member_count - 1) / 3);
  const createQuorumBar = (name, field) => {
    const count = epoch.members.filter((member) => member[field]).length;
    return createProgressBar(name, count, epoch.member_count, quorum, `${count} of ${epoch.member_count}, quorum ${quorum}`);
  };
  return [
    createQuorumBar("Dealings", "dealt"),
    createProgressBar("Verified here", epoch.verified_count, epoch.dealing_count, 0, `${epoch.verified_count} of ${epoch.dealing_count}`),
    createQuorumBar("Reports", "reported"),
    createQuorumBar("Confirmations", "confirmed"),
  ];
}

function createMemberCell(epoch, member, shareIndex) {
  const isOwn = shareIndex === epoch.share_index;
  const labels = [
    epoch.disqualified.includes(member.id) ? "disqualified" : ["confirmed", "aborted", "reported", "dealt"].find((field) => member[field]),
    !member.connected && !isOwn && "disconnected",
    epoch.waiting_for.includes(member.id) && "awaited",
    isOwn && "own",
  ].filter(Boolean);
  const cell = createElement("li", ["member", ...labels].join(" "), shareIndex);
  cell.title = `${member.id}\n${labels.join(", ")}`;
  return cell;
}

function renderCeremony(epoch, now) {
  const isRunning = epoch.state === "running";
  const hasMessages = epoch.share_index > 0 && !epoch.pruned;
  setChildren("ceremony-title", `Epoch ${epoch.epoch}`);
  setChildren("ceremony-state", epoch.state);
  getElement("ceremony-state").className = `badge ${epoch.state}`;
  setChildren("ceremony-reason", [`Phase ${epoch.phase}`, epoch.reason].filter(Boolean).join(": "));
  setChildren("progress", ...(isRunning ? [createTimeBar(epoch, now)] : []), ...(hasMessages ? createMessageBars(epoch) : []));
  getElement("member-view").hidden = !hasMessages;
  setChildren("members", ...epoch.members.map((member, index) => createMemberCell(epoch, member, index + 1)));
  renderFacts("ceremony-facts", {
    "Committee": `${epoch.member_count} members, threshold ${epoch.threshold}`,
    "Start": formatTime(epoch.ceremony_start),
    "Projected finish": isRunning && epoch.projected_finish ? formatTime(epoch.projected_finish) : undefined,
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
    createElement("span", `badge ${epoch.state}`, epoch.state),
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
  const epochNumber = selection.match(/^#(\d+)$/)?.[1] ?? status.next_epoch ?? status.active_epoch;
  const [selected] = epochNumber === null ? [{}] : await Promise.allSettled([fetchJSON(`v1/epochs/${epochNumber}`)]);
  if (selection !== location.hash) return;
  renderStatus(status);
  getElement("ceremony").hidden = !selected.value;
  if (selected.value) renderCeremony(selected.value, status.time);
  getElement("ceremony-error").hidden = !selected.reason;
  setChildren("ceremony-error", selected.reason?.message ?? "");
  getElement("history").hidden = recent.epochs.length === 0;
  setChildren("epochs", ...recent.epochs.map((epoch) => createEpochRow(epoch, status.active_epoch)));
  getElement("content").hidden = false;
  getElement("content").className = "";
}

function renderFailure(error) {
  renderVerdict(false, "No reply", `the node does not answer (${error.message}); the values below are out of date`);
  getElement("content").className = "stale";
}

async function pollNode() {
  if (!document.hidden) await refreshPage().catch(renderFailure);
  setTimeout(pollNode, pollIntervalMs);
}

addEventListener("hashchange", () => refreshPage().catch(renderFailure));
pollNode();
