// The chat page while its server, its connections or the cluster fail. Each case has its own conversation.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { FaultProxy } from "../../../clients/typescript/test/fault-proxy.js";
import { waitUntil } from "../../../clients/typescript/test/support.js";
import { RESPONSE_TEXT, RESPONSE_WORDS } from "../scripted-model.js";
import { createRequestHandler } from "../server.js";
import { testInBrowsers } from "./browser.js";
import { clickButton, GatedModel, getTexts, joinWords, waitForText } from "./chat-support.js";

const isSendDisabled = (page) => page.$eval("#send", ({ disabled }) => disabled);

function startOutage(proxy) {
  proxy.isRefusing = true;
  proxy.cutConnections();
}

async function sendPrompt(page, prompt) {
  await page.$eval("input", (input, value) => Object.assign(input, { value }).id, prompt);
  await clickButton(page, "#send");
}

testInBrowsers("chat failures", async (context, { endpoints, server, openPage, pageErrors }) => {
  const pageProxy = await FaultProxy.start(context, endpoints[0]);
  const serverProxy = await FaultProxy.start(context, endpoints[0]);
  const client = new Client({ endpoints });
  const sends = [];
  let model;
  let handleRequest;
  let isRefusingEndpoints = false;
  let userId;
  server.on("request", (request, response) => {
    if (request.method === "PUT" && request.url.includes("/turns/")) sends.push(request);
    if (request.url === "/api/session" && isRefusingEndpoints) response.writeHead(502).end();
    else handleRequest(request, response);
  });
  const getLastResponse = () =>
    client.getStream(
      sends.at(-1).url.replace("/api/conversations", "user/test/~/response").replace("/turns", ""),
    );

  function startServer() {
    const serverModel = new GatedModel();
    const generateResponse = (options) => serverModel.generateResponse(options);
    model = Object.assign(serverModel, { releasedCount: 3 });
    handleRequest = createRequestHandler({
      endpoints: [serverProxy.url],
      pageEndpoints: [pageProxy.url],
      generateResponse,
      identifyUser: () => userId,
    });
  }

  async function startResponse(page) {
    await sendPrompt(page, "First");
    await waitForText(page, ".response", joinWords(3));
  }

  async function completeResponse(page) {
    model.releasedCount = RESPONSE_WORDS.length;
    await waitForText(page, ".status", "Completed");
    assert.equal((await getTexts(page, ".response")).at(-1), RESPONSE_TEXT);
  }

  const testPage = (name, runTest) =>
    context.test(name, async (subtest) => {
      [pageProxy.isRefusing, serverProxy.isRefusing, isRefusingEndpoints] = [false, false, false];
      userId = "test";
      startServer();
      const page = await openPage();
      subtest.after(() => page.close());
      await runTest(page, subtest);
    });

  await testPage("continues a response after a long outage", async (page, { mock }) => {
    await startResponse(page);
    const waitForRetries = () => {
      const expectedCount = serverProxy.refusalCount + 4;
      return waitUntil("the server retries", () => serverProxy.refusalCount >= expectedCount);
    };
    startOutage(serverProxy);
    model.releasedCount++;
    await waitForRetries();
    const getTime = performance.now.bind(performance);
    mock.method(performance, "now", () => getTime() + 90_000);
    await waitForRetries();
    serverProxy.isRefusing = false;
    await completeResponse(page);
  });

  await testPage("stores only the correction of an unconfirmed message", async (page) => {
    await waitUntil("the conversation is loaded", async () => !(await isSendDisabled(page)));
    startOutage(serverProxy);
    sends.length = 0;
    await sendPrompt(page, "Mistake");
    await waitUntil("the server has the message", () => sends[0]?.readableEnded);
    // A browser may repeat a request whose connection was closed.
    await waitUntil("the send fails", async () => {
      server.closeAllConnections();
      return (await getTexts(page, "#notice"))[0].startsWith("Your message");
    });
    sends.length = 0;
    await sendPrompt(page, "Correction");
    await waitUntil("the server has the correction", () => sends[0]?.readableEnded);
    serverProxy.isRefusing = false;
    await completeResponse(page);
    assert.deepEqual([await getTexts(page, ".prompt"), model.prompts], Array(2).fill(["Correction"]));
  });

  await testPage("reports a response that a restart of the server has interrupted", async (page) => {
    await startResponse(page);
    // The first server still renews the writer timeout, so only the second can close the response.
    const firstModel = model;
    startServer();
    await waitForText(page, ".status", "The generation failed");
    await waitUntil("the first generation ends", () => !firstModel.isGenerating);
    assert.ok(firstModel.signal.aborted);
  });

  await testPage("retries its request for the endpoints", async (page) => {
    await startResponse(page);
    isRefusingEndpoints = true;
    await page.reload();
    await waitForText(page, "#notice", "Reconnecting");
    isRefusingEndpoints = false;
    await completeResponse(page);
  });

  await testPage(
    "keeps a pending stop across a reload, and sends nothing before it has loaded",
    async (page) => {
      await startResponse(page);
      startOutage(pageProxy);
      await clickButton(page, "#stop");
      await waitForText(page, ".status", "Stopping");
      assert.equal(await isSendDisabled(page), false);
      await page.reload();
      await waitForText(page, "#notice", "Reconnecting");
      assert.equal(await isSendDisabled(page), true);
      pageProxy.isRefusing = false;
      await waitForText(page, ".status", "Stopped");
      await waitUntil("the generation ends", () => !model.isGenerating);
    },
  );

  await testPage("answers after an earlier response has expired", async (page) => {
    await startResponse(page);
    await completeResponse(page);
    await getLastResponse().delete();
    await sendPrompt(page, "Second");
    await waitForText(page, ".prompt", "Second");
    await completeResponse(page);
    assert.deepEqual(model.history, [{ prompt: "First", response: "" }]);
  });

  await testPage("stops the model during an outage of the cluster", async (page) => {
    await startResponse(page);
    for (const proxy of [pageProxy, serverProxy]) startOutage(proxy);
    await clickButton(page, "#stop");
    await waitUntil("the generation ends", () => !model.isGenerating);
    assert.ok(model.signal.aborted);
    serverProxy.isRefusing = false;
    await waitUntil(
      "the server closes the response",
      async () => (await getLastResponse().getMetadata()).closeReason,
    );
    pageProxy.isRefusing = false;
    await waitForText(page, ".status", "Stopped");
  });

  await testPage("starts a deleted conversation again", async (page) => {
    await startResponse(page);
    await completeResponse(page);
    await client.getStream(`user/test/~/chat/${page.url().split("/").at(-1)}`).delete();
    await waitForText(page, "#notice", "This conversation was deleted");
    await sendPrompt(page, "Second");
    await waitForText(page, ".prompt", "Second");
    await completeResponse(page);
    assert.deepEqual([await getTexts(page, ".prompt"), await isSendDisabled(page)], [["Second"], false]);
  });

  await testPage("stops the model after a reload during an outage", async (page) => {
    await startResponse(page);
    for (const proxy of [pageProxy, serverProxy]) startOutage(proxy);
    await page.reload();
    await clickButton(page, "#stop");
    await waitUntil("the generation ends", () => !model.isGenerating);
    [pageProxy.isRefusing, serverProxy.isRefusing] = [false, false];
    await waitForText(page, ".status", "Stopped");
    assert.deepEqual(await getTexts(page, ".prompt"), ["First"]);
  });

  await testPage("ends the notice of a deletion when another tab sends", async (page) => {
    await startResponse(page);
    await completeResponse(page);
    await client.getStream(`user/test/~/chat/${page.url().split("/").at(-1)}`).delete();
    await waitForText(page, "#notice", "This conversation was deleted");
    await fetch(`${page.url().replace("/c/", "/api/conversations/")}/turns/a`, {
      method: "PUT",
      body: "Second",
    });
    await waitForText(page, ".prompt", "Second");
    assert.doesNotMatch((await getTexts(page, "#notice"))[0], /deleted/);
  });

  await testPage("stops the model of a deleted conversation", async (page) => {
    await startResponse(page);
    await client.getStream(`user/test/~/chat/${page.url().split("/").at(-1)}`).delete();
    await waitUntil("the generation ends", () => !model.isGenerating);
    await waitUntil(
      "the response is cancelled",
      async () => (await getLastResponse().getMetadata()).closeReason === "cancelled",
    );
  });

  await testPage("lists no conversation without a turn", async (page) => {
    userId = "other";
    const conversation = client.getStream("user/other/~/chat/empty");
    await conversation.create({ contentType: "application/json" });
    await conversation.updateMetadata({ attributes: { title: "Failed" } });
    await page.reload();
    await startResponse(page);
    await waitUntil("the sidebar is loaded", async () => (await getTexts(page, ".title")).includes("First"));
    assert.deepEqual(await getTexts(page, ".title"), ["First"]);
    await completeResponse(page);
  });

  await testPage("explains the address of another user", async (page) => {
    await waitUntil("the conversation is loaded", async () => !(await isSendDisabled(page)));
    assert.deepEqual(await getTexts(page, "#notice"), [""]);
    userId = "visitor";
    await page.reload();
    await waitForText(page, "#notice", "This address is that of another user");
    await startResponse(page);
    await completeResponse(page);
    assert.deepEqual(await getTexts(page, "#notice"), [""]);
  });

  await testPage("shows a message that is sent after a change of the user", async (page) => {
    await waitUntil("the conversation is loaded", async () => !(await isSendDisabled(page)));
    userId = "successor";
    await Promise.all([page.waitForNavigation(), sendPrompt(page, "First")]);
    await waitForText(page, ".prompt", "First");
    await completeResponse(page);
  });

  await testPage("reports a stop that arrives after the end", async (page) => {
    await startResponse(page);
    startOutage(pageProxy);
    model.releasedCount = RESPONSE_WORDS.length;
    await waitUntil("the response ends", async () => (await getLastResponse().getMetadata()).closeReason);
    await clickButton(page, "#stop");
    pageProxy.isRefusing = false;
    await waitForText(page, "#notice", "The answer was complete before Stop arrived");
  });

  await testPage("moves the focus from Send to the input", async (page) => {
    await page.bringToFront();
    await waitUntil("the conversation is loaded", async () => !(await isSendDisabled(page)));
    await page.type("input", "First");
    await page.focus("#send");
    await page.keyboard.press("Enter");
    await completeResponse(page);
    assert.equal(await page.evaluate(() => document.activeElement.localName), "input");
  });

  await testPage("gives the input half of a phone's width", async (page) => {
    await page.setViewport({ width: 390, height: 700 });
    assert.ok((await page.$eval("input", ({ offsetWidth }) => offsetWidth)) > 170);
  });

  await testPage("shows a whole title of 30 characters on a phone", async (page) => {
    await page.setViewport({ width: 390, height: 700 });
    await sendPrompt(page, "Plan a weekend in Oslo in June");
    await waitForText(page, "[aria-current] .state", "Answering…");
    assert.ok(await page.$eval("[aria-current] .title", (title) => title.scrollWidth <= title.clientWidth));
    await completeResponse(page);
  });

  await testPage("stops only the last turn while the responses are loading", async (page) => {
    await startResponse(page);
    await completeResponse(page);
    model.releasedCount = 3;
    await sendPrompt(page, "Second");
    await waitUntil("the second response starts", async () => (await getTexts(page, ".response"))[1]);
    await page.evaluateOnNewDocument(() => {
      const [{ fetch }, gate] = [window, Promise.withResolvers()];
      window.releaseReads = gate.resolve;
      window.fetch = async (url, request) => {
        if (`${url}`.includes("/v1/read")) await gate.promise;
        return fetch(url, request);
      };
    });
    await page.reload();
    await waitUntil("both turns are shown", async () => (await getTexts(page, ".prompt")).length === 2);
    assert.equal((await getTexts(page, ".status"))[0], "Loading…");
    await clickButton(page, "#stop");
    await waitUntil("the model stops", () => !model.isGenerating);
    await page.evaluate(() => window.releaseReads());
    await waitUntil(
      "both turns have ended",
      async () => `${await getTexts(page, ".status")}` === "Completed,Stopped",
    );
    assert.ok(!(await getTexts(page, "#notice"))[0].includes("complete"));
  });

  await testPage("follows the end of the log after a rotation", async (page) => {
    await page.setViewport({ width: 300, height: 700 });
    await startResponse(page);
    model.releasedCount = 50;
    await waitForText(page, ".response", joinWords(50));
    await page.setViewport({ width: 400, height: 250 });
    await completeResponse(page);
    assert.ok(
      await page.$eval(
        "main",
        (log) => log.scrollTop > 0 && log.scrollHeight - log.scrollTop - log.clientHeight < 4,
      ),
    );
  });

  await testPage("refuses a message of spaces", async (page) => {
    await sendPrompt(page, "   ");
    assert.equal(await page.$eval("input", ({ validity }) => validity.valid), false);
    assert.match(await page.$eval("input", ({ title }) => title), /must not be blank/);
    const url = `${page.url().replace("/c/", "/api/conversations/")}/turns/blank`;
    assert.equal((await fetch(url, { method: "PUT", body: "   " })).status, 400);
  });

  await testPage("names the limit of a message's size", async (page) => {
    await sendPrompt(page, "x".repeat(70_000));
    await waitForText(page, "#notice", "Your message is too long: a message can have at most 65536 bytes");
  });

  assert.deepEqual(pageErrors, []);
});
