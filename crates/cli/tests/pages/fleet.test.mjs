// What an operator does by the manual raises no false alarm on the live page.

import assert from "node:assert/strict";
import { appendFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { concern, figure, freePorts, rig, see, shoot } from "./rig.mjs";

const ENDPOINTS = ["hoist/0", "hoist/1", ...[0, 1, 2, 3, 4, 5].map((n) => `drive/${n}`)];
const CARRIER = '\n[[actors]]\ntype = "carrier"\ncount = 1\nequipment = true\nsets = ["quay"]\n\n[[endpoint]]\nname = "drive"\neach = "carrier"\n';

const stateOf = async (page) => (await fetch(`${page.url()}state`)).json();

test("a fleet", { timeout: 600_000 }, async (t) => {
  const { directory, start, run, watch } = await rig(t);
  await run(`init --port ${await freePorts(9)}`);
  const startNodes = async () => {
    const nodes = [0, 1, 2].map((n) => start(`node node-${n}`));
    await Promise.all(nodes.map((node) => node.says(/is ready/)));
    return nodes;
  };
  const nodes = await startNodes();
  await run(`key issue gateways ${ENDPOINTS.map((name) => `--endpoint ${name}`).join(" ")}`);
  const gateways = {};
  const attach = (name, key) => (gateways[name] = start(`watch --as ${name} --key keys/${key}.key`)).says(/attached/);
  await Promise.all(ENDPOINTS.map((name) => attach(name, "gateways")));
  const page = await watch(start("live --listen 127.0.0.1:0"));
  const toQuay = (kind) => run(`send quay ${kind} --broadcast --priority safety --within 10s`);
  // A default stop can overtake a resume.
  async function resume() {
    const none = figure(page, "Machines stopped").filter({ hasText: /^0$/ });
    for (let tries = 0; tries < 100 && !(await none.count()); tries++) await Promise.all([toQuay("resume"), sleep(500)]);
    await none.waitFor();
  }
  // A slow host makes real brakes late, so the tests ask only about commands that found no gateway.
  async function assertNoneWasMissed() {
    // A command counts as not handed over until its gateway has answered. One that never is stands for a minute.
    const notHanded = async () => (await stateOf(page)).equipment.brakes.main?.not_handed ?? 0;
    for (let tries = 0; tries < 50 && (await notHanded()); tries++) await sleep(200);
    assert.equal(await notHanded(), 0);
    const { outcomes } = await stateOf(page);
    assert.deepEqual(outcomes.filter(({ reason }) => reason === "not_attached"), []);
    await concern(page, /not braked|cannot be braked|unknown whether/).first().waitFor({ state: "detached" });
  }
  await see(figure(page, "Gateways heard"), /^8 of 8$/);
  await resume();

  await t.test("an added machine is stopped and waits for its gateway, and nothing has failed", async () => {
    writeFileSync(`${directory}/new.toml`, (await run("layout")).replace(/^This is version.*$/m, "") + CARRIER);
    assert.match(await run("apply -c new.toml --timeout 60"), /is in force/);
    await see(page.locator("#stopped summary"), /carrier\/6 .*stop from default stop$/);
    await see(concern(page, "Machines without a gateway"), "drive/6");
    await see(page.locator("#zone-0 .brakes"), "default stop");
    assert.equal(await concern(page, "not braked").count(), 0);
    assert.doesNotMatch(await run("status"), /NOT braked|not_attached/);
    assert.doesNotMatch(await run("history"), /stopped set/);
    await run("key issue new --endpoint drive/6");
    await attach("drive/6", "new");
    await see(figure(page, "Gateways heard"), /^9 of 9$/);
    await resume();
    await assertNoneWasMissed();
  });

  await t.test("a parked machine is shown as parked, also when it is off and its zone stops", async () => {
    await run("park carrier/5");
    await see(page.locator("#stopped summary"), "carrier/5 parked");
    await see(figure(page, "Parked"), /^1$/);
    gateways["drive/5"].kill("SIGKILL");
    await gateways["drive/5"].ended;
    await toQuay("stop");
    await see(figure(page, "Machines stopped"), /^8$/);
    await shoot(page, "fleet-parked");
    await resume();
    for (let tries = 0; tries < 300 && !/to drive\/5: unconfirmed/.test(await run("history")); tries++) await sleep(200);
    // The page reads the history twice a second.
    await sleep(2000);
    await assertNoneWasMissed();
    await see(page.locator("#stopped summary"), "carrier/5 parked");
  });

  await t.test("after a restart the machines are held, and a lift that the hold bars is shown", async () => {
    await Promise.all(nodes.map((node) => (node.kill("SIGKILL"), node.ended)));
    await startNodes();
    await see(page.locator("#stopped li"), "main: held");
    await see(figure(page, "Machines stopped"), "held");
    const barred = page.locator("#withheld li", { hasText: /restart withheld .*crane\/0/ });
    // On a slow machine a confirmation can go stale before the lift's turn.
    for (let tries = 0; tries < 30 && !(await barred.count()); tries++) {
      for (const kind of ["locked", "lift"]) await run(`send crane/0 ${kind} {"container":"MSKU-7"} --priority control --within 2s`);
      await sleep(1000);
    }
    await barred.waitFor();
  });
});

test("a stop that fails in a dead zone is shown there, whichever node was told of it", { timeout: 600_000 }, async (t) => {
  const { directory, start, run, watch } = await rig(t);
  const port = await freePorts(18);
  await run(`init --port ${port}`);
  const node = (n) => `\n[[node]]\nname = "node-${n}"\naddress = "127.0.0.1:${port + 3 * n}"\nzone = "yard"\n`;
  appendFileSync(`${directory}/cluster.toml`, [3, 4, 5].map(node).join("") + CARRIER.replace("count = 1", 'count = 1\nzone = "yard"'));
  const nodes = [0, 1, 2, 3, 4, 5].map((n) => start(`node node-${n}`));
  await Promise.all(nodes.map((it) => it.says(/is ready/)));
  const page = await watch(start("live --listen 127.0.0.1:0"));
  await Promise.all(nodes.slice(3).map((it) => (it.kill("SIGKILL"), it.ended)));
  const failed = concern(page, "Stops or resumes have failed");
  for (let tries = 0; tries < 30 && !(await failed.count()); tries++) await run("send carrier/6 stop --priority safety --within 1s");
  assert.deepEqual(await failed.locator("a").allInnerTexts(), ["yard"]);
});
