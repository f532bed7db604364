// The live page and the drill report, in a real browser. `.ci/pages` runs this.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { chromium } from "playwright-core";

const MARKUP = '<img src="x" onerror="document.body.remove()">';

const fitsAcross = () => document.documentElement.scrollWidth <= innerWidth;

// SHOTS names a directory for screenshots.
const shoot = (page, name, fullPage) => process.env.SHOTS && page.screenshot({ path: `${process.env.SHOTS}/${name}.png`, fullPage });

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
    unheard_s: zone === 19 ? 9 : null,
  }));
  const brake = (late) => ({ in_time: 63 - late, late, not_handed: 0, max_ms: late ? 31.5 : 6.2, points: [[900, late ? 31.5 : 6.2]] });
  const brakes = Object.fromEntries(zones.map(({ name }, zone) => [name, brake(Number(zone === 3))]));
  return {
    ...state,
    zones,
    nodes: each(200, (n) => ({ ...state.nodes[0], name: `node-${n}`, zone: `zone-${Math.floor(n / 10)}`, state: "ready", backlog: draws })),
    troubles: [],
    troubled_shards: [],
    outcomes: state.outcomes.map((outcome) => ({ ...outcome, count: draws })),
    equipment: { ...state.equipment, unknown_shards: 1, stopped, brakes },
  };
}

