// Pages that are reloaded before the route has answered their request.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@tailwater/client";
import { claimResponse, includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import { AbstractChat, lastAssistantMessageIsCompleteWithApprovalResponses } from "ai";
import {
  addOutput,
  buildCall,
  buildText,
  getOutputs,
  installSessionStorage,
  resumeTexts,
  waitForText,
} from "./ai-sdk/fixtures.js";
import { createMemoryChat } from "./memory-chat.js";
import { createGate, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

/** The routes of one chat. Response `n` has the text `an`. */
class ChatRoutes {
  id = crypto.randomUUID();
  responseCount = 0;
  lookupCount = 0;
  postCount = 0;
  lookupGate;
  isLookupFailing = false;
  #lastName;
  #activeName;
  #arrival;

  constructor(client) {
    this.client = client;
  }

  loadPage(messages = [], callbacks = {}) {
    const fetch = async (url, { method, body }) => {
      if (method === "POST") this.postCount++;
      if (method === "POST" && this.#arrival) return this.#arrival.resolve(JSON.parse(body)) ?? createGate();
      if (method === "POST") await (await this.startResponse(JSON.parse(body))).close();
      else this.lookupCount++;
      if (method !== "POST" && this.isLookupFailing) throw new TypeError("fetch failed");
      const stream = method === "POST" || url.endsWith("?finished=true") ? this.#lastName : this.#activeName;
      await this.lookupGate;
      return stream ? Response.json({ stream }) : new Response(null, { status: 204 });
    };
    const transport = new TailwaterChatTransport({ client: this.client, fetch });
    return createMemoryChat(AbstractChat, {
      id: this.id,
      transport,
      messages: structuredClone(messages),
      ...callbacks,
    });
  }

  /** Returns the request that `sendRequest` posts, which never gets an answer. */
  async interceptRequest(sendRequest) {
    this.#arrival = createGate();
    void sendRequest();
    const request = await this.#arrival;
    this.#arrival = undefined;
    return request;
  }

  /** With `isUnfinished`, the resume route names the response also without the parameter `finished`. */
  async startResponse(request, isUnfinished = false, chunks = undefined) {
    const { stream, producer } = await claimResponse(this.client, `${this.id}/`, request);
    const text = `a${++this.responseCount}`;
    const outputs = request.messages
      .at(-1)
      .parts.filter(({ state }) => state === "approval-responded")
      .flatMap(({ toolCallId }) => [
        { type: "tool-output-available", toolCallId, output: 1 },
        { type: "start-step" },
      ]);
    for await (const chunk of includeContinuedMessage(request, chunks ?? [...outputs, ...buildText(text)]))
      await producer.append(chunk);
    [this.#lastName, this.#activeName] = [stream.name, isUnfinished ? stream.name : undefined];
    return producer;
  }

  async completeResponse(request) {
    await (await this.startResponse(request)).close();
  }
}

test("reloads during unanswered requests", TEST_OPTIONS, async (context) => {
  installSessionStorage(context);
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });

  /** Completes one turn, and intercepts the request of `sendRequest`. Returns the messages before that request. */
  async function startSecondTurn(sendRequest) {
    const routes = new ChatRoutes(client);
    const chat = routes.loadPage();
    await chat.sendMessage({ text: "q1" });
    const savedMessages = structuredClone(chat.messages);
    return { routes, savedMessages, request: await routes.interceptRequest(() => sendRequest(chat, routes)) };
  }
  const sendQuestion = (chat) => chat.sendMessage({ text: "q2" });
  const regenerateInNewTab = (chat, routes) => {
    sessionStorage.removeItem(`tailwater-request/${chat.id}`);
    return routes.loadPage(chat.messages).regenerate();
  };
  const sendEdit = (chat) => chat.sendMessage({ text: "edited", messageId: chat.messages[0].id });

  await context.test("a reloaded page gets the response to an unanswered request", async () => {
    const routes = new ChatRoutes(client);
    const request = await routes.interceptRequest(() => routes.loadPage().sendMessage({ text: "q1" }));
    await routes.completeResponse(request);
    assert.equal(await resumeTexts(routes.loadPage(request.messages)), "q1,a1");
    assert.equal(routes.responseCount, 1);
  });

  for (const [name, sendRequest, expectedTexts] of [
    ["question", sendQuestion, "q1,a1,q2,a2"],
    ["edit", sendEdit, "edited,a2"],
    ["regeneration", (chat) => chat.regenerate(), "q1,a2"],
  ]) {
    await context.test(`a page that has loaded its messages before the ${name} arrived`, async () => {
      const { routes, savedMessages, request } = await startSecondTurn(sendRequest);
      const chat = routes.loadPage(savedMessages);
      assert.equal(await resumeTexts(chat), "q1,a1");
      const producer = await routes.startResponse(request, true);
      await waitForText(chat, name === "question" ? "a1a2" : "a2");
      await producer.close();
      assert.equal(chat.messages.map(({ parts }) => parts[0].text).join(), expectedTexts);
      await chat.stop();
    });
  }

  /** Reloads the page, which first replays the previous response. Returns when it has looked that up again. */
  async function reloadAfterPreviousResponse(subtest, routes, savedMessages) {
    let replayCount = 0;
    const chat = routes.loadPage(savedMessages, { onFinish: () => replayCount++ });
    subtest.after(() => chat.stop());
    await chat.resumeStream();
    await waitUntil("the page repeats its lookup", () => routes.lookupCount >= 3);
    assert.equal(replayCount, 1);
    return chat;
  }

  for (const reloadCount of [1, 2]) {
    await context.test(
      `a page gets the step after its user's output, reloads = ${reloadCount}`,
      async (subtest) => {
        const routes = new ChatRoutes(client);
        const question = { id: "question", role: "user", parts: [{ type: "text", text: "q1" }] };
        await (await routes.startResponse({ messages: [question] }, true, [buildCall("a")])).close();
        const firstChat = routes.loadPage([question]);
        await firstChat.resumeStream();
        const savedMessages = structuredClone(firstChat.messages);
        await addOutput(firstChat, "a");
        const request = await routes.interceptRequest(() => firstChat.sendMessage());
        let chat;
        for (let index = 0; index < reloadCount; index++) {
          await chat?.stop();
          routes.lookupCount = 0;
          chat = await reloadAfterPreviousResponse(subtest, routes, savedMessages);
        }
        await routes.completeResponse(request);
        await waitForText(chat, "a2");
        assert.deepEqual([getOutputs(chat), routes.postCount], [["a"], 1]);
      },
    );
  }

  /** Approves a tool, and reloads the page before the route has answered the request for the next step. */
  async function reloadAfterApproval(subtest, isRequestSaved) {
    const routes = new ChatRoutes(client);
    const callbacks = { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithApprovalResponses };
    const question = { id: "question", role: "user", parts: [{ type: "text", text: "q1" }] };
    const chunks = [buildCall("a"), { type: "tool-approval-request", toolCallId: "a", approvalId: "id" }];
    await (await routes.startResponse({ messages: [question] }, true, chunks)).close();
    const firstChat = routes.loadPage([question], callbacks);
    await firstChat.resumeStream();
    const savedMessages = isRequestSaved ? structuredClone(firstChat.messages) : [question];
    const request = await routes.interceptRequest(() => approveTool(firstChat));
    routes.lookupCount = 0;
    const chat = routes.loadPage(savedMessages, callbacks);
    subtest.after(() => chat.stop());
    const resumption = chat.resumeStream();
    if (isRequestSaved) assert.equal(getToolState(chat), "approval-responded");
    await resumption;
    await waitUntil("the page repeats its lookup", () => routes.lookupCount >= 3);
    assert.deepEqual([getToolState(chat), routes.postCount], ["approval-responded", 1]);
    return { routes, chat, request };
  }
  const approveTool = (chat) => chat.addToolApprovalResponse({ id: "id", approved: true });
  const getToolState = (chat) => chat.lastMessage.parts.find(({ toolCallId }) => toolCallId).state;

  for (const isRequestSaved of [true, false]) {
    await context.test(`a page keeps a sent approval, saved = ${isRequestSaved}`, async (subtest) => {
      const { routes, chat, request } = await reloadAfterApproval(subtest, isRequestSaved);
      await routes.completeResponse(request);
      await waitForText(chat, "a2");
      assert.equal(routes.postCount, 1);
    });
  }

  await context.test("a page asks again for the approval of a lost request", async (subtest) => {
    const { routes, chat } = await reloadAfterApproval(subtest, true);
    const getTimeMs = performance.now.bind(performance);
    subtest.mock.method(performance, "now", () => getTimeMs() + 60_000);
    await waitUntil("the page asks again", () => getToolState(chat) === "approval-requested");
    assert.equal(routes.postCount, 1);
  });

  await context.test("a page sends the new answer that it gets during its last lookup", async (subtest) => {
    const { routes, chat } = await reloadAfterApproval(subtest, true);
    const getTimeMs = performance.now.bind(performance);
    subtest.mock.method(performance, "now", () => getTimeMs() + 60_000);
    routes.lookupGate = createGate();
    const lastLookup = chat.resumeStream();
    assert.deepEqual([getToolState(chat), routes.postCount], ["approval-requested", 1]);
    await approveTool(chat);
    routes.lookupGate.resolve();
    await lastLookup;
    assert.deepEqual([chat.getResponseText(), routes.postCount], ["a2", 2]);
  });

  for (const [name, sendRequest, expectedTexts] of [
    ["question", sendQuestion, "q1,a1,q2,a2"],
    ["edit", sendEdit, "edited,a2"],
  ]) {
    await context.test(`a page gets the ${name} after an answer that was not saved`, async (subtest) => {
      const { routes, savedMessages, request } = await startSecondTurn(sendRequest);
      const chat = await reloadAfterPreviousResponse(subtest, routes, savedMessages.slice(0, 1));
      await routes.completeResponse(request);
      await waitForText(chat, name === "question" ? "a1a2" : "a2");
      assert.equal(chat.messages.map(({ parts }) => parts[0].text).join(), expectedTexts);
    });
  }

  await context.test("a second chat of the page gets the edit that the first has restored", async () => {
    const { routes, savedMessages, request } = await startSecondTurn(sendEdit);
    const chat = routes.loadPage(savedMessages);
    const options = { id: chat.id, transport: chat.givenTransport, messages: savedMessages };
    const secondChat = createMemoryChat(AbstractChat, options);
    await secondChat.resumeStream();
    await secondChat.stop();
    await routes.completeResponse(request);
    assert.deepEqual([await resumeTexts(chat), await resumeTexts(secondChat)], ["edited,a2", "edited,a2"]);
  });

  await context.test("a late lookup of the previous response does not undo an edit", async () => {
    const { routes, savedMessages, request } = await startSecondTurn(sendEdit);
    const [chat, lookupGate] = [routes.loadPage(savedMessages), createGate()];
    const options = { id: chat.id, transport: chat.givenTransport, messages: savedMessages };
    routes.lookupGate = lookupGate;
    const lateTexts = resumeTexts(createMemoryChat(AbstractChat, options));
    await waitUntil("the first lookup has its stream", () => routes.lookupCount === 1);
    routes.lookupGate = undefined;
    await routes.completeResponse(request);
    assert.equal(await resumeTexts(chat), "edited,a2");
    lookupGate.resolve();
    assert.equal(await lateTexts, "edited,a2");
  });

  await context.test("a remount with the replaced answer gets the regenerated one", async () => {
    const { routes, savedMessages, request } = await startSecondTurn((chat) => chat.regenerate());
    await routes.completeResponse(request);
    const chat = routes.loadPage(savedMessages);
    await chat.resumeStream();
    await sleep(2);
    const options = { id: chat.id, transport: chat.givenTransport, messages: savedMessages };
    assert.equal(await resumeTexts(createMemoryChat(AbstractChat, options)), "q1,a2");
  });

  await context.test("a chat joins the step that another chat has resumed", async () => {
    const routes = new ChatRoutes(client);
    const question = { id: "question", role: "user", parts: [{ type: "text", text: "q1" }] };
    const firstProducer = await routes.startResponse({ messages: [question] }, true, [buildCall("a")]);
    await firstProducer.close();
    const chat = routes.loadPage([question]);
    await chat.resumeStream();
    await addOutput(chat, "a");
    await (await routes.startResponse({ messages: chat.messages }, true)).close();
    const options = { id: chat.id, transport: chat.givenTransport, messages: structuredClone(chat.messages) };
    await createMemoryChat(AbstractChat, options).resumeStream();
    await chat.sendMessage();
    assert.deepEqual([chat.getResponseText(), routes.postCount], ["a2", 0]);
  });

  for (const isPreviousResponseKnown of [true, false]) {
    await context.test(`a replaced answer does not return, known = ${isPreviousResponseKnown}`, async () => {
      const { routes, request } = await startSecondTurn(
        isPreviousResponseKnown ? (chat) => chat.regenerate() : regenerateInNewTab,
      );
      const chat = routes.loadPage(request.messages);
      assert.equal(await resumeTexts(chat), "q1");
      await chat.stop();
    });
  }

  await context.test(
    "a page gets the finished regeneration of an answer that its tab has not read",
    async (subtest) => {
      const { routes, request } = await startSecondTurn(regenerateInNewTab);
      await routes.completeResponse(request);
      const chat = routes.loadPage(request.messages);
      subtest.after(() => chat.stop());
      assert.equal(await resumeTexts(chat), "q1,a2");
    },
  );

  for (const fault of ["isLookupFailing", "lookupGate"]) {
    await context.test(
      `a regeneration is sent, and hides the replaced answer, despite ${fault}`,
      async () => {
        const { routes, request } = await startSecondTurn((chat, routes) => {
          routes[fault] = createGate();
          return regenerateInNewTab(chat, routes);
        });
        await waitUntil("the first page looks up the replaced answer", () => routes.lookupCount === 1);
        routes[fault] = undefined;
        const chat = routes.loadPage(request.messages);
        assert.equal(await resumeTexts(chat), "q1");
        await chat.stop();
      },
    );
  }

  await context.test(
    "a page gets a finished regeneration after the lookup beside it has failed",
    { todo: "see journal/bugs/reload-repeats-or-misses-step.md" },
    async (subtest) => {
      const { routes, request } = await startSecondTurn((chat, routes) => {
        routes.isLookupFailing = true;
        return regenerateInNewTab(chat, routes);
      });
      await waitUntil("the first page looks up the replaced answer", () => routes.lookupCount === 1);
      routes.isLookupFailing = false;
      await routes.completeResponse(request);
      const chat = routes.loadPage(request.messages);
      subtest.after(() => chat.stop());
      assert.equal(await resumeTexts(chat), "q1,a2");
    },
  );

  await context.test("a page repeats its lookup after failures, and reports the first", async (subtest) => {
    const { routes, savedMessages, request } = await startSecondTurn(sendQuestion);
    const errors = [];
    const chat = routes.loadPage(savedMessages, { onError: ({ message }) => errors.push(message) });
    subtest.after(() => chat.stop());
    routes.isLookupFailing = true;
    await chat.resumeStream();
    await waitUntil("the page repeats its lookup", () => routes.lookupCount >= 3);
    await routes.completeResponse(request);
    routes.isLookupFailing = false;
    await waitForText(chat, "a1a2");
    await waitUntil("the chat is ready", () => chat.status === "ready");
    assert.deepEqual([errors, chat.error], [["fetch failed"], undefined]);
  });

  await context.test("a page waits without an error if the previous response is gone", async (subtest) => {
    const { routes, savedMessages, request } = await startSecondTurn(sendQuestion);
    await client.purgePrefix(`${routes.id}/`);
    const chat = routes.loadPage(savedMessages);
    subtest.after(() => chat.stop());
    await chat.resumeStream();
    assert.equal(chat.error, undefined);
    await routes.completeResponse(request);
    await waitForText(chat, "a1a2");
  });

  await context.test("a page asks again for a lost approval while its lookups fail", async (subtest) => {
    const { routes, chat } = await reloadAfterApproval(subtest, true);
    routes.isLookupFailing = true;
    await waitUntil("a lookup fails", () => chat.status === "error");
    const getTimeMs = performance.now.bind(performance);
    subtest.mock.method(performance, "now", () => getTimeMs() + 60_000);
    await waitUntil("the page asks again", () => getToolState(chat) === "approval-requested");
    assert.equal(routes.postCount, 1);
  });

  await context.test("a question that exceeds the quota costs only its restoration", async (subtest) => {
    const { setItem } = sessionStorage;
    subtest.mock.method(sessionStorage, "setItem", (key, item) => {
      if (item.includes('"q2"')) throw new DOMException("the storage is full", "QuotaExceededError");
      setItem(key, item);
    });
    const { routes, request } = await startSecondTurn(sendQuestion);
    await routes.completeResponse(request);
    assert.equal(await resumeTexts(routes.loadPage(request.messages)), "q1,a1,q2,a2");
  });

  for (const cause of ["stop", "timeout"]) {
    await context.test(`the lookups of a lost request end at its ${cause}`, async (subtest) => {
      const { routes, savedMessages } = await startSecondTurn(sendQuestion);
      const [chat, laterTimeMs] = [routes.loadPage(savedMessages), performance.now() + 3_600_000];
      const resumption = chat.resumeStream();
      if (cause === "timeout") subtest.mock.method(performance, "now", () => laterTimeMs);
      await resumption;
      if (cause === "stop") await chat.stop();
      await sleep(500);
      assert.deepEqual([routes.lookupCount, routes.responseCount, chat.messages], [1, 1, savedMessages]);
    });
  }
});
