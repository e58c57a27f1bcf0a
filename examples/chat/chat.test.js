import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { FaultProxy } from "../../clients/typescript/test/fault-proxy.js";
import { startCluster, TEST_OPTIONS, waitUntil } from "../../clients/typescript/test/support.js";
import { RESPONSE_TEXT, RESPONSE_WORDS } from "./scripted-model.js";
import { createRequestHandler } from "./server.js";

/** Yields only `releasedCount` words, so that each fault occurs at a known position. */
class GatedModel {
  releasedCount = 0;
  isGenerating = false;

  async *generateResponse({ signal }) {
    this.isGenerating = true;
    try {
      for (const [index, word] of RESPONSE_WORDS.entries()) {
        await waitUntil(`word ${index} is released`, () => index < this.releasedCount || signal.aborted);
        signal.throwIfAborted();
        yield word;
      }
    } finally {
      this.isGenerating = false;
    }
  }
}

async function openPage(context, url) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
  });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 620, height: 320 } });
  page.setDefaultTimeout(TEST_OPTIONS.timeout);
  await page.goto(url);
  return page;
}

test("chat page", TEST_OPTIONS, async (context) => {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  const origin = `http://127.0.0.1:${server.address().port}`;
  const { cluster, endpoints } = await startCluster(context, [`http.cors_origins=${origin}`]);
  const proxies = await Promise.all(endpoints.map((url) => FaultProxy.start(context, url)));
  const pageEndpoints = proxies.map(({ url }) => url);
  const model = new GatedModel();
  const generateResponse = (options) => model.generateResponse(options);
  server.on("request", createRequestHandler({ endpoints, pageEndpoints, generateResponse }));

  const page = await openPage(context, origin);
  const pageErrors = [];
  const readUrls = [];
  page.on("pageerror", (error) => pageErrors.push(error));
  page.on(
    "request",
    (request) => request.url().includes("live=sse") && readUrls.push(new URL(request.url())),
  );
  const getText = (selector) => page.locator(selector).last().textContent();
  const waitForStatus = (status) =>
    waitUntil(`the status is ${status}`, async () => (await getText(".status")).startsWith(status));
  const joinWords = (wordCount) => RESPONSE_WORDS.slice(0, wordCount).join("");
  const expectWords = async (wordCount) => {
    model.releasedCount = wordCount;
    const expected = joinWords(wordCount);
    await waitUntil(
      `${wordCount} words are shown`,
      async () => (await getText(".response")).length >= expected.length,
    );
    assert.equal(await getText(".response"), expected);
  };
  const sendPrompt = async (prompt) => {
    model.releasedCount = 0;
    await page.getByLabel("Message").fill(prompt);
    await page.getByRole("button", { name: "Send" }).click();
  };

  await context.test("continues from the saved offset after a reload", async () => {
    await sendPrompt("What happens if I reload?");
    await expectWords(8);
    await page.reload();
    await expectWords(16);
    const position = Number(readUrls.at(-1).searchParams.get("offset").split("_")[1]);
    assert.equal(position, Buffer.byteLength(joinWords(8)));
  });

  await context.test("continues after an outage of all connections", async () => {
    for (const proxy of proxies) {
      proxy.isRefusing = true;
      proxy.cutConnections();
    }
    await waitForStatus("Reconnecting");
    model.releasedCount = 30;
    for (const proxy of proxies) proxy.isRefusing = false;
    await expectWords(52);
    if (process.env.SCREENSHOT_PATH) await page.screenshot({ path: process.env.SCREENSHOT_PATH });
  });

  await context.test("continues after kill -9 of the node that it reads from", async () => {
    const killedOrigin = readUrls.at(-1).origin;
    model.releasedCount = 60;
    cluster.killNode(pageEndpoints.indexOf(killedOrigin));
    await expectWords(RESPONSE_WORDS.length);
    await waitForStatus("Completed");
    assert.notEqual(readUrls.at(-1).origin, killedOrigin);
  });

  await context.test("the stop button ends the response and its generation", async () => {
    await sendPrompt("<b>Stop</b> this one");
    await expectWords(5);
    await page.getByRole("button", { name: "Stop" }).click();
    await waitForStatus("Stopped");
    model.releasedCount = 6;
    await waitUntil("the generation ends", () => !model.isGenerating);
    await page.reload();
    await waitForStatus("Stopped");
    assert.deepEqual(await page.locator(".response").allTextContents(), [RESPONSE_TEXT, joinWords(5)]);
    assert.equal(await getText(".prompt"), "<b>Stop</b> this one");
    assert.ok(await page.getByRole("button", { name: "Send" }).isEnabled());
  });

  assert.deepEqual(pageErrors, []);
});
