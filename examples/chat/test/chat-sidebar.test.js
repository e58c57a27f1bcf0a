// The chat page with tokens, behind the shipped HAProxy configuration, which gives a browser six connections.

import assert from "node:assert/strict";
import { join } from "node:path";
import { Client } from "@tailwater/client";
import { generateKeys, waitUntil } from "../../../clients/typescript/test/support.js";
import { startHaproxy } from "../../../tests/official-client/haproxy.js";
import { startNotifier } from "../notifier.js";
import { getConversationName, getNoticesName, getResponseName } from "../public/names.js";
import { RESPONSE_TEXT, RESPONSE_WORDS } from "../scripted-model.js";
import { createRequestHandler } from "../server.js";
import { createTokenSigner } from "../tokens.js";
import { testInBrowsers } from "./browser.js";
import { clickButton, GatedModel, getTexts, joinWords, waitForText } from "./chat-support.js";

const listIndexes = (count) => Array.from({ length: count }, (_, index) => index);
let keysPath;

async function createSettings(context) {
  keysPath = join(await generateKeys(context), "token-keys.json");
  return [`auth.keys_file=${keysPath}`];
}

async function testSidebar(context, { cluster, endpoints, server, origin, openPage, pageErrors }) {
  const { proxyUrl } = await startHaproxy(context, cluster);
  const model = new GatedModel();
  const generateResponse = (options) => model.generateResponse(options);
  const handleRequest = createRequestHandler({
    endpoints: [proxyUrl],
    generateResponse,
    keysPath,
    tokenLifetimeSeconds: 15,
  });
  const runNotifier = async () => {
    const controller = new AbortController();
    const { completion } = await startNotifier({
      endpoints: [proxyUrl],
      keysPath,
      signal: controller.signal,
    });
    return () => {
      controller.abort();
      return completion;
    };
  };
  let stopNotifier = await runNotifier();
  let [tokenCount, cookie] = [0];
  server.on("request", (request, response) => {
    if (request.url === "/api/token") [tokenCount, cookie] = [tokenCount + 1, request.headers.cookie];
    handleRequest(request, response);
  });
  const page = await openPage();
  await waitUntil("the page has a token", () => cookie);
  const callServer = async (path, request) =>
    (await fetch(origin + path, { ...request, headers: { cookie } })).json();
  const startTurn = (conversationId, turnId, body) =>
    callServer(`/api/conversations/${conversationId}/turns/${turnId}`, { method: "PUT", body });
  const { userId } = await callServer("/api/session");
  const scope = { prefix: "", operations: ["read", "write", "close", "delete"] };
  const client = new Client({ endpoints, token: await createTokenSigner(keysPath, 3600)("test", scope) });
  const getResponse = (conversationId, turnId) =>
    client.getStream(getResponseName(getConversationName(userId, conversationId), turnId));
  const waitForStates = (state, count) =>
    waitUntil(
      `${count} conversations are ${state}`,
      async () => (await getTexts(page, ".state")).filter((text) => text === state).length === count,
    );

  await context.test("shows 21 running responses, and Stop still works", async () => {
    model.releasedCount = 3;
    for (const index of listIndexes(20)) await startTurn(`other-${index}`, "first", `<i>Topic</i> ${index}`);
    await page.type("input", "Current");
    await clickButton(page, "#send");
    await waitForText(page, ".response", joinWords(3));
    await waitForStates("Answering…", 21);
    const titles = listIndexes(20).map((index) => `<i>Topic</i> ${19 - index}`);
    await waitUntil(
      "the titles are in order",
      async () => `${await getTexts(page, ".title")}` === `${["Current", ...titles]}`,
    );
    await clickButton(page, "#stop");
    await waitForStates("Stopped", 1);
    await waitForText(page, ".status", "Stopped");
  });

  await context.test("announces answers across a new token and kill -9, and shows a failure", async () => {
    const expectedCount = tokenCount + 1;
    await waitUntil("the page has a new token", () => tokenCount >= expectedCount);
    cluster.killNode(0);
    await getResponse("other-0", "first").close("failed");
    await waitForStates("Failed", 1);
    assert.deepEqual(await getTexts(page, "#ready"), [""]);
    model.releasedCount = RESPONSE_WORDS.length;
    await waitForStates("Ready", 19);
    await startTurn("other-1", "second", "Again");
    await waitUntil(
      "the notice names the conversation",
      async () => `${await getTexts(page, "#ready")}` === "Your answer is ready: <i>Topic</i> 1",
    );
    await waitUntil("it is first", async () => (await getTexts(page, ".title"))[0] === "<i>Topic</i> 1");
    await Promise.all([page.waitForNavigation(), page.click("#ready a")]);
    await waitUntil(
      "both turns are complete",
      async () => `${await getTexts(page, ".status")}` === "Completed,Completed",
    );
    assert.deepEqual(await getTexts(page, ".response"), [RESPONSE_TEXT, RESPONSE_TEXT]);
    await waitForStates("Failed", 1);
    await waitForStates("Ready", 18);
  });

  await context.test("announces an answer that was completed while no page and no notifier ran", async () => {
    const notices = client.getStream(getNoticesName(userId));
    const pageUrl = page.url();
    await page.goto("about:blank");
    await stopNotifier();
    const { nextOffset: offset } = await notices.getMetadata();
    await startTurn("other-2", "second", "Again");
    await waitUntil(
      "it is complete",
      async () => (await getResponse("other-2", "second").getMetadata()).closeReason,
    );
    stopNotifier = await runNotifier();
    await page.goto(pageUrl);
    await waitForText(page, "#ready", "Your answer is ready: <i>Topic</i> 2");
    await waitForStates("Ready", 18);
    const { data } = await notices.readMessagePage({ offset });
    assert.deepEqual(data, [{ conversationName: getConversationName(userId, "other-2"), turnId: "second" }]);
    await stopNotifier();
  });

  await context.test("removes a Ready mark when another tab opens its conversation", async () => {
    const otherPage = await openPage(`${origin}/c/other-2`);
    await waitForStates("Ready", 17);
    assert.deepEqual(await getTexts(page, "#ready"), [""]);
    await otherPage.close();
    await page.bringToFront();
  });

  await context.test("the notifier skips a notice for a closed stream", async (subtest) => {
    await client.getStream(getNoticesName("closed")).create({ contentType: "application/json" });
    await client.getStream(getNoticesName("closed")).close();
    const { mock } = subtest.mock.method(console, "error", () => {});
    stopNotifier = await runNotifier();
    const completeResponse = async (otherUserId) => {
      const response = client.getStream(getResponseName(getConversationName(otherUserId, "a"), "first"));
      await response.create();
      await response.close();
    };
    await completeResponse("closed");
    await waitUntil("the notice is skipped", () => mock.callCount() > 0);
    await completeResponse("open");
    await waitUntil("the next user has a notice", () =>
      client.getStream(getNoticesName("open")).getMetadata(),
    );
    await stopNotifier();
  });

  await context.test("removes a deleted conversation", async () => {
    await client.getStream(getConversationName(userId, "other-0")).delete();
    await waitUntil("20 conversations are left", async () => (await getTexts(page, ".title")).length === 20);
    await waitForStates("Failed", 0);
  });

  await context.test("opens a long conversation at its end, and scrolls back without a jump", async () => {
    const conversation = client.getStream(getConversationName(userId, "long"));
    await conversation.create({ contentType: "application/json" });
    const producer = conversation.createMessageProducer();
    // One turn is repeated in the next page.
    for (const index of listIndexes(45)) {
      await getResponse("long", index).create();
      await getResponse("long", index)
        .createProducer()
        .pipeFrom([`${index} ${RESPONSE_TEXT}`]);
      await producer.append({ turnId: `${index}`, prompt: `Question ${index}` });
      if (index === 27) await producer.append({ turnId: "20", prompt: "Repeated" });
    }
    await page.goto(`${origin}/c/long`);
    const waitForTurns = (minCount) =>
      waitUntil(`${minCount} turns are complete`, async () => {
        const statuses = await getTexts(page, ".status");
        return statuses.length >= minCount && statuses.every((status) => status === "Completed");
      });
    await waitForTurns(10);
    assert.equal((await getTexts(page, ".prompt")).at(-1), "Question 44");
    const countTurns = async () => (await getTexts(page, ".prompt")).length;
    for (let count = await countTurns(); count < 45; count = await countTurns()) {
      const firstTurn = await page.$("article");
      const startTop = await firstTurn.evaluate((turn) => {
        turn.parentElement.scrollTop = 0;
        turn.parentElement.dispatchEvent(new Event("scrollend"));
        return turn.getBoundingClientRect().top;
      });
      await waitForTurns(count + 1);
      const endTop = await firstTurn.evaluate((turn) => turn.getBoundingClientRect().top);
      assert.ok(Math.abs(endTop - startTop) < 20, `the turn has moved from ${startTop} to ${endTop}`);
    }
    assert.deepEqual(
      await getTexts(page, ".prompt"),
      listIndexes(45).map((index) => `Question ${index}`),
    );
    assert.deepEqual(
      await getTexts(page, ".response"),
      listIndexes(45).map((index) => `${index} ${RESPONSE_TEXT}`),
    );
  });

  await context.test("a page's token neither writes nor reaches another user", async () => {
    const name = getConversationName(userId, "long");
    const ownClient = new Client({ endpoints, token: (await callServer("/api/token")).token });
    const ownStream = ownClient.getStream(name);
    for (const stream of [ownStream, ownClient.getStream(getNoticesName(userId))])
      await assert.rejects(stream.close(), { code: "token_insufficient" });
    await assert.rejects(ownStream.createMessageProducer().append({}), { code: "token_insufficient" });
    const otherClient = new Client({
      endpoints,
      token: (await (await fetch(`${origin}/api/token`)).json()).token,
    });
    await assert.rejects(otherClient.getStream(name).readMessagePage(), { code: "token_insufficient" });
    await assert.rejects(otherClient.listNewestStreams(name), { code: "token_insufficient" });
  });

  assert.deepEqual(pageErrors, []);
}

testInBrowsers("chat sidebar", testSidebar, createSettings);
