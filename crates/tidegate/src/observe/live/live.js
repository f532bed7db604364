// Draws /state. Every string enters the page as a text node, never as markup.
// A redraw changes only what differs, so it takes no click, focus or selection away.

const STOP_LIMIT_MS = 20;
const CHART = { width: 380, left: 44, right: 366, top: 10, topMs: 25 };
const ZONES_AT_A_GLANCE = 3;
const NODE_CLASSES = { ready: "good", waiting: "warn", silent: "bad" };

// When the page last had news, and when that came from any node.
let drawnAt, heardAt;

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const show = (id, ...children) => patchChildren(document.getElementById(id), html("div", {}, ...children));

// Elements with a key stay what they are while others come and go. The rest are matched in order.
function patchChildren(parent, wanted) {
  const sort = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;
  const spare = Map.groupBy([...parent.childNodes], sort);
  const pairs = [...wanted.childNodes].map((node) => [spare.get(sort(node))?.shift(), node]);
  [...spare.values()].flat().forEach((node) => node.remove());
  let next = parent.firstChild;
  for (const [old, node] of pairs) {
    if (old) patch(old, node);
    if (old && old === next) next = next.nextSibling;
    else parent.insertBefore(old ?? node, next);
  }
}

function patch(old, node) {
  if (old instanceof Text) {
    const [before, after] = [old.data, node.data];
    const most = Math.min(before.length, after.length);
    let [head, tail] = [0, 0];
    while (head < most && before[head] === after[head]) head++;
    while (head + tail < most && before.at(-1 - tail) === after.at(-1 - tail)) tail++;
    if (before !== after) old.replaceData(head, before.length - head - tail, after.slice(head, after.length - tail));
    return;
  }
  for (const { name, value } of node.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  // Whether a list is open is the reader's choice.
  old.getAttributeNames().filter((name) => name !== "open" && !node.hasAttribute(name)).forEach((name) => old.removeAttribute(name));
  patchChildren(old, node);
}

const count = (number) => Math.round(number).toLocaleString("en");
const sum = (items, pick) => items.reduce((total, item) => total + pick(item), 0);
const bound = (ms) => (ms < 1000 ? `≤ ${ms} ms` : "> 250 ms");
const cell = (text) => html("td", { class: "number" }, text);
const ago = (seconds) =>
  seconds < 100 ? `${seconds.toFixed(0)} s` : seconds < 6000 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;

const clock = (ms) => new Date(ms).toLocaleString("sv").slice(Date.now() - ms < 12 * 3600e3 ? 11 : 0);

// A point is [milliseconds ago, median, slowest, failures, takeovers], and a brake [milliseconds ago, slowest].
function chart(points, brakes, height) {
  const { width, left, right, top, topMs } = CHART;
  const bottom = height - 22;
  const seconds = [15, 30, 60].find((span) => span * 1000 >= (points[0]?.[0] ?? 0)) ?? 60;
  const x = (msAgo) => right - ((right - left) * msAgo) / (seconds * 1000);
  const y = (ms) => bottom - ((bottom - top) * Math.min(ms, topMs)) / topMs;
  // A second without stops breaks the line, and a lone stop shows as a dot.
  const line = (column) =>
    points
      .filter((point) => point[column] !== null)
      .map((point, at, drawn) => {
        const joins = (other) => other && Math.abs(other[0] - point[0]) < 1300;
        const dot = joins(drawn[at - 1]) || joins(drawn[at + 1]) ? "" : "m-1 0a1 1 0 1 0 2 0a1 1 0 1 0-2 0";
        return `${joins(drawn[at - 1]) ? "L" : "M"}${x(point[0])} ${y(point[column])}${dot}`;
      })
      .join("");
  const level = (ms) => {
    const isLimit = ms === STOP_LIMIT_MS;
    return [
      svg("path", { class: isLimit ? "bad limit" : "grid", d: `M${left} ${y(ms)}H${right}` }),
      svg("text", { class: isLimit ? "bad" : "", x: left - 5, y: y(ms) + 4, "text-anchor": "end" }, `${ms} ms`),
    ];
  };
  return svg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Stop latency over time" },
    [0, 5, 10, 15, STOP_LIMIT_MS].flatMap(level),
    [0, 1, 2, 3].map((third) => {
      const at = (seconds * third) / 3;
      return svg("text", { x: x(at * 1000), y: height - 5, "text-anchor": "middle" }, at ? `−${at} s` : "now");
    }),
    points
      .filter((point) => point[4] > 0)
      .map((point) => svg("path", { class: "warn", d: `M${x(point[0])} ${top}V${bottom}` })),
    svg("path", { class: "max", d: line(2) }),
    svg("path", { class: "p50", d: line(1) }),
    brakes.map(([msAgo, ms]) => svg("circle", { class: ms > STOP_LIMIT_MS ? "bad" : "brake", cx: x(msAgo), cy: y(ms), r: 2 })),
    points
      .filter((point) => point[3] > 0)
      .map((point) => svg("rect", { class: "bad", x: x(point[0]) - 2, y: 0, width: 4, height: top })),
  );
}

