// Judges /state. The banner, the tab's title, the list of troubles and each zone's link all show this one judgement,
// so none of them is green while anything on the page is bad or unknown.

export const STOP_LIMIT_MS = 20;
const NAMED_MAX = 4;
// Rules and stops withhold messages on purpose.
const INTENDED = ["constraint", "superseded"];

// These gateways have attached, and cannot brake their machines.
export const LOST = ["silent", "deaf", "hung"];

export const count = (number) => Math.round(number).toLocaleString("en");
export const sum = (items, pick) => items.reduce((total, item) => total + pick(item), 0);
export const bound = (ms) => (ms < 1000 ? `≤ ${ms} ms` : "> 250 ms");
export const some = (names) => names.slice(0, NAMED_MAX).join(", ") + (names.length > NAMED_MAX ? ` and ${count(names.length - NAMED_MAX)} more` : "");
export const hasFailed = ({ outcome, reason }) => outcome !== "delivered" && !INTENDED.includes(reason);
const inWords = ({ count: times, priority, outcome, reason }) => `${count(times)} ${priority} ${outcome}${reason === "none" ? "" : `: ${reason.replaceAll("_", " ")}`}`;

// All that the page knows of these zones.
export function survey(state, zones) {
  const isOwn = (name) => zones.some((zone) => zone.name === name);
  const { equipment } = state;
  const nodes = state.nodes.filter((node) => isOwn(node.zone));
  const isMember = (name) => nodes.some((node) => node.name === name);
  const troubles = state.troubles.filter((trouble) => isOwn(trouble.zone));
  const gateways = state.troubled_gateways.filter((gateway) => isOwn(gateway.zone));
  const each = zones.flatMap((zone) => equipment.brakes[zone.name] ?? []);
  const brakes = Object.fromEntries(["in_time", "late", "not_handed", "untimed", "default_stops"].map((key) => [key, sum(each, (it) => it[key])]));
  const isUnread = equipment.is_forbidden || equipment.unknown_zones.some(isOwn);
  const failed = sum(zones, (zone) => zone.stops.failed);
  // A trouble also tells of stops that failed at their senders, or before the watching began.
  const hasFailures = failed > 0 || troubles.some(({ name }) => name.startsWith("stop_"));
  const notBraked = new Set(gateways.flatMap((gateway) => gateway.not_braked));
  const stopped = equipment.stopped.filter((group) => isOwn(group.zone));
  const holds = state.holds.filter((hold) => isOwn(hold.zone));
  return {
    nodes,
    troubles,
    holds,
    // These stop machines with no stop, and do not say which.
    machineHolds: holds.filter(({ name }) => ["restart", "machines"].includes(name)),
    shards: state.troubled_shards.filter((shard) => shard.members.some(isMember)),
    gateways,
    endpoints: (...contacts) => gateways.filter((gateway) => contacts.includes(gateway.contact)).map((gateway) => gateway.endpoint),
    notBraked: [...notBraked],
    unsure: [...new Set(stopped.flatMap((group) => group.unsure))].filter((actor) => !notBraked.has(actor)),
    stopped,
    isUnread,
    // Safety messages run there, but nothing says which of them stop a machine.
    isUndeclared: !isUnread && zones.some((zone) => zone.stops.delivered && !equipment.zones_with_stops.includes(zone.name)),
    failed,
    hasFailures,
    isComplete: zones.every((zone) => zone.is_complete),
    slowestMs: Math.max(0, ...zones.map((zone) => zone.stops.max_ms ?? 0)),
    brakes: { ...brakes, missed: brakes.late + brakes.not_handed, timed: brakes.in_time + brakes.late + brakes.not_handed },
    // After a stop that failed, a default stop stands for a trip whose time has no record.
    lacksBrakes: isUnread || equipment.zones_lacking_brakes.some(isOwn) || brakes.untimed > 0 || (hasFailures && brakes.default_stops > 0),
  };
}

// The worst first. Each has its tone, its words and a short form of them, and gives its detail or true if it holds.
const OF_ZONES = [
  ["bad", "Stopped machines are not braked", "not braked", (it) => some(it.notBraked)],
  ["bad", "Machines cannot be braked", "gateways lost", (it) => some(it.gateways.filter(({ contact }) => LOST.includes(contact)).map((lost) => `${lost.endpoint} is ${lost.contact}`))],
  ["bad", "Shards not serving", "not serving", (it) => it.shards.some((shard) => !shard.leader)],
  ["bad", "Stops or resumes have failed", "stops failed", (it) => it.hasFailures && (!it.failed || count(it.failed))],
  ["bad", "Brakes were late", "brakes late", ({ brakes }) => brakes.missed && `${count(brakes.missed)} of ${count(brakes.timed)}`],
  ["warn", "Held for an operator", "held", (it) => it.holds.map(({ what, command }) => `${what}; check the yard, then run: ${command}`).join(". ")],
  ["warn", "It is unknown whether machines have braked", "brakes unknown", (it) => some(it.unsure)],
  ["warn", `Stops took over ${STOP_LIMIT_MS} ms`, "stops slow", (it) => it.slowestMs > STOP_LIMIT_MS && `slowest ${bound(it.slowestMs)}`],
  ["warn", "Degraded", "degraded", (it) => some(it.nodes.filter((node) => node.state !== "ready").map((node) => `${node.name} is ${node.state}`)) || it.troubles.length > 0 || it.shards.length > 0],
  ["warn", "Machines without a gateway cannot be braked", "no gateway", (it) => some(it.endpoints("absent"))],
  ["warn", "Machines are tripped, and no stop has counted", "tripped", (it) => some(it.gateways.filter((gateway) => gateway.is_tripped).map((gateway) => gateway.endpoint))],
  ["warn", "Gateways hear no fallback node", "no fallback", (it) => some(it.gateways.filter((gateway) => gateway.lacks_fallbacks).map((gateway) => gateway.endpoint))],
  ["warn", "Gateways are unknown", "gateways unknown", (it) => some(it.endpoints(null))],
  ["warn", "Stops may have failed unseen", "stops unknown", (it) => !it.isComplete],
  ["warn", "Brakes are unknown", "brakes unknown", (it) => it.lacksBrakes],
  ["warn", "Stopped machines are unknown", "no trips", (it) => it.isUndeclared && "no trip is declared"],
];

export function concernsOf(zoneSurvey) {
  return OF_ZONES.map(([tone, text, short, find]) => ({ tone, text, short, detail: find(zoneSurvey) })).filter(({ detail }) => detail);
}

// `surveys` has one for each zone. Each concern names the zones in which it holds.
export function allConcerns(state, surveys) {
  const found = surveys.flatMap((it, at) => concernsOf(it).map((concern) => ({ ...concern, at })));
  const ofZones = OF_ZONES.map(([tone, text]) => ({ tone, text, zones: found.filter((concern) => concern.text === text) }));
  const failedOthers = ({ outcomes = [] }) => outcomes.filter((it) => it.priority !== "safety" && hasFailed(it));
  const failing = state.zones.map((zone, at) => ({ at, detail: some(failedOthers(zone).map(inWords)) })).filter(({ detail }) => detail);
  const ofCluster = [
    [!state.healthy && !found.length, "Degraded"],
    [failedOthers(state).length, "Messages were refused or missed", failing, "`tidegate explain` names their actors"],
    [state.equipment.lacks_withheld, "Withheld messages are not all known"],
  ];
  return [...ofZones.filter(({ zones }) => zones.length), ...ofCluster.filter(([holds]) => holds).map(([, text, zones = [], advice]) => ({ tone: "warn", text, zones, advice }))];
}
