// Draws /state. Every string enters the page as a text node, never as markup.

const STOP_LIMIT_MS = 20;
const CHART = { width: 380, left: 44, right: 366, top: 10, topMs: 25 };
const ZONES_AT_A_GLANCE = 3;
const NODE_CLASSES = { ready: "good", waiting: "warn", silent: "bad" };

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const show = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());

const count = (number) => Math.round(number).toLocaleString("en");
const sum = (items, pick) => items.reduce((total, item) => total + pick(item), 0);
const bound = (ms) => (ms < 1000 ? `≤ ${ms} ms` : "> 250 ms");
const cell = (text) => html("td", { class: "number" }, text);
const ago = (seconds) =>
  seconds < 100 ? `${seconds.toFixed(0)} s` : seconds < 6000 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;

// A point is [milliseconds ago, median, slowest, failures, takeovers].
function chart(points, height) {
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

function zoneCard(zone, at, state) {
  const nodes = state.nodes.filter((node) => node.zone === zone.name);
  const { delivered, p99_ms, max_ms } = zone.stops;
  const summary = delivered ? `p99 ${bound(p99_ms)} · slowest ${bound(max_ms)}` : "no stop seen delivered";
  const [failures, tone] = failedStops(state, [zone]);
  const heads = ["Leads", "Backlog", "Clock bound"].map((name) => html("th", { class: "number" }, name));
  return html(
    "article",
    { class: "card", id: `zone-${at}` },
    html("h3", {}, zone.name, html("small", {}, summary, tone === "good" ? "" : html("b", { class: tone }, ` · failed: ${failures}`))),
    chart(zone.points, state.zones.length > 2 ? 160 : 300),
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
  const [, tone, text] = [
    [isStopped, "bad", "not serving"],
    [stopsTone === "bad", "bad", `${failures} failed`],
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
    {},
    html("td", {}, outcome.priority),
    html("td", { class: tone }, outcome.outcome + reason),
    cell(count(outcome.count)),
    cell(count(perSecond)),
  );
}

function troubles(state) {
  if (state.unreachable) return html("li", { class: "bad" }, state.unreachable);
  const ofNodes = state.troubles.map(({ node, detail, advice }) => html("li", { class: "bad" }, `${node}: ${detail}; ${advice}`));
  const ofShards = [...Map.groupBy(state.troubled_shards, (shard) => shard.trouble)].map(([trouble, shards]) =>
    html(
      "li",
      { class: shards[0].leader ? "warn" : "bad" },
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
  const figures = [
    ["Nodes ready", `${state.nodes.filter((node) => node.state === "ready").length} of ${state.nodes.length}`],
    ["Shards serving", ...known(`${state.shard_count - stopped} of ${state.shard_count}`, stopped && "bad")],
    ["Delivered per second", ...known(count(sum(delivered, (outcome) => outcome.count) / state.recent.seconds || 0))],
    [`Failed stops, last ${state.watched_s < 59 ? `${state.watched_s} s` : "minute"}`, ...stops],
  ];
  document.title = `Tidegate: ${state.cluster}`;
  show("cluster", state.cluster);
  const [, ...health] = [
    [isBlind, "bad", "No node answers"],
    [stopped, "bad", "Shards not serving"],
    [stops[1] === "bad", "bad", "Stops have failed"],
    [!state.healthy, "warn", "Degraded"],
    [true, "good", "Healthy"],
  ].find(([holds]) => holds);
  showHealth(...health);
  showFigures(figures);
  show("troubles", troubles(state));
  show("index", state.zones.length > ZONES_AT_A_GLANCE ? state.zones.map((zone, at) => zoneLink(zone, at, state)) : []);
  show("zones", state.zones.map((zone, at) => zoneCard(zone, at, state)));
  show("outcomes", state.outcomes.map((outcome) => outcomeRow(outcome, state.recent)));
  show(
    "events",
    state.events.map((event) =>
      html("li", {}, html("time", {}, ago(event.ago_s)), html("span", { class: event.is_fault ? "warn" : "" }, `${event.node} ${event.text}`)),
    ),
  );
}

for (;;) {
  try {
    const response = await fetch("state", { signal: AbortSignal.timeout(2000) });
    draw(await response.json());
    document.body.classList.remove("stale");
  } catch {
    document.body.classList.add("stale");
    showHealth("bad", "Not live: its server gives no news");
    showFigures([["Failed stops", "unknown", "warn"]]);
  }
  await new Promise((resolve) => setTimeout(resolve, 500));
}