function nodeRow(node) {
  const figures = [`${node.leads} of ${node.holds}`, count(node.backlog), `${node.clock_bound_ms.toFixed(2)} ms`];
  return html(
    "tr",
    {},
    html("td", {}, node.name),
    html("td", { class: NODE_CLASSES[node.state], title: node.hindrances.join("\n") }, `● ${node.state}`),
    figures.map((text) => cell(node.state === "silent" ? "–" : text)),
  );
}

// Zero is shown only if every node was there to count.
function failedStops(state, zones) {
  const failed = sum(zones, (zone) => zone.stops.failed);
  const isComplete = zones.every((zone) => zone.is_complete);
  if (failed) return [isComplete ? count(failed) : `${count(failed)} or more`, "bad"];
  // A trouble also tells of stops that failed at their senders, or before the watching began.
  if (troublesIn(state, zones).some(({ name }) => name.startsWith("stop_"))) return ["1 or more", "bad"];
  return isComplete ? ["0", "good"] : ["unknown", "warn"];
}

function troublesIn(state, zones) {
  const nodes = state.nodes.filter((node) => zones.some((zone) => zone.name === node.zone));
  return state.troubles.filter((trouble) => nodes.some((node) => node.name === trouble.node));
}

const notInTime = ({ late, not_handed, untimed = 0 }) => late + not_handed + untimed;

function brakeLine(brakes) {
  const { in_time, not_handed, untimed, max_ms } = brakes;
  const parts = [
    `${count(in_time)} of ${count(in_time + notInTime(brakes))} brakes within ${STOP_LIMIT_MS} ms`,
    max_ms !== null && `slowest ${max_ms.toFixed(1)} ms`,
    not_handed && `${count(not_handed)} not handed over`,
    untimed && `${count(untimed)} after a stop that did not count`,
  ];
  return html("small", { class: notInTime(brakes) ? "bad" : "" }, parts.filter(Boolean).join(" · "));
}

function zoneCard(zone, at, state) {
  const nodes = state.nodes.filter((node) => node.zone === zone.name);
  const { delivered, p99_ms, max_ms } = zone.stops;
  const summary = delivered ? `p99 ${bound(p99_ms)} · slowest ${bound(max_ms)}` : "no stop seen delivered";
  const brakes = state.equipment.brakes[zone.name];
  const [failures, tone] = failedStops(state, [zone]);
  const heads = ["Leads", "Backlog", "Clock bound"].map((name) => html("th", { class: "number" }, name));
  return html(
    "article",
    { class: "card", id: `zone-${at}` },
    html("h3", {}, zone.name, html("small", {}, summary, tone === "good" ? "" : html("b", { class: tone }, ` · failed: ${failures}`)), brakes ? brakeLine(brakes) : []),
    chart(zone.points, state.equipment.brakes[zone.name]?.points ?? [], state.zones.length > 2 ? 160 : 300),
    html("table", {}, html("tr", {}, html("th", {}, "Node"), html("th", {}, "State"), heads), nodes.map(nodeRow)),
  );
}

// With many zones, the one in trouble may be screens away.
function zoneLink(zone, at, state) {
  const nodes = state.nodes.filter((node) => node.zone === zone.name);
  const isMember = (name) => nodes.some((node) => node.name === name);
  const isStopped = state.troubled_shards.some((shard) => !shard.leader && shard.members.some(isMember));
  const away = nodes.filter((node) => node.state !== "ready").length;
  const [failures, stopsTone] = failedStops(state, [zone]);
  const [trouble] = troublesIn(state, [zone]);
  const brakes = state.equipment.brakes[zone.name];
  const stopped = machines(state.equipment.stopped.filter((group) => group.zone === zone.name));
  const [, tone, text] = [
    [isStopped, "bad", "not serving"],
    [stopsTone === "bad", "bad", `${failures} failed`],
    [brakes && notInTime(brakes), "bad", "brakes late"],
    [stopped, "warn", `${count(stopped)} stopped`],
    [away, "warn", `${away} not ready`],
    [trouble, "warn", trouble?.name.replaceAll("_", " ")],
    [stopsTone === "warn", "warn", "stops unknown"],
    [true, "good", zone.stops.delivered ? bound(zone.stops.max_ms) : "ready"],
  ].find(([holds]) => holds);
  return html("a", { class: `card ${tone}`, href: `#zone-${at}` }, html("b", {}, zone.name), text);
}

