// The demo's live page and report, and states that are made up from its own. `.ci/pages` runs these files in a browser.

import assert from "node:assert/strict";
import { readFileSync, statSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import { DESKTOP, PHONE, assertNotGreen, figure, fitsAcross, rig, see, shoot } from "./rig.mjs";

const MARKUP = '<img src="x" onerror="document.body.remove()">';

// The same cluster with nothing wrong.
function well(state) {
  const zones = state.zones.map((zone) => ({ ...zone, is_complete: true, stops: { delivered: 0, failed: 0 } }));
  const nothing = { unknown_shards: 0, unknown_zones: [], zones_lacking_brakes: [], lacks_withheld: false, brakes: {} };
  const stopped = state.equipment.stopped.map((group) => ({ ...group, unsure: [] }));
  return {
    ...state,
    healthy: true,
    nodes: state.nodes.map((node) => ({ ...node, state: "ready" })),
    zones,
    troubles: [],
    holds: [],
    troubled_shards: [],
    troubled_gateways: [],
    outcomes: state.outcomes.filter(({ outcome }) => outcome === "delivered"),
    equipment: { ...state.equipment, ...nothing, stopped, zones_with_stops: zones.map(({ name }) => name) },
  };
}

const brakesOf = (in_time, late, max_ms) => ({ in_time, late, not_handed: 0, untimed: 0, default_stops: 0, max_ms, points: [[900, max_ms]] });

// A whole port, made up from one real state. Its counts change with every draw.
function port(state, draws) {
  const each = (length, make) => Array.from({ length }, (_, n) => make(n));
  const zones = each(20, (n) => ({ ...state.zones[n % 2], name: `zone-${n}`, is_complete: true }));
  const stopped = zones.map(({ name }, zone) => ({
    zone: name,
    from: "key button-7",
    kind: "stop",
    since_ms: 1.7e12,
    actors: each(63, (n) => `carrier/${zone * 63 + n}`),
    unsure: [],
    unheard_s: zone === 19 ? 9 : null,
  }));
  const brake = (late) => brakesOf(63 - late, late, late ? 31.5 : 6.2);
  const brakes = Object.fromEntries(zones.map(({ name }, zone) => [name, brake(Number(zone === 3))]));
  return {
    ...state,
    zones,
    nodes: each(200, (n) => ({ ...state.nodes[0], name: `node-${n}`, zone: `zone-${Math.floor(n / 10)}`, state: "ready", backlog: draws })),
    outcomes: state.outcomes.map((outcome) => ({ ...outcome, count: draws })),
    equipment: { ...state.equipment, unknown_shards: 1, unknown_zones: ["zone-19"], stopped, brakes },
  };
}

test("the demo's pages", async (t) => {
  const { directory, start, open } = await rig(t);
  // Stands in for the desktop's opener, and notes what it was given.
  writeFileSync(`${directory}/xdg-open`, `#!/bin/sh\nprintf %s "$1" >${directory}/opened\n`, { mode: 0o755 });
  const demo = start("demo --open --html report.html", { TMPDIR: directory, PATH: `${directory}:${process.env.PATH}` });
  const url = await demo.says(/http:\S+/);
  const page = await open(url);
  let state;

  await t.test("the live page shows stops, outcomes, nodes and a takeover", async () => {
    await Promise.all([see(figure(page, "Machines stopped"), /^[1-9]/), see(page.locator("#stopped summary"), /machines since/)]);
    await page.locator("#events", { hasText: "took over" }).waitFor();
    await page.locator("#outcomes tr", { hasText: "missed: constraint" }).waitFor();
    await page.locator('#zones path.p50[d^="M"]').first().waitFor({ state: "attached" });
    assert.equal(await page.locator("#zones svg text.bad", { hasText: "20 ms" }).count(), 2);
    assert.equal(await page.locator("#zones td", { hasText: /^node-\d$/ }).count(), 6);
    await page.locator("#withheld li", { hasText: /requires withheld \d+ × .*key KH-\d+-\d+-\d+/ }).waitFor();
    await page.locator(".watched", { hasText: /in the \d+ s watched so far/ }).first().waitFor();
    await shoot(page, "live");
    state = await (await fetch(`${url}state`)).json();
  });

  await t.test("it says so when its server has gone", async () => {
    await demo.ended;
    await page.locator("#health", { hasText: "Not live" }).waitFor();
    assert.equal(await page.locator("#figures dd").innerText(), "unknown");
    await assertNotGreen(page);
    assert.match(await page.locator("#health").innerText(), /from \d\d:\d\d:\d\d, \d+ s ago/);
    assert.ok((await page.locator("main").evaluate((main) => getComputedStyle(main).opacity)) < 1);
  });

  await t.test("--open gave the desktop a private file that leads to its address", () => {
    const file = readFileSync(`${directory}/opened`, "utf8");
    assert.ok(readFileSync(file, "utf8").includes(`"0;url=${url}"`));
    assert.equal(statSync(file).mode & 0o077, 0);
  });

  await t.test("with 200 nodes, the zone in trouble is on the first screen and a click away", async () => {
    const zones = Array.from({ length: 20 }, (_, n) => ({ name: `zone-${n}`, is_complete: true, points: [], stops: { delivered: 0, failed: 0 } }));
    const node = (_, n) => ({ ...state.nodes[0], name: `node-${n}`, zone: `zone-${Math.floor(n / 10)}`, state: "ready" });
    const troubled_shards = [{ shard: 7, members: ["node-140"], leader: null, trouble: "stopped" }];
    const body = JSON.stringify({ ...well(state), zones, nodes: Array.from({ length: 200 }, node), troubled_shards });
    await page.route("**/state", (route) => route.fulfill({ contentType: "application/json", body }));
    await page.locator("#index a.bad", { hasText: "zone-14" }).waitFor();
    const isInView = (selector) => {
      const { top } = document.querySelector(selector).getBoundingClientRect();
      return -1 <= top && top < innerHeight;
    };
    for (const size of [PHONE, DESKTOP]) {
      await page.setViewportSize(size);
      assert.ok(await page.evaluate(isInView, "#index a.bad"));
    }
    assert.ok(!(await page.evaluate(isInView, "#zone-14")));
    await page.locator("#index a.bad").click();
    await page.waitForFunction(isInView, "#zone-14");
    assert.equal(await page.locator("#zones td", { hasText: /^node-\d+$/ }).count(), 200);
  });

  await t.test("with 200 nodes and every machine stopped, a redraw takes nothing away", async () => {
    let draws = 0;
    await page.route("**/state", (route) => route.fulfill({ json: port(well(state), ++draws) }));
    const redrawn = (wanted = draws + 2) => page.locator("#outcomes td", { hasText: new RegExp(`^(${wanted}|${wanted + 1}|${wanted + 2})$`) }).first().waitFor();
    await page.locator("#figures dd", { hasText: "1,197 or more" }).waitFor();
    await page.locator("#zone-3 h3 .bad", { hasText: "brakes within 20 ms: 62 of 63 · slowest 31.5 ms" }).waitFor();
    assert.equal(await page.locator("#stopped li.old", { hasText: "as of 9 s ago" }).count(), 1);

    const summary = page.locator("#stopped summary", { hasText: "zone-1:" });
    await summary.hover();
    await page.mouse.down();
    await redrawn();
    await page.mouse.up();
    const names = page.locator("#stopped details[open] p");
    await names.evaluate((list) => getSelection().setBaseAndExtent(list.firstChild, 0, list.firstChild, 10));
    await redrawn();
    assert.equal(await page.evaluate(() => String(getSelection())), "carrier/63");
    assert.match(await page.evaluate(() => document.activeElement.textContent), /^zone-1: 63 machines since/);
    await page.evaluate(() => scrollTo(0, 0));
    await shoot(page, "live-200");
    await page.setViewportSize({ width: 390, height: 1400 });
    assert.ok(await page.evaluate(fitsAcross));
    await shoot(page, "live-200-narrow");
    await page.setViewportSize(DESKTOP);
  });

  await t.test("failed stops are never a green zero unless every node counted none", async () => {
    const { nodes, equipment } = well(state);
    const zones = (is_complete) => well(state).zones.map((zone) => ({ ...zone, is_complete }));
    const late = { ...equipment, brakes: { [state.zones[0].name]: brakesOf(8, 8, 320) } };
    const troubles = [{ node: nodes[0].name, zone: nodes[0].zone, name: "stop_failed", detail: "it was late", advice: "look" }];
    for (const [change, health, figure, tone] of [
      [{}, "Healthy", "0", "good"],
      [{ healthy: false, troubles }, "Stops or resumes have failed", "1 or more", "bad"],
      [{ equipment: late }, "Brakes were late", "0", "good"],
      [{ holds: [{ zone: state.zones[0].name, what: "machines wait", command: "tidegate release restart" }] }, "Held for an operator", "0", "good"],
      [{ zones: zones(false) }, "may have failed unseen", "unknown", "warn"],
      [{ healthy: false, zones: zones(false), troubles: [{ ...troubles[0], name: "disk_short" }] }, "Degraded", "unknown", "warn"],
      [{ healthy: false, zones: zones(false), nodes: nodes.map((node) => ({ ...node, state: "silent" })) }, "No node answers", "unknown", "warn"],
    ]) {
      const body = JSON.stringify({ ...well(state), ...change });
      await page.route("**/state", (route) => route.fulfill({ contentType: "application/json", body }));
      await page.locator("#health", { hasText: health }).waitFor();
      const shown = page.locator("#figures dd").last();
      assert.deepEqual([await shown.innerText(), await shown.getAttribute("class")], [figure, tone]);
    }
  });

  await t.test("the page is green only while nothing on it is bad or unknown", async () => {
    const [base, zone] = [well(state), state.zones[0].name];
    const equipment = (change) => ({ equipment: { ...base.equipment, ...change } });
    const gateway = (change) => ({ troubled_gateways: [{ endpoint: "hoist/0", actor: "crane/0", zone, contact: "heard", is_tripped: false, not_braked: [], ...change }] });
    const stops = (max_ms) => ({ zones: base.zones.map((it) => ({ ...it, stops: { delivered: 9, failed: 0, p99_ms: 5, max_ms } })) });
    for (const [change, banner] of [
      [stops(25), "Stops took over 20 ms"],
      [gateway({ contact: "deaf" }), "Machines cannot be braked"],
      [gateway({ contact: "absent" }), "Machines without a gateway"],
      [gateway({ contact: null }), "Gateways are unknown"],
      [gateway({ is_tripped: true }), "Machines are tripped"],
      [gateway({ contact: "absent", not_braked: ["crane/0"] }), "Stopped machines are not braked"],
      [equipment({ is_forbidden: true }), "Brakes are unknown"],
      [equipment({ unknown_shards: 1, unknown_zones: [zone] }), "Brakes are unknown"],
      [equipment({ zones_lacking_brakes: [zone] }), "Brakes are unknown"],
      [equipment({ brakes: { [zone]: { ...brakesOf(8, 0, 3), untimed: 1 } } }), "Brakes are unknown"],
      [equipment({ brakes: { [zone]: { ...brakesOf(8, 0, 3), not_handed: 1 } } }), "Brakes were late"],
      [equipment({ lacks_withheld: true }), "Withheld messages are not all known"],
      [{ ...stops(5), ...equipment({ zones_with_stops: [] }) }, "Stopped machines are unknown"],
      [{ outcomes: [{ priority: "control", outcome: "refused", reason: "overloaded", count: 5 }] }, "Messages were refused"],
      [{ healthy: false }, "Degraded"],
    ]) {
      await page.route("**/state", (route) => route.fulfill({ json: { ...base, ...change } }));
      await see(page.locator("#health"), banner);
      await assertNotGreen(page);
      await page.route("**/state", (route) => route.fulfill({ json: { ...base, ...stops(20) } }));
      await page.locator("#health.good").waitFor();
      assert.equal(await page.locator("header, article h3, article td, #stopped, #withheld, #outcomes").locator(":scope.bad, :scope.warn, .bad, .warn").count(), 0);
      assert.equal(await page.title(), `Tidegate: ${state.cluster}`);
    }
  });

  await t.test("the list of troubles has the red ones first, and names dead nodes and failing zones", async () => {
    const base = well(state);
    const outcomes = [{ priority: "control", outcome: "missed", reason: "handler_failed", count: 3 }];
    const zones = base.zones.map((zone, at) => ({ ...zone, outcomes: at === 1 ? outcomes : [] }));
    const nodes = base.nodes.map((node, at) => ({ ...node, state: at < 2 ? "silent" : "ready" }));
    const trouble = (at, name, detail) => ({ node: nodes[at].name, zone: nodes[at].zone, name, detail, advice: "look" });
    const troubles = [trouble(0, "node_silent", "no answer"), trouble(1, "node_silent", "no answer"), trouble(2, "stop_failed", "it was late")];
    await page.route("**/state", (route) => route.fulfill({ json: { ...base, healthy: false, outcomes, zones, nodes, troubles } }));
    const rows = page.locator("#troubles li");
    await see(rows, `Messages were refused or missed: ${zones[1].name} (3 control missed: handler failed)`);
    await see(rows, /Degraded.*node-0 is silent, node-1 is silent/);
    await see(rows, "node-0, node-1: no answer");
    const tones = await rows.evaluateAll((all) => all.map((row) => row.className));
    assert.deepEqual(tones, tones.toSorted());
    await shoot(page, "live-troubles");
  });

  await t.test("counts that lack some records say so, and long names keep to their card", async () => {
    const brakes = { [state.zones[0].name]: brakesOf(16, 0, 3) };
    const equipment = { ...state.equipment, unknown_shards: 0, brakes, zones_lacking_brakes: [state.zones[0].name], lacks_withheld: true };
    const nodes = state.nodes.map((node, n) => ({ ...node, name: "n".repeat(40) + n }));
    await page.route("**/state", (route) => route.fulfill({ json: { ...state, nodes, equipment } }));
    await page.locator("#figures dd.warn", { hasText: "16 of 16 seen, others unknown" }).waitFor();
    await page.locator("#withheld li", { hasText: "or more" }).first().waitFor();
    await page.setViewportSize({ width: 390, height: 1400 });
    assert.ok(await page.evaluate(fitsAcross));
    await page.setViewportSize(DESKTOP);
  });

  await t.test("text stays text", async () => {
    const body = JSON.stringify(state, (_, value) => (typeof value === "string" ? MARKUP : value));
    await page.route("**/state", (route) => route.fulfill({ contentType: "application/json", body }));
    for (const part of ["#cluster", "#zones", "#outcomes", "#events", "#withheld"]) {
      await page.locator(part, { hasText: MARKUP }).waitFor();
    }
    assert.equal(await page.locator("img").count(), 0);
  });

  await t.test("the report draws each traffic with both faults", async () => {
    await page.goto(`file://${directory}/report.html`);
    assert.equal(await page.locator(".chart").count(), 5);
    assert.equal(await page.locator("rect.fault:visible").count(), 10);
    assert.ok((await page.locator('path.p50[d^="M"]').count()) > 0);
    assert.match(await page.locator("#verdict strong").innerText(), /\d+ stops/);
    await shoot(page, "report", true);
    await page.setViewportSize({ width: 390, height: 800 });
    assert.ok(await page.evaluate(fitsAcross));
    assert.ok((await page.locator(".chart text").first().boundingBox()).height >= 11);
    await shoot(page, "report-narrow", true);
  });
});
