// Draws /state. Every string enters the page as a text node, never as markup.
// A redraw changes only what differs, so it takes no click, focus or selection away.

import { LOST, STOP_LIMIT_MS, allConcerns, bound, concernsOf, count, hasFailed, sum, survey } from "./concerns.js";

const CHART = { width: 380, left: 44, right: 366, top: 10, topMs: 25 };
const UNKNOWN = ["unknown", "warn"];
const ZONES_AT_A_GLANCE = 3;
const NODE_CLASSES = { ready: "good", waiting: "warn", silent: "bad" };

// When the page last had news, and when that came from any node.
let drawnAt, heardAt;
let pageName = "Tidegate";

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

const cell = (text) => html("td", { class: "number" }, text);
const ago = (seconds) =>
  seconds < 100 ? `${seconds.toFixed(0)} s` : seconds < 6000 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;

const clock = (ms) => new Date(ms).toLocaleString("sv").slice(Date.now() - ms < 12 * 3600e3 ? 11 : 0);

// A point is [milliseconds ago, median, slowest, failures, takeovers], and a brake [milliseconds ago, slowest],
// which is null if one was not handed over.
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
    brakes.map(([msAgo, ms]) => svg("circle", { class: (ms ?? topMs) > STOP_LIMIT_MS ? "bad" : "brake", cx: x(msAgo), cy: y(ms ?? topMs), r: 2 })),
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
function failedStops({ failed, hasFailures, isComplete }) {
  if (failed) return [isComplete ? count(failed) : `${count(failed)} or more`, "bad"];
  return hasFailures ? ["1 or more", "bad"] : isComplete ? ["0", "good"] : UNKNOWN;
}

function brakeFigure({ brakes, lacksBrakes, notBraked, unsure }) {
  if (!brakes.timed) return lacksBrakes ? UNKNOWN : ["none seen"];
  const text = `${count(brakes.in_time)} of ${count(brakes.timed)}${lacksBrakes ? " seen, others unknown" : ""}`;
  return [text, brakes.missed ? "bad" : lacksBrakes || notBraked.length + unsure.length ? "warn" : "good"];
}

function brakeLine(known, slowestMs) {
  const { timed, not_handed, untimed, default_stops } = known.brakes;
  const [figure, tone] = brakeFigure(known);
  const parts = [
    (timed || known.lacksBrakes) && `brakes within ${STOP_LIMIT_MS} ms: ${figure}`,
    not_handed ? `${count(not_handed)} never handed over` : timed && `slowest ${slowestMs.toFixed(1)} ms`,
    untimed && `${count(untimed)} untimed after a change of leader`,
    default_stops && `${count(default_stops)} default stop${default_stops > 1 ? "s" : ""}`,
  ];
  return html("small", { class: `brakes ${tone === "good" ? "" : (tone ?? "")}` }, parts.filter(Boolean).join(" · "));
}

function zoneCard(zone, at, state, known) {
  const { delivered, p99_ms, max_ms } = zone.stops;
  const summary = delivered ? `p99 ${bound(p99_ms)} · slowest ${bound(max_ms)}` : "no stop seen delivered";
  const brakes = state.equipment.brakes[zone.name];
  const [failures, tone] = failedStops(known);
  const heads = ["Leads", "Backlog", "Clock bound"].map((name) => html("th", { class: "number" }, name));
  const stops = html("small", { class: max_ms > STOP_LIMIT_MS ? "warn" : "" }, summary, tone === "good" ? "" : html("b", { class: tone }, ` · failed: ${failures}`));
  const lost = known.gateways.filter(({ contact }) => contact !== "heard").map(({ endpoint, contact }) => `${endpoint} ${contact ?? "unknown"}`);
  const gateways = html("summary", { class: known.endpoints(...LOST).length ? "bad" : "warn" }, `Gateways not heard: ${count(lost.length)}`);
  return html(
    "article",
    { class: "card", id: `zone-${at}` },
    html("h3", {}, zone.name, stops, brakeLine(known, brakes?.max_ms)),
    lost.length ? html("details", {}, gateways, html("p", {}, lost.join(", "))) : [],
    chart(zone.points, brakes?.points ?? [], state.zones.length > 2 ? 160 : 300),
    html("table", {}, html("tr", {}, html("th", {}, "Node"), html("th", {}, "State"), heads), known.nodes.map(nodeRow)),
  );
}

