// The live page while drills run, and their reports.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { PHONE, assertNotGreen, concern, figure, fitsAcross, rig, see, shoot } from "./rig.mjs";

const terminal = (duration, gateways = true) => `
name = "pages"
warmup = "0s"
duration = "${duration}"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 6, cranes = 2, planners = 4, gateways = ${gateways} }
`;
const stops = (terms) => `{ name = "stop", kind = "stop", from = "client", priority = "safety", ${terms} }`;
const LIFTS = '{ name = "lift", kind = "lift", from = "planner", rate = 100, priority = "control", deadline = "100ms" }';

// Each runs for far longer than its test needs.
async function watchDrill({ directory, start, watch }, name, rest, gateways) {
  writeFileSync(`${directory}/${name}.toml`, terminal("10m", gateways) + rest);
  return watch(start(`drill ${name}.toml --live`));
}

// With the cells of each row of its faults.
async function report(t, rest) {
  const { directory, run, open } = await rig(t);
  writeFileSync(`${directory}/drill.toml`, terminal("10s") + rest);
  await run("drill drill.toml --virtual --html report.html");
  const page = await open(`file://${directory}/report.html`);
  const cells = (rows) => rows.map((row) => Object.fromEntries([...row.children].map((cell) => [cell.dataset.head ?? "fault", cell.textContent])));
  return [page, await page.locator("#faults tbody tr").evaluateAll(cells)];
}

test("stops that meet their own deadline but take over 20 ms are not green", async (t) => {
  const rest = `traffic = [${stops('rate = 5, deadline = "5s"')}]
    fault = [{ at = "0s", do = "slow-disk", nodes = "zone:1", delay = "30ms" }]`;
  const page = await watchDrill(await rig(t), "slow", rest, false);
  await see(concern(page, "Stops took over 20 ms"), "zone-1");
  await see(page.locator("#zone-1 h3 .warn"), "slowest");
  await assertNotGreen(page);
  // These stops are no trips, so nothing says that they stop a machine.
  await see(figure(page, "Machines stopped"), "unknown");
  await shoot(page, "slow");
});

test("a zone whose disks hang does not serve, its brakes are unknown and its machines are tripped", async (t) => {
  const rest = `traffic = [${stops('rate = 6, deadline = "200ms", resume_after = "300ms", start = "3s"')}]
    fault = [{ at = "0s", do = "slow-disk", nodes = "zone:1", delay = "10m" }]`;
  const page = await watchDrill(await rig(t), "hung", rest);
  await see(page.locator("#stopped summary"), "zone-1: 4 machines braked by a trip");
  await see(figure(page, "Shards serving"), /^5 of 10$/);
  await see(figure(page, "Brakes within"), "others unknown");
  await see(page.locator("#zone-1 .brakes"), "unknown");
  await see(page.locator("#health.bad"), "Shards not serving");
  await shoot(page, "hung");
  await page.setViewportSize(PHONE);
  await shoot(page, "hung-narrow");
});

test("a resume is no brake, whatever its name", async (t) => {
  const tools = await rig(t);
  const counts = ["", ', resume_after = "400ms"'].map(async (resumes, number) => {
    const terms = `rate = 2, arrival = "periodic", local = 1.0, deadline = "5s", start = "2s", stop = "5s"${resumes}`;
    const page = await watchDrill(tools, `resumes-${number}`, `traffic = [${stops(terms)}]`);
    const counted = async () => {
      const lines = (await page.locator(".brakes").allInnerTexts()).join();
      return (lines.match(/(?<=\d of )\d+|\d+(?= untimed)/g) ?? []).reduce((sum, count) => sum + Number(count), 0);
    };
    // Six stops go to four machines each.
    for (let tries = 0; tries < 300 && (await counted()) < 24; tries++) await sleep(200);
    await see(figure(page, "Machines stopped"), resumes ? /^0$/ : /^8$/);
    await sleep(2000);
    return counted();
  });
  assert.deepEqual(await Promise.all(counts), [24, 24]);
});

test("what a lossy network fails is not charged to a clock step", async (t) => {
  const [page, [step, none]] = await report(t, `traffic = [${stops('rate = 20, deadline = "20ms"')}]
    network = { loss = 0.3, delay = "3ms", jitter = "3ms" }
    fault = [{ at = "1s", do = "clock-step", nodes = [5], by = "1s", lasts = "100ms" }]`);
  assert.match(step["stops failed"], /^0 of \d+$/);
  assert.equal(step["longest outage"], "-");
  assert.equal(none.fault, "no fault");
  assert.ok(Number(none["stops failed"]) > 100);
  assert.match(await page.locator("#verdict strong").innerText(), new RegExp(` ${none["stops failed"]} were not confirmed`, "i"));
  await shoot(page, "report-innocent", true);
});

test("a dead zone that no stop met has no outage, and shows its cost to lifts", async (t) => {
  const [, [kill]] = await report(t, `traffic = [${LIFTS}]
    fault = [{ at = "2s", do = "kill", nodes = "zone:0", lasts = "4s" }]`);
  assert.deepEqual([kill["stops failed"], kill["longest outage"]], ["-", "-"]);
  assert.ok(parseInt(kill["others failed"]) > 100);
});

test("a report is not green if stops missed the machines of dead gateways", async (t) => {
  const [page, [kill, none]] = await report(t, `traffic = [${stops('rate = 10, deadline = "20ms"')}]
    fault = [{ at = "1s", do = "kill-gateway", nodes = [0, 1] }]`);
  assert.ok(Number(kill["not braked"]) > 10 && none["not braked"] === "0");
  assert.match(await page.locator("#verdict strong").innerText(), new RegExp(` ${kill["not braked"]} did NOT brake`));
  assert.doesNotMatch(await page.locator("#verdict").innerText(), /\(100%\) braked/);
  assert.equal(await page.locator("#verdict").getAttribute("class"), "fault");
});

test("on a phone every fault has its label, and every cell of their table is on the screen", async (t) => {
  const times = [1, 1.2, 1.4, 3, 5, 8.5, 9.9];
  const faults = times.map((at, n) => `{ at = "${at * 1000}ms", do = "pause", nodes = [${n % 6}], lasts = "100ms" }`);
  const [page] = await report(t, `traffic = [${stops('rate = 0.5, deadline = "20ms"')}]\nfault = [${faults}]`);
  assert.equal(await page.locator("#faults", { hasText: /\b0 ms/ }).count(), 0);
  await page.setViewportSize(PHONE);
  const boxes = (all) => all.map((it) => ({ text: it.textContent, ...it.getBoundingClientRect().toJSON() }));
  const labels = await page.locator(".chart .label").evaluateAll(boxes);
  const named = labels.map(({ text }) => text.match(/\d+/g).map(Number)).flatMap(([first, last = first]) => times.map((_, n) => n + 1).slice(first - 1, last));
  assert.deepEqual(named, [1, 2, 3, 4, 5, 6, 7]);
  assert.ok(labels.every(({ right }, at) => right <= (labels[at + 1]?.left ?? PHONE.width)));
  const cells = await page.locator('#faults td[data-head="not braked"]').evaluateAll(boxes);
  assert.ok(cells.length === 8 && cells.every(({ width, right }) => width > 0 && right <= PHONE.width));
  assert.ok(await page.evaluate(fitsAcross));
  await shoot(page, "report-faults-narrow", true);
});