function outcomeRow(outcome, recent) {
  const isSame = (other) => ["priority", "outcome", "reason"].every((key) => other[key] === outcome[key]);
  const perSecond = (recent.outcomes.find(isSame)?.count ?? 0) / recent.seconds;
  const tone = outcome.outcome === "delivered" ? "" : outcome.priority === "safety" ? "bad" : "warn";
  const reason = outcome.reason === "none" ? "" : `: ${outcome.reason.replaceAll("_", " ")}`;
  return html(
    "tr",
    { "data-key": [outcome.priority, outcome.outcome, outcome.reason] },
    html("td", {}, outcome.priority),
    html("td", { class: tone }, outcome.outcome + reason),
    cell(count(outcome.count)),
    cell(count(perSecond)),
  );
}

const machines = (groups) => new Set(groups.flatMap((group) => group.actors)).size;

// What stands in a list of the history's when that is not known in full, or is empty.
function caveat({ is_forbidden, unknown_shards }, items, none) {
  const [, tone, text] = [
    [is_forbidden, "warn", "Unknown: the key of this page's server may not read the history"],
    [unknown_shards, "warn", `Unknown for ${unknown_shards === 1 ? "one shard that has" : `${unknown_shards} shards that have`} not answered`],
    [!items.length, "", none],
  ].find(([holds]) => holds) ?? [];
  return text ? [html("li", { "data-key": "caveat", class: tone }, text), ...items] : items;
}

function stoppedRow({ zone, from, kind, since_ms, actors, unheard_s }) {
  const who = actors.length === 1 ? actors[0] : `${count(actors.length)} machines`;
  const age = unheard_s === null ? "" : ` (as of ${ago(unheard_s)} ago)`;
  const summary = html("summary", {}, html("b", { class: "warn" }, `${zone}: ${who}`), ` since ${clock(since_ms)}, ${kind} from ${from}${age}`);
  const attributes = { "data-key": [zone, from, kind, since_ms, unheard_s === null], class: age && "old" };
  return html("li", attributes, html("details", {}, summary, html("p", {}, actors.join(", "))));
}

function withheldRow({ rule, kind, count: times, ago_s, actor, text }, isPartial) {
  const latest = html("small", {}, `${ago(ago_s)} ago at ${actor}: `, text);
  return html("li", { "data-key": [rule, kind] }, html("b", {}, rule), ` withheld ${count(times)} × ${kind}${isPartial ? " or more" : ""}`, latest);
}

function equipmentFigures({ is_forbidden, unknown_shards, lacks_brakes, stopped, brakes }) {
  const [isWhole, zones] = [!is_forbidden && !unknown_shards, Object.values(brakes)];
  const [inTime, all] = [sum(zones, (zone) => zone.in_time), sum(zones, (zone) => zone.in_time + notInTime(zone))];
  const [unknown, hasAll] = [["unknown", "warn"], isWhole && !lacks_brakes];
  // A shard that has not answered may have resumed its machines since.
  const sure = machines(stopped.filter((group) => group.unheard_s === null));
  return [
    ["Machines stopped", ...(sure ? [count(sure) + (isWhole ? "" : " or more"), "warn"] : isWhole ? ["0"] : unknown)],
    [`Brakes within ${STOP_LIMIT_MS} ms`, ...(all ? [`${count(inTime)} of ${count(all)}${hasAll ? "" : " seen, others unknown"}`, inTime < all ? "bad" : hasAll ? "good" : "warn"] : hasAll ? ["none seen"] : unknown)],
  ];
}