// With many zones, the one in trouble may be screens away.
function zoneLink(zone, at, known) {
  const stopped = new Set(known.stopped.flatMap((group) => group.actors)).size;
  const well = stopped ? { tone: "stopped", short: `${count(stopped)} stopped` } : { tone: "good", short: zone.stops.delivered ? bound(zone.stops.max_ms) : "ready" };
  const [{ tone, short } = well] = concernsOf(known);
  return html("a", { class: `card ${tone}`, href: `#zone-${at}` }, html("b", {}, zone.name), short);
}

function outcomeRow(outcome, recent) {
  const isSame = (other) => ["priority", "outcome", "reason"].every((key) => other[key] === outcome[key]);
  const perSecond = (recent.outcomes.find(isSame)?.count ?? 0) / recent.seconds;
  const tone = !hasFailed(outcome) ? "" : outcome.priority === "safety" ? "bad" : "warn";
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

// What stands in a list of the history's when that is not known in full, or is empty.
function caveat({ is_forbidden, unknown_shards }, items, none) {
  const [, tone, text] = [
    [is_forbidden, "warn", "Unknown: the key of this page's server may not read the history"],
    [unknown_shards, "warn", `Unknown for ${unknown_shards === 1 ? "one shard that does" : `${unknown_shards} shards that do`} not serve or answer`],
    [!items.length, "", none],
  ].find(([holds]) => holds) ?? [];
  return text ? [html("li", { "data-key": "caveat", class: tone }, text), ...items] : items;
}

function machinesRow(key, tone, zone, actors, text, isOld) {
  const who = actors.length === 1 ? actors[0] : `${count(actors.length)} machines`;
  const summary = html("summary", {}, html("b", { class: tone }, `${zone}: ${who}`), text);
  return html("li", { "data-key": [zone, key], class: isOld ? "old" : "" }, html("details", {}, summary, html("p", {}, actors.join(", "))));
}

// The rows, and the machines that are surely at rest. One that is not braked is never among those.
function stoppedMachines(known) {
  const [notBraked, sure] = [new Set(known.notBraked), new Set()];
  const byZone = (pick) => [...Map.groupBy(known.gateways.filter((it) => pick(it).length), (it) => it.zone)].map(([zone, all]) => [zone, [...new Set(all.flatMap(pick))]]);
  const stopped = known.stopped.flatMap(({ zone, from, kind, since_ms, actors, unsure, unheard_s }) => {
    const unknown = new Set(unsure.filter((actor) => !notBraked.has(actor)));
    const [braked, isOld] = [actors.filter((actor) => !notBraked.has(actor) && !unknown.has(actor)), unheard_s !== null];
    // A shard that has not answered may have resumed its machines since.
    if (!isOld) braked.forEach((actor) => sure.add(actor));
    const text = ` since ${clock(since_ms)}, ${kind} from ${from}${isOld ? ` (as of ${ago(unheard_s)} ago)` : ""}`;
    return [
      unknown.size ? machinesRow([from, kind, since_ms, "unknown"], "warn", zone, [...unknown], ` unknown whether braked; told to stop${text}`) : [],
      braked.length ? machinesRow([from, kind, since_ms, isOld], "stopped", zone, braked, text, isOld) : [],
    ].flat();
  });
  const tripped = byZone(({ is_tripped, actor, endpoint }) => (is_tripped ? [actor ?? endpoint].filter((it) => !sure.has(it) && !notBraked.has(it) && !known.unsure.includes(it)) : []));
  tripped.forEach(([, actors]) => actors.forEach((actor) => sure.add(actor)));
  const rows = [
    ...byZone((it) => it.not_braked).map(([zone, actors]) => machinesRow("not braked", "bad", zone, actors, " NOT braked: no gateway has had the stop")),
    ...tripped.map(([zone, actors]) => machinesRow("tripped", "warn", zone, actors, " braked by a trip, for which no stop has counted")),
    ...stopped,
    ...known.machineHolds.map(({ zone, name, what }) => html("li", { "data-key": [zone, name] }, html("b", { class: "warn" }, `${zone}: held`), ` (${what})`)),
  ];
  return [rows, sure.size];
}

function parkedRow(actors) {
  const summary = html("summary", {}, html("b", {}, actors.length === 1 ? actors[0] : `${count(actors.length)} machines`), " parked");
  return html("li", { "data-key": "parked" }, html("details", {}, summary, html("p", {}, actors.join(", "))));
}

function heldRow({ rule, kind, count: times, behind, actor, text }) {
  const rest = behind ? `, with ${count(behind)} more behind` : "";
  const example = html("small", {}, `at ${actor}, until: `, text);
  return html("li", { "data-key": ["held", rule, kind] }, html("b", {}, rule), ` holds ${count(times)} × ${kind} now${rest}`, example);
}

function withheldRow({ rule, kind, count: times, ago_s, actor, text }, isPartial) {
  const latest = html("small", {}, `${ago(ago_s)} ago at ${actor}: `, text);
  return html("li", { "data-key": [rule, kind] }, html("b", {}, rule), ` withheld ${count(times)} × ${kind}${isPartial ? " or more" : ""}`, latest);
}

function stoppedFigure({ notBraked, unsure, isUnread, isUndeclared, machineHolds }, sure) {
  const isWhole = !isUnread && !isUndeclared && !unsure.length;
  const stopped = isWhole ? count(sure) : sure ? `${count(sure)} or more` : "unknown";
  const text = machineHolds.length ? `${stopped}, and others held` : stopped;
  return notBraked.length ? [`${text}; ${count(notBraked.length)} NOT braked`, "bad"] : [text, !isWhole || machineHolds.length ? "warn" : sure && "stopped"];
}

function gatewayFigure(known, all) {
  const [lost, absent, unknown] = [LOST, ["absent"], [null]].map((contacts) => known.endpoints(...contacts).length);
  return [`${count(all - lost - absent - unknown)} of ${count(all)}${unknown ? `, ${count(unknown)} unknown` : ""}`, lost ? "bad" : absent + unknown && "warn"];
}

// The worst first, since the list may be cut short.
function troubles(state, concerns) {
  if (state.unreachable) return html("li", { class: "bad" }, state.unreachable);
  const place = ({ at, detail }, number) => [number ? "; " : ": ", html("a", { href: `#zone-${at}` }, state.zones[at].name), detail === true ? "" : ` (${detail})`];
  const [bad, warn] = ["bad", "warn"].map((wanted) => [
    ...concerns.filter(({ tone }) => tone === wanted).map(({ text, zones, advice }) => html("li", { "data-key": text, class: wanted }, html("b", {}, text), zones.flatMap(place), advice ? `; ${advice}` : "")),
    ...[...Map.groupBy(state.troubled_shards.filter((shard) => (shard.leader ? "warn" : "bad") === wanted), (shard) => shard.trouble)].map(([trouble, shards]) =>
      html("li", { "data-key": trouble, class: wanted }, `Shard${shards.length > 1 ? "s" : ""} ${shards.map((shard) => shard.shard).join(", ")}: ${trouble}`),
    ),
    ...[...Map.groupBy(state.troubles.filter(({ name }) => (name.startsWith("stop_") ? "bad" : "warn") === wanted), ({ detail, advice }) => `${detail}; ${advice}`)].map(([text, all]) =>
      html("li", { "data-key": [all[0].node, all[0].name], class: wanted }, `${all.map(({ node }) => node).join(", ")}: ${text}`),
    ),
  ]);
  return [...bad, ...warn];
}

function showHealth(tone, text, more = "") {
  show("health", text + more);
  document.getElementById("health").className = tone;
  document.title = tone === "good" ? pageName : `${tone === "bad" ? "✖" : "⚠"} ${text} · ${pageName}`;
}

function showFigures(figures) {
  show("figures", figures.map(([name, value, tone]) => html("div", {}, html("dt", {}, name), html("dd", { class: tone || "" }, value))));
}

function draw(state) {
  const { equipment } = state;
  const [known, surveys] = [survey(state, state.zones), state.zones.map((zone) => survey(state, [zone]))];
  const concerns = allConcerns(state, surveys);
  const down = state.troubled_shards.filter((shard) => !shard.leader).length;
  const ready = state.nodes.filter((node) => node.state === "ready").length;
  const isBlind = state.nodes.every((node) => node.state === "silent");
  const unlessBlind = (...figure) => (isBlind ? UNKNOWN : figure);
  const delivered = state.recent.outcomes.filter((outcome) => outcome.outcome === "delivered");
  const [stoppedRows, stopped] = stoppedMachines(known);
  const isYoung = state.watched_s < 59;
  const watched = isYoung ? `${state.watched_s} s` : "minute";
  const figures = [
    ["Nodes ready", `${ready} of ${state.nodes.length}`, ready < state.nodes.length && "warn"],
    ["Shards serving", ...unlessBlind(`${state.shard_count - down} of ${state.shard_count}`, down && "bad")],
    ...(state.gateway_count ? [["Gateways heard", ...unlessBlind(...gatewayFigure(known, state.gateway_count))]] : []),
    ["Delivered per second", ...unlessBlind(count(sum(delivered, (outcome) => outcome.count) / state.recent.seconds || 0))],
    ["Machines stopped", ...stoppedFigure(known, stopped)],
    ...(state.parked.length ? [["Parked", count(state.parked.length)]] : []),
    [`Brakes within ${STOP_LIMIT_MS} ms`, ...brakeFigure(known)],
    [`Failed stops and resumes, last ${watched}`, ...failedStops(known)],
  ];
  pageName = `Tidegate: ${state.cluster}`;
  show("cluster", state.cluster);
  if (isBlind && !state.unreachable && state.watched_s < 2) showHealth("warn", "Connecting");
  else if (isBlind) showHealth("bad", "No node answers", heardAt && ` since ${clock(heardAt)}`);
  else if (concerns.length) showHealth(concerns[0].tone, concerns[0].text);
  else showHealth("good", "Healthy", isYoung ? `, but watched for only ${watched}` : "");
  if (!isBlind) heardAt = Date.now();
  document.body.classList.toggle("stale", isBlind);
  showFigures(figures);
  show("troubles", troubles(state, concerns));
  show("index", state.zones.length > ZONES_AT_A_GLANCE ? state.zones.map((zone, at) => zoneLink(zone, at, surveys[at])) : []);
  show("zones", state.zones.map((zone, at) => zoneCard(zone, at, state, surveys[at])));
  for (const note of document.querySelectorAll(".watched")) {
    patchChildren(note, html("small", {}, isYoung ? `in the ${watched} watched so far` : "in the last minute"));
  }
  show("stopped", caveat(equipment, [...stoppedRows, ...(state.parked.length ? [parkedRow(state.parked)] : [])], known.isUndeclared ? "Unknown: no trip is declared, and no message is named “stop”" : "None"));
  const withheld = [...equipment.held.map(heldRow), ...equipment.withheld.map((row) => withheldRow(row, equipment.lacks_withheld))];
  show("withheld", caveat(equipment, withheld, equipment.lacks_withheld ? "None seen, but some records are missing" : "Nothing"));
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
    showHealth("bad", "Not live", `: its server gives no news${since}`);
    showFigures([["Failed stops and resumes", "unknown", "warn"]]);
  }
  await new Promise((resolve) => setTimeout(resolve, 500));
}
