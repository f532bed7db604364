// What the browser tests share. They wait for what the page must come to show, and time nothing.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";

import { chromium } from "playwright-core";

export const PHONE = { width: 390, height: 660 };
export const DESKTOP = { width: 1280, height: 720 };
const PATIENCE_MS = 60_000;

export const fitsAcross = () => document.documentElement.scrollWidth <= innerWidth;

// SHOTS names a directory for screenshots.
export const shoot = (page, name, fullPage) => process.env.SHOTS && page.screenshot({ path: `${process.env.SHOTS}/${name}.png`, fullPage });

export const figure = (page, name) => page.locator("#figures div", { hasText: name }).locator("dd");
export const see = (locator, hasText) => locator.filter({ hasText }).first().waitFor();
export const concern = (page, text) => page.locator("#troubles li", { hasText: text });

// The banner and the tab's title both tell of trouble.
export async function assertNotGreen(page) {
  assert.match(await page.locator("#health").getAttribute("class"), /^(warn|bad)$/);
  assert.match(await page.title(), /^[⚠✖] /);
}

// So many ports in a row that are free, below those that the system hands out.
export async function freePorts(length, first = 20000 + 9 * (process.pid % 1000)) {
  const sockets = Array.from({ length }, (_, n) => createSocket("udp4").bind(first + n, "127.0.0.1"));
  const bound = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
  await Promise.all(sockets.map((socket) => once(socket.close(), "close")));
  return bound.every(({ status }) => status === "fulfilled") ? first : freePorts(length, first + length);
}

// A browser and a directory, in which `tidegate` runs. All is gone after the test.
export async function rig(t) {
  const args = ["--disable-background-networking", "--disable-component-update", "--disable-quic"];
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args });
  const [directory, children, errors] = [mkdtempSync(`${tmpdir()}/tidegate-pages-`), [], []];
  t.after(async () => {
    await Promise.all(children.map((child) => (child.kill(), child.kill("SIGCONT"), child.ended)));
    await browser.close();
    rmSync(directory, { recursive: true });
    assert.deepEqual(errors, []);
  });

  function start(line, env, output = "pipe") {
    const child = spawn(process.env.TIDEGATE, line.split(" "), { cwd: directory, env: { ...process.env, ...env }, stdio: ["pipe", output, "pipe"] });
    children.push(child);
    child.ended = once(child, "close");
    child.lines = [];
    const listeners = [];
    for (const stream of [child.stdout, child.stderr].filter(Boolean)) {
      createInterface(stream).on("line", (said) => (child.lines.push(said), listeners.forEach((listener) => listener())));
    }
    child.says = (pattern) =>
      new Promise((resolve, reject) => {
        const look = () => child.lines.map((said) => said.match(pattern)).filter(Boolean).forEach(([found]) => resolve(found));
        listeners.push(look);
        look();
        child.ended.then(() => reject(new Error(`${line} ended with:\n${child.lines.join("\n")}`)));
      });
    return child;
  }

  async function run(line) {
    const child = start(line);
    await child.ended;
    return child.lines.join("\n");
  }

  async function open(url) {
    const page = await browser.newPage({ viewport: DESKTOP });
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => errors.push(error));
    page.on("request", (request) => /^(data|file):/.test(request.url()) || request.url().startsWith(url) || errors.push(request.url()));
    await page.goto(url);
    return page;
  }

  return { directory, start, run, open, watch: async (child) => open(await child.says(/http:\S+/)) };
}