test("the demo's pages", async (t) => {
  const args = ["--disable-background-networking", "--disable-component-update", "--disable-quic"];
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args });
  const directory = mkdtempSync(`${tmpdir()}/tidegate-pages-`);
  // Stands in for the desktop's opener, and notes what it was given.
  writeFileSync(`${directory}/xdg-open`, `#!/bin/sh\nprintf %s "$1" >${directory}/opened\n`, { mode: 0o755 });
  const demo = spawn(process.env.TIDEGATE, ["demo", "--open", "--html", `${directory}/report.html`], {
    env: { ...process.env, PATH: `${directory}:${process.env.PATH}` },
    stdio: ["ignore", "ignore", "pipe"],
  });
  const ended = once(demo, "exit");
  t.after(async () => {
    demo.kill();
    await browser.close();
    rmSync(directory, { recursive: true });
  });
  const [said] = await once(createInterface(demo.stderr), "line");
  const url = said.match(/http:\S+/)[0];

  const [page, problems] = [await browser.newPage(), []];
  page.on("pageerror", (error) => problems.push(error));
  page.on("request", (request) => /^(data|file):/.test(request.url()) || request.url().startsWith(url) || problems.push(request.url()));
  await page.goto(url);
  let state;

  await t.test("the live page shows stops, outcomes, nodes and a takeover", async () => {
    await page.locator("#events", { hasText: "took over" }).waitFor();
    await page.locator("#outcomes tr", { hasText: "missed: constraint" }).waitFor();
    await page.locator('#zones path.p50[d^="M"]').first().waitFor({ state: "attached" });
    assert.equal(await page.locator("#zones svg text.bad", { hasText: "20 ms" }).count(), 2);
    assert.equal(await page.locator("#zones td", { hasText: /^node-\d$/ }).count(), 6);
    await page.locator("#withheld li", { hasText: /requires withheld \d+ × / }).waitFor();
    await page.locator(".watched", { hasText: /in the \d+ s watched so far/ }).first().waitFor();
    await shoot(page, "live");
    state = await (await fetch(`${url}state`)).json();
  });

  await t.test("it says so when its server has gone", async () => {
    await ended;
    await page.locator("#health", { hasText: "Not live" }).waitFor();
    assert.equal(await page.locator("#figures dd").innerText(), "unknown");
    assert.match(await page.locator("#health").innerText(), /from \d\d:\d\d:\d\d, \d+ s ago/);
    assert.ok((await page.locator("main").evaluate((main) => getComputedStyle(main).opacity)) < 1);
  });

  await t.test("--open gave the desktop its address", () => {
    assert.equal(readFileSync(`${directory}/opened`, "utf8"), url);
  });

  await t.test("with 200 nodes, the zone in trouble is on the first screen and a click away", async () => {
    const zones = Array.from({ length: 20 }, (_, n) => ({ name: `zone-${n}`, is_complete: true, points: [], stops: { delivered: 0, failed: 0 } }));
    const node = (_, n) => ({ ...state.nodes[0], name: `node-${n}`, zone: `zone-${Math.floor(n / 10)}`, state: "ready" });
    const troubled_shards = [{ shard: 7, members: ["node-140"], leader: null, trouble: "stopped" }];
    const body = JSON.stringify({ ...state, zones, nodes: Array.from({ length: 200 }, node), troubles: [], troubled_shards });
    await page.route("**/state", (route) => route.fulfill({ contentType: "application/json", body }));
    await page.locator("#index a.bad", { hasText: "zone-14" }).waitFor();
    const isInView = (selector) => {
      const { top } = document.querySelector(selector).getBoundingClientRect();
      return -1 <= top && top < innerHeight;
    };
    assert.ok(await page.evaluate(isInView, "#index a.bad"));
    assert.ok(!(await page.evaluate(isInView, "#zone-14")));
    await page.locator("#index a.bad").click();
    await page.waitForFunction(isInView, "#zone-14");
    assert.equal(await page.locator("#zones td", { hasText: /^node-\d+$/ }).count(), 200);
  });

  await t.test("with 200 nodes and every machine stopped, a redraw takes nothing away", async () => {
    let draws = 0;
    await page.route("**/state", (route) => route.fulfill({ json: port(state, ++draws) }));
    const redrawn = (wanted = draws + 2) => page.locator("#outcomes td", { hasText: new RegExp(`^(${wanted}|${wanted + 1}|${wanted + 2})$`) }).first().waitFor();
    await page.locator("#figures dd", { hasText: "1,197 or more" }).waitFor();
    await page.locator("#zone-3 h3 .bad", { hasText: "62 of 63 brakes within 20 ms · slowest 31.5 ms" }).waitFor();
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
    await page.setViewportSize({ width: 1280, height: 720 });
  });

  await t.test("failed stops are never a green zero unless every node counted none", async () => {
    const nodes = state.nodes.map((node) => ({ ...node, state: "ready" }));
    const zones = (is_complete) => state.zones.map((zone) => ({ ...zone, is_complete, stops: { delivered: 0, failed: 0 } }));
    const well = { ...state, nodes, zones: zones(true), healthy: true, troubles: [], troubled_shards: [], equipment: { ...state.equipment, brakes: {} } };
    const late = { ...state.equipment, brakes: { [state.zones[0].name]: { in_time: 8, late: 8, not_handed: 0, max_ms: 320, points: [] } } };
    const troubles = [{ node: nodes[0].name, name: "stop_failed", detail: "it was late", advice: "look" }];
    for (const [change, health, figure, tone] of [
      [{}, "Healthy", "0", "good"],
      [{ healthy: false, troubles }, "Stops or resumes have failed", "1 or more", "bad"],
      [{ equipment: late }, "Brakes were late", "0", "good"],
      [{ zones: zones(false) }, "may have failed unseen", "unknown", "warn"],
      [{ healthy: false, zones: zones(false) }, "Degraded", "unknown", "warn"],
      [{ healthy: false, zones: zones(false), nodes: nodes.map((node) => ({ ...node, state: "silent" })) }, "No node answers", "unknown", "warn"],
    ]) {
      const body = JSON.stringify({ ...well, ...change });
      await page.route("**/state", (route) => route.fulfill({ contentType: "application/json", body }));
      await page.locator("#health", { hasText: health }).waitFor();
      const shown = page.locator("#figures dd").last();
      assert.deepEqual([await shown.innerText(), await shown.getAttribute("class")], [figure, tone]);
    }
  });

  await t.test("counts that lack some records say so, and long names keep to their card", async () => {
    const brakes = { [state.zones[0].name]: { in_time: 16, late: 0, not_handed: 0, max_ms: 3, points: [] } };
    const equipment = { ...state.equipment, unknown_shards: 0, brakes, lacks_brakes: true, lacks_withheld: true };
    const nodes = state.nodes.map((node, n) => ({ ...node, name: "n".repeat(40) + n }));
    await page.route("**/state", (route) => route.fulfill({ json: { ...state, nodes, equipment } }));
    await page.locator("#figures dd.warn", { hasText: "16 of 16 seen, others unknown" }).waitFor();
    await page.locator("#withheld li", { hasText: "or more" }).first().waitFor();
    await page.setViewportSize({ width: 390, height: 1400 });
    assert.ok(await page.evaluate(fitsAcross));
    await page.setViewportSize({ width: 1280, height: 720 });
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

  assert.deepEqual(problems, []);
});
