import assert from "node:assert/strict";
import { FaultProxy } from "../../../clients/typescript/test/fault-proxy.js";
import { waitUntil } from "../../../clients/typescript/test/support.js";
import { RESPONSE_TEXT, RESPONSE_WORDS } from "../scripted-model.js";
import { createRequestHandler } from "../server.js";
import { testInBrowsers } from "./browser.js";
import { clickButton, GatedModel, getInput, getTexts, joinWords, waitForText } from "./chat-support.js";

testInBrowsers("chat page", async (context, { cluster, endpoints, server, origin, openPage, pageErrors }) => {
  const proxies = await Promise.all(endpoints.map((url) => FaultProxy.start(context, url)));
  // With one endpoint, all tabs share six connections. The last test adds the others.
  const pageEndpoints = [proxies[0].url];
  const model = new GatedModel();
  const generateResponse = (options) => model.generateResponse(options);
  const handleRequest = createRequestHandler({
    endpoints,
    pageEndpoints,
    generateResponse,
    identifyUser: () => "test",
  });
  let isRefusingTurns = false;
  const turnUrls = [];
  server.on("request", (request, response) => {
    if (request.url.includes("/turns/")) turnUrls.push(origin + request.url);
    if (request.url.includes("/turns/") && isRefusingTurns) return request.socket.destroy();
    handleRequest(request, response);
  });

  let page = await openPage(origin.replace("127.0.0.1", "localhost"));
  const expectWords = async (wordCount, pages = [page]) => {
    model.releasedCount = wordCount;
    for (const tab of pages) {
      await waitForText(tab, ".response", joinWords(wordCount));
      assert.equal((await getTexts(tab, ".response")).at(-1), joinWords(wordCount));
    }
  };
  const sendPrompt = async (prompt, tab = page) => {
    model.releasedCount = 0;
    await tab.bringToFront();
    await tab.type("input", prompt);
    await clickButton(tab, "#send");
  };

  await context.test("works at localhost, and continues after a reload", async () => {
    await sendPrompt("What happens if I reload?");
    await expectWords(8);
    await page.reload();
    await expectWords(12);
  });

  await context.test("shows the conversation on a return visit", async () => {
    const url = page.url();
    await page.close();
    page = await openPage(url);
    await expectWords(16);
  });

  for (const [fault, flagName, methodName] of [
    ["an outage", "isRefusing", "cutConnections"],
    ["a silent drop", "isSilencing", "silenceConnections"],
  ]) {
    await context.test(`every tab says Reconnecting during ${fault}, and then continues`, async () => {
      const pages = [page, await openPage(page.url())];
      await expectWords(model.releasedCount, pages);
      proxies[0][flagName] = true;
      proxies[0][methodName]();
      for (const tab of pages) await waitForText(tab, ".status", "Reconnecting");
      model.releasedCount += 9;
      proxies[0][flagName] = false;
      await expectWords(model.releasedCount + 9, pages);
      for (const tab of pages) await waitForText(tab, ".status", "Streaming");
      await pages[1].close();
      if (process.env.SCREENSHOT_PATH) await page.screenshot({ path: process.env.SCREENSHOT_PATH });
    });
  }

  await context.test("eight tabs follow the response, also after the first one closes", async () => {
    const pages = [];
    while (pages.length < 7) pages.push(await openPage(page.url()));
    await expectWords(60, [page, ...pages]);
    await page.close();
    await expectWords(RESPONSE_WORDS.length, pages);
    for (const tab of pages) await waitForText(tab, ".status", "Completed");
    page = pages.pop();
    for (const tab of pages) await tab.close();
  });

  await context.test("seven tabs follow a conversation each", async () => {
    const pages = [];
    while (pages.length < 7) pages.push(await openPage());
    for (const tab of pages) await sendPrompt("Hi", tab);
    await expectWords(5, pages);
    await expectWords(RESPONSE_WORDS.length, pages);
    for (const tab of pages) await tab.close();
  });

  await context.test("the stop button of another tab ends the response and its generation", async () => {
    const secondPage = await openPage(page.url());
    await sendPrompt("<b>Stop</b> this one");
    await waitForText(secondPage, ".prompt", "<b>Stop</b> this one");
    await waitForText(page, ".prompt", "<b>Stop</b> this one");
    await expectWords(5, [page, secondPage]);
    assert.deepEqual(model.history, [{ prompt: "What happens if I reload?", response: RESPONSE_TEXT }]);
    await clickButton(secondPage, "#stop");
    await waitForText(page, ".status", "Stopped");
    await waitUntil("the generation ends", () => !model.isGenerating);
    assert.deepEqual(await getTexts(page, ".response"), [RESPONSE_TEXT, joinWords(5)]);
    await secondPage.close();
  });

  await context.test("keeps a message whose send failed, and stores it once", async () => {
    isRefusingTurns = true;
    await sendPrompt("Keep me");
    await waitForText(page, "#notice", "Your message is not confirmed");
    assert.equal(await getInput(page), "Keep me");
    const failedUrl = turnUrls.at(-1);
    await page.reload();
    isRefusingTurns = false;
    await clickButton(page, "#send");
    await waitForText(page, ".prompt", "Keep me");
    assert.equal((await fetch(failedUrl, { method: "PUT", body: "Keep me" })).status, 200);
    await expectWords(3);
    assert.deepEqual(
      [await getInput(page), model.prompts.filter((prompt) => prompt === "Keep me").length],
      ["", 1],
    );
  });

  await context.test("follows the end of the log only until the user scrolls up", async () => {
    const getDistanceToEnd = () =>
      page.$eval("main", (log) => log.scrollHeight - log.scrollTop - log.clientHeight);
    await expectWords(30);
    assert.ok((await getDistanceToEnd()) < 4);
    await page.$eval("main", (log) => log.scrollTo(0, 0));
    await expectWords(50);
    assert.equal(await page.$eval("main", ({ scrollTop }) => scrollTop), 0);
    assert.ok((await getDistanceToEnd()) > 4);
  });

  await context.test("resumes an earlier unfinished response, also across kill -9", async () => {
    await fetch(turnUrls.at(-1).replace(/[^/]+$/, "other-device"), { method: "PUT", body: "Later" });
    pageEndpoints.push(proxies[1].url, proxies[2].url);
    const readOrigins = [];
    page.on("request", (request) => {
      const { origin, pathname } = new URL(request.url());
      if (pathname === "/v1/read") readOrigins.push(origin);
    });
    await page.reload();
    await waitForText(page, ".prompt", "Later");
    await expectWords(55);
    assert.ok((await getTexts(page, ".prompt")).includes("<b>Stop</b> this one"));
    const killedOrigin = readOrigins.at(-1);
    model.releasedCount += 5;
    cluster.killNode(pageEndpoints.indexOf(killedOrigin));
    model.releasedCount = RESPONSE_WORDS.length;
    const expected = "Completed,Stopped,Completed,Completed";
    await waitUntil("both responses end", async () => `${await getTexts(page, ".status")}` === expected);
    assert.deepEqual(await getTexts(page, ".response"), [
      RESPONSE_TEXT,
      joinWords(5),
      RESPONSE_TEXT,
      RESPONSE_TEXT,
    ]);
    assert.notEqual(readOrigins.at(-1), killedOrigin);
  });

  assert.deepEqual(pageErrors, []);
});
