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
    state = await (await fetch(`${url}state`)).json();
  });

  await t.test("it says so when its server has gone", async () => {
    await ended;
    await page.locator("#health", { hasText: "Not live" }).waitFor();
    assert.equal(await page.locator("#figures dd").innerText(), "unknown");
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

  await t.test("failed stops are never a green zero unless every node counted none", async () => {
    const nodes = state.nodes.map((node) => ({ ...node, state: "ready" }));
    const zones = (is_complete) => state.zones.map((zone) => ({ ...zone, is_complete, stops: { delivered: 0, failed: 0 } }));
    const well = { ...state, nodes, zones: zones(true), healthy: true, troubles: [], troubled_shards: [] };
    const troubles = [{ node: nodes[0].name, name: "stop_failed", detail: "it was late", advice: "look" }];
    for (const [change, health, figure, tone] of [
      [{}, "Healthy", "0", "good"],
      [{ healthy: false, troubles }, "Stops have failed", "1 or more", "bad"],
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

  await t.test("text stays text", async () => {
    const body = JSON.stringify(state, (_, value) => (typeof value === "string" ? MARKUP : value));
    await page.route("**/state", (route) => route.fulfill({ contentType: "application/json", body }));
    for (const part of ["#cluster", "#zones", "#outcomes", "#events"]) {
      await page.locator(part, { hasText: MARKUP }).waitFor();
    }
    assert.equal(await page.locator("img").count(), 0);
  });

  await t.test("the report draws each traffic with both faults", async () => {
    await page.goto(`file://${directory}/report.html`);
    assert.equal(await page.locator("svg").count(), 5);
    assert.equal(await page.locator("rect.fault:visible").count(), 10);
    assert.ok((await page.locator('path.p50[d^="M"]').count()) > 0);
  });

  assert.deepEqual(problems, []);
});
