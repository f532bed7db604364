// The live page of a small quay, whose nodes and gateways are real processes.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { constants, openSync, readSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { DESKTOP, PHONE, assertNotGreen, concern, figure, freePorts, rig, see, shoot } from "./rig.mjs";

const ENDPOINTS = ["hoist/0", "hoist/1", ...[0, 1, 2, 3, 4, 5].map((n) => `drive/${n}`)];

test("a quay", { timeout: 600_000 }, async (t) => {
  const { directory, start, run, watch } = await rig(t);
  const port = await freePorts(9);
  await run(`init --port ${port}`);
  const nodes = [];
  const startNodes = (...numbers) => Promise.all(numbers.map((n) => (nodes[n] = start(`node node-${n}`)).says(/is ready/)));
  const kill = (...children) => Promise.all(children.map((child) => (child.kill("SIGKILL"), child.ended)));
  await startNodes(0, 1, 2);
  await run(`key issue gateways ${ENDPOINTS.map((name) => `--endpoint ${name}`).join(" ")}`);
  await run("key issue blind --any-target");
  const live = (key) => watch(start(`live --listen 127.0.0.1:0 --key keys/${key}.key`));
  const gateways = {};
  const attach = (name) => (gateways[name] = start(`watch --as ${name} --key keys/gateways.key`)).says(/attached/);
  const toQuay = (kind) => run(`send quay ${kind} --broadcast --priority safety --within 5s`);
  // A default stop can overtake a resume.
  async function resumeUntil(shown) {
    for (let tries = 0; tries < 100 && !(await shown.count()); tries++) await Promise.all([toQuay("resume"), sleep(500)]);
    await shown.waitFor();
  }
  async function assertMetric(series, wanted) {
    const texts = () => Promise.all([0, 3, 6].map(async (n) => (await fetch(`http://127.0.0.1:${port + n}/metrics`)).text()));
    const total = async () => (await texts()).flatMap((text) => text.split("\n")).filter((line) => line.startsWith(`${series} `)).reduce((sum, line) => sum + Number(line.split(" ")[1]), 0);
    // A shard has no leader, or two, while it changes hands.
    for (let tries = 0; tries < 100 && (await total()) !== wanted; tries++) await sleep(200);
    assert.equal(await total(), wanted);
  }
  const page = await live("operator");

  await t.test("machines that have no gateway yet are not green", async () => {
    await see(concern(page, "Machines without a gateway cannot be braked"), "hoist/0");
    await assertNotGreen(page);
    await Promise.all(ENDPOINTS.map(attach));
    await see(figure(page, "Gateways heard"), /^8 of 8$/);
    await concern(page, "cannot be braked").waitFor({ state: "detached" });
    await assertMetric('tidegate_gateways{contact="heard"}', 8);
  });

  await t.test("a key that may not read the brakes is not green", async () => {
    const blind = await live("blind");
    await see(blind.locator("#stopped"), "may not read");
    await see(figure(blind, "Gateways heard"), /^8 of 8$/);
    await concern(blind, "Brakes are unknown").waitFor();
    assert.equal(await figure(blind, "Brakes within").innerText(), "unknown");
    await assertNotGreen(blind);
    await blind.close();
  });

  await t.test("a lift shows as held while it is, and not once it has gone", async () => {
    start('send crane/0 lift {"container":"MSKU-7"} --priority control --within 10m');
    await see(page.locator("#withheld li"), /twistlock\/requires holds 1 × lift now.*crane\/0.*MSKU-7/);
    await shoot(page, "quay-held");
    // On a slow machine a confirmation can go stale before the lift's turn.
    while (await page.locator("#withheld li", { hasText: "holds" }).count()) {
      await run('send crane/0 locked {"container":"MSKU-7"} --priority control --within 5s');
      await sleep(500);
    }
  });

  await t.test("the slowest brake is the late one", async () => {
    gateways["hoist/1"].kill("SIGSTOP");
    await toQuay("stop");
    await sleep(200);
    gateways["hoist/1"].kill("SIGCONT");
    await see(page.locator("#zone-0 .brakes.bad"), /of 8.* slowest (\d{4,}|[2-9]\d\d)\.\d ms/);
    await toQuay("resume");
    await see(figure(page, "Machines stopped"), /^0$/);
  });

  await t.test("a stopped machine whose gateway is dead is not braked, for as long as the stop stands", async () => {
    gateways["hoist/0"].kill("SIGKILL");
    await toQuay("stop");
    // This page has seen no failure, as if the stop were long ago.
    const later = await live("operator");
    await see(later.locator("#health.bad"), "Stopped machines are not braked");
    await see(figure(later, "Machines stopped"), /^7; 1 NOT braked$/);
    await see(later.locator("#stopped summary"), "crane/0 NOT braked");
    assert.equal(await later.locator("#stopped li", { hasText: "crane/0" }).count(), 1);
    await shoot(later, "quay-not-braked");
    await later.close();
    assert.match(await run("status"), /NOT braked.* hoist\/0/);
    await assertMetric("tidegate_not_braked", 1);
  });

  await t.test("a gateway that attaches again is braked, and is no late brake", async () => {
    const later = await live("operator");
    await see(figure(later, "Machines stopped"), /^7; 1 NOT braked$/);
    await attach("hoist/0");
    await see(figure(later, "Machines stopped"), /^8$/);
    await see(later.locator("#zone-0 .brakes"), "default stop");
    assert.doesNotMatch(await later.locator("#zone-0 .brakes").innerText(), /\d of \d/);
    assert.equal(await concern(later, "Brakes were late").count(), 0);
    await later.close();
  });

  await t.test("dead gateways are red although nothing is sent, also on a phone's first screen", async () => {
    Object.values(gateways).forEach((gateway) => gateway.kill("SIGKILL"));
    await see(page.locator("#health.bad"), "Machines cannot be braked");
    await see(figure(page, "Gateways heard"), /^0 of 8$/);
    await see(concern(page, "Machines cannot be braked"), "hoist/0 is silent");
    assert.match(await page.title(), /^✖ Machines cannot be braked/);
    await shoot(page, "quay-dead");
    await page.setViewportSize(PHONE);
    const { y, height } = await concern(page, "Machines cannot be braked").boundingBox();
    assert.ok(y + height < PHONE.height / 2);
    await shoot(page, "quay-dead-narrow");
    await page.setViewportSize(DESKTOP);
    const status = await run("status");
    assert.match(status, /8 of 8 machines CANNOT be braked/);
    await assertMetric('tidegate_gateways{contact="silent"}', 8);
  });

  await t.test("a machine whose gateway's program hangs is not braked, until that program goes on", async () => {
    await Promise.all(ENDPOINTS.slice(1).map(attach));
    // `watch` takes nothing while its last line lies unread.
    execFileSync("mkfifo", [`${directory}/pipe`]);
    const pipe = openSync(`${directory}/pipe`, constants.O_RDWR | constants.O_NONBLOCK);
    const untilBlocked = (step) => assert.throws(() => { for (;;) step(); }, { code: "EAGAIN" });
    const startReading = () => setInterval(() => untilBlocked(() => readSync(pipe, Buffer.alloc(4096))), 5).unref();
    const reading = startReading();
    gateways["hoist/0"] = start("watch --as hoist/0 --key keys/gateways.key", {}, openSync(`${directory}/pipe`, "w"));
    await see(figure(page, "Gateways heard"), /^8 of 8$/);
    await see(figure(page, "Machines stopped"), /^8$/);
    clearInterval(reading);
    try {
      await resumeUntil(concern(page, "hoist/0 is hung"));
      await assertNotGreen(page);
      await toQuay("stop");
      await see(figure(page, "Machines stopped"), /^7; 1 NOT braked$/);
      await see(page.locator("#stopped summary"), "crane/0 NOT braked");
      await see(concern(page, "Machines cannot be braked"), "hoist/0 is hung");
      assert.match(await run("status"), /NOT braked.* hoist\/0/);
    } finally {
      startReading();
    }
    await see(figure(page, "Gateways heard"), /^8 of 8$/);
    await see(figure(page, "Machines stopped"), /^8$/);
  });

  await t.test("a dead gateway's last trip brakes nothing", async () => {
    await resumeUntil(figure(page, "Machines stopped").filter({ hasText: /^0$/ }));
    await kill(nodes[0], nodes[1]);
    await toQuay("stop");
    const tripped = page.locator("#stopped summary", { hasText: "braked by a trip" });
    await tripped.waitFor();
    await kill(...Object.values(gateways));
    await startNodes(0, 1);
    await tripped.waitFor({ state: "detached" });
  });

  await t.test("a machine that was not braked is unknown, and not stopped, once no replica can tell", async () => {
    await toQuay("stop");
    await see(page.locator("#stopped summary"), "8 machines NOT braked");
    await page.locator("#stopped li", { hasText: "not serve or answer" }).waitFor({ state: "detached" });
    // The page reads the stops apart from the brakes.
    const stops = async () => (await (await fetch(`${page.url()}state`)).json()).equipment.stopped.flatMap((group) => group.actors);
    for (let tries = 0; tries < 300 && (await stops()).length < 8; tries++) await sleep(200);
    await kill(...nodes);
    await see(page.locator("#health.bad"), "No node answers");
    const rows = await page.locator("#stopped summary").allInnerTexts();
    assert.ok(rows.length > 0 && rows.every((row) => row.includes("unknown whether braked")), rows.join("\n"));
    await shoot(page, "quay-unknown");
  });
});