function troubles(state) {
  if (state.unreachable) return html("li", { class: "bad" }, state.unreachable);
  const ofNodes = state.troubles.map(({ node, name, detail, advice }) => html("li", { "data-key": [node, name], class: "bad" }, `${node}: ${detail}; ${advice}`));
  const ofShards = [...Map.groupBy(state.troubled_shards, (shard) => shard.trouble)].map(([trouble, shards]) =>
    html(
      "li",
      { "data-key": trouble, class: shards[0].leader ? "warn" : "bad" },
      `Shard${shards.length > 1 ? "s" : ""} ${shards.map((shard) => shard.shard).join(", ")}: ${trouble}`,
    ),
  );
  return [...ofNodes, ...ofShards];
}

function showHealth(tone, text) {
  show("health", text);
  document.getElementById("health").className = tone;
}

function showFigures(figures) {
  show("figures", figures.map(([name, value, tone]) => html("div", {}, html("dt", {}, name), html("dd", { class: tone || "" }, value))));
}

function draw(state) {
  const stopped = state.troubled_shards.filter((shard) => !shard.leader).length;
  const isBlind = state.nodes.every((node) => node.state === "silent");
  const known = (...figure) => (isBlind ? ["unknown", "warn"] : figure);
  const delivered = state.recent.outcomes.filter((outcome) => outcome.outcome === "delivered");
  const stops = failedStops(state, state.zones);
  const isYoung = state.watched_s < 59;
  const watched = isYoung ? `${state.watched_s} s` : "minute";
  const figures = [
    ["Nodes ready", `${state.nodes.filter((node) => node.state === "ready").length} of ${state.nodes.length}`],
    ["Shards serving", ...known(`${state.shard_count - stopped} of ${state.shard_count}`, stopped && "bad")],
    ["Delivered per second", ...known(count(sum(delivered, (outcome) => outcome.count) / state.recent.seconds || 0))],
    ...equipmentFigures(state.equipment),
    [`Failed stops and resumes, last ${watched}`, ...stops],
  ];
  document.title = `Tidegate: ${state.cluster}`;
  show("cluster", state.cluster);
  const [, ...health] = [
    [isBlind && !state.unreachable && state.watched_s < 2, "warn", "Connecting"],
    [isBlind, "bad", "No node answers"],
    [stopped, "bad", "Shards not serving"],
    [stops[1] === "bad", "bad", "Stops or resumes have failed"],
    [!state.healthy, "warn", "Degraded"],
    [Object.values(state.equipment.brakes).some(notInTime), "warn", "Brakes were late"],
    [stops[1] === "warn", "warn", "Healthy now, but stops may have failed unseen"],
    [true, "good", isYoung ? `Healthy, but watched for only ${watched}` : "Healthy"],
  ].find(([holds]) => holds);
  showHealth(health[0], health[1] + (isBlind && heardAt ? ` since ${clock(heardAt)}` : ""));
  if (!isBlind) heardAt = Date.now();
  document.body.classList.toggle("stale", isBlind);
  showFigures(figures);
  show("troubles", troubles(state));
  show("index", state.zones.length > ZONES_AT_A_GLANCE ? state.zones.map((zone, at) => zoneLink(zone, at, state)) : []);
  show("zones", state.zones.map((zone, at) => zoneCard(zone, at, state)));
  for (const note of document.querySelectorAll(".watched")) {
    patchChildren(note, html("small", {}, isYoung ? `in the ${watched} watched so far` : "in the last minute"));
  }
  show("stopped", caveat(state.equipment, state.equipment.stopped.map(stoppedRow), "None"));
  show("withheld", caveat(state.equipment, state.equipment.withheld.map((row) => withheldRow(row, state.equipment.lacks_withheld)), state.equipment.lacks_withheld ? "None seen, but some records are missing" : "Nothing"));
  show("outcomes", state.outcomes.map((outcome) => outcomeRow(outcome, state.recent)));
  show(
    "events",
    state.events.map((event) =>
      html("li", { "data-key": [event.node, event.text] }, html("time", {}, ago(event.ago_s)), html("span", { class: event.is_fault ? "warn" : "" }, `${event.node} ${event.text}`)),
    ),
  );
}

for (;;) {
  try {
    const response = await fetch("state", { signal: AbortSignal.timeout(2000) });
    draw(await response.json());
    drawnAt = Date.now();
  } catch {
    document.body.classList.add("stale");
    const since = drawnAt ? `. All below is from ${clock(drawnAt)}, ${ago((Date.now() - drawnAt) / 1000)} ago` : "";
    showHealth("bad", `Not live: its server gives no news${since}`);
    showFigures([["Failed stops and resumes", "unknown", "warn"]]);
  }
  await new Promise((resolve) => setTimeout(resolve, 500));
}
