// Tools with `streamText` in the route.

import assert from "node:assert/strict";
import { once } from "node:events";
import { Client } from "@tailwater/client";
import { TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { ChatBackend } from "../chat-backend.js";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, waitUntil } from "../support.js";
import { waitForText } from "./fixtures.js";

export async function testTools(context, { endpoints, ChatClass }) {
  const cloneJson = (value) => JSON.parse(JSON.stringify(value));
  const findToolPart = (chat) => chat.lastMessage?.parts.find(({ type }) => type === "tool-lookUp");
  const client = new Client({ endpoints });

  const createChat = ({ fetch, addsOutput, ...options }) => {
    const chat = createMemoryChat(ChatClass, {
      id: "tools",
      transport: new TailwaterChatTransport({ client, fetch }),
      onToolCall({ toolCall: { toolCallId } }) {
        chat.toolCallCount++;
        if (addsOutput) chat.addToolOutput({ tool: "lookUp", toolCallId, output: -5 });
      },
      ...options,
    });
    chat.toolCallCount = 0;
    return chat;
  };

  for (const [kind, route] of [
    ["an approval", {}],
    ["a denial", {}],
    ["a client tool's output", {}],
    ["an approval", { includesMessage: false }],
    ["a denial", { includesMessage: false }],
    ["a client tool's output", { includesMessage: false, setsMessageId: true }],
  ]) {
    await context.test(
      `another device gets the same message after ${kind}: ${JSON.stringify(route)}`,
      async () => {
        const addsOutput = kind.endsWith("output");
        const tool = addsOutput ? {} : { needsApproval: true, execute: async () => -5 };
        const backend = new ChatBackend(sdk, client, { tool, ...route });
        const { fetch } = backend;
        backend.gates[1] = createGate();
        const chat = createChat({ fetch, addsOutput });
        await chat.sendMessage({ text: "Weather?" });
        if (!addsOutput) {
          const { id } = findToolPart(chat).approval;
          await chat.addToolApprovalResponse({ id, approved: kind === "an approval", reason: "test" });
        }
        const completion = chat.sendMessage();
        await waitForText(chat, "Checking. It is");
        const reloadedChat = createChat({ fetch, addsOutput, messages: backend.savedMessages });
        reloadedChat.resumeStream();
        await waitForText(reloadedChat, "Checking. It is");
        await reloadedChat.stop();
        backend.gates[1].resolve();
        await Promise.all([completion, reloadedChat.resumeStream()]);
        assert.deepEqual([chat.messages.length, chat.getResponseText()], [2, "Checking. It is cold."]);
        assert.deepEqual([reloadedChat.error, reloadedChat.toolCallCount], [undefined, 0]);
        assert.deepEqual(cloneJson(reloadedChat.messages), cloneJson(chat.messages));
        const finishedChat = createChat({ fetch, messages: cloneJson(chat.messages) });
        await finishedChat.resumeStream();
        assert.deepEqual(cloneJson(finishedChat.messages), cloneJson(chat.messages));
      },
    );
  }

  await context.test(
    "a new response does not continue a saved message that ends with a tool call",
    async () => {
      const { fetch } = new ChatBackend(sdk, client, { includesMessage: false });
      const chat = createChat({ fetch, addsOutput: true });
      await chat.sendMessage({ text: "Weather?" });
      const reloadedChat = createChat({ fetch, messages: cloneJson(chat.messages) });
      await chat.sendMessage({ text: "And now?" });
      await reloadedChat.resumeStream();
      assert.deepEqual(cloneJson(reloadedChat.messages), cloneJson(chat.messages.toSpliced(2, 1)));
    },
  );

  for (const scenario of [
    { addsOutput: true },
    { addsOutput: true, textAfterCall: " Wait." },
    { addsOutput: false, textAfterCall: " Wait." },
  ]) {
    await context.test(`stop and resume call a client tool once: ${JSON.stringify(scenario)}`, async () => {
      const { addsOutput, textAfterCall = "" } = scenario;
      const backend = new ChatBackend(sdk, client, { textAfterCall, includesMessage: false });
      backend.gates[0] = createGate();
      const chat = createChat({ fetch: backend.fetch, addsOutput });
      const completion = chat.sendMessage({ text: "Weather?" });
      const expectedState = addsOutput ? "output-available" : "input-available";
      await waitUntil(`the call is ${expectedState}`, () => findToolPart(chat)?.state === expectedState);
      const expectedPart = cloneJson(findToolPart(chat));
      await Promise.all([chat.stop(), completion]);
      backend.gates[0].resolve();
      await chat.resumeStream();
      assert.deepEqual([chat.error, chat.toolCallCount, chat.messages.length], [undefined, 1, 2]);
      assert.equal(chat.getResponseText(), `Checking.${textAfterCall}`);
      assert.deepEqual(cloneJson(findToolPart(chat)), expectedPart);
    });
  }

  await context.test("concurrent resumptions keep their outputs", async () => {
    const chats = [];
    for (const id of ["first", "second", "second"]) {
      const backend = new ChatBackend(sdk, client, { textAfterCall: " Wait." });
      backend.gates[0] = createGate();
      const chat = createChat({ id, fetch: backend.fetch });
      const completion = chat.sendMessage({ text: "Weather?" });
      await waitUntil("the call arrives", () => chat.toolCallCount === 1);
      await Promise.all([chat.stop(), completion]);
      await chat.addToolOutput({ tool: "lookUp", toolCallId: "call", output: chats.push(chat) });
      backend.gates[0].resolve();
    }
    await Promise.all(chats.map((chat) => chat.resumeStream()));
    assert.deepEqual(
      chats.map((chat) => findToolPart(chat).output),
      [1, 2, 3],
    );
  });

  const expectCancellation = async ({ responses }) =>
    assert.equal((await responses.at(-1).outcome).closure?.closeReason, "cancelled");

  for (const isReloaded of [false, true]) {
    await context.test(`cancelResponse after a failed resumption, isReloaded = ${isReloaded}`, async () => {
      const backend = new ChatBackend(sdk, client);
      backend.gates[0] = createGate();
      let failureCount = isReloaded ? 1 : Number.POSITIVE_INFINITY;
      const fetch = async (url, request) =>
        request.method === "GET" && failureCount-- > 0
          ? new Response("", { status: 502 })
          : backend.fetch(url, request);
      let chat = createChat({ fetch });
      chat.sendMessage({ text: "Weather?" });
      await waitForText(chat, "Checking.");
      await chat.stop();
      if (isReloaded) chat = createChat({ fetch });
      await chat.resumeStream();
      assert.equal(chat.status, "error");
      await chat.givenTransport.cancelResponse(chat.id);
      await expectCancellation(backend);
    });
  }

  await context.test("cancelResponse with stop before the route has answered", async () => {
    const backend = new ChatBackend(sdk, client);
    backend.gates[0] = createGate();
    const answerGate = createGate();
    const fetch = async (url, request) => {
      const response = await backend.fetch(url, request);
      await Promise.race([answerGate, ...(request.signal ? [once(request.signal, "abort")] : [])]);
      request.signal?.throwIfAborted();
      return response;
    };
    const chat = createChat({ fetch });
    chat.sendMessage({ text: "Weather?" });
    await waitUntil("the response starts", () => backend.responses.length === 1);
    await chat.stop();
    const cancellation = chat.givenTransport.cancelResponse(chat.id);
    answerGate.resolve();
    await cancellation;
    await expectCancellation(backend);
  });

  await context.test("cancelResponse aborts a running tool", async () => {
    const toolStart = createGate();
    const execute = (_, { abortSignal }) => {
      toolStart.resolve(abortSignal);
      return createGate();
    };
    const backend = new ChatBackend(sdk, client, { tool: { execute } });
    const chat = createChat({ fetch: backend.fetch });
    const completion = chat.sendMessage({ text: "Weather?" });
    const toolSignal = await toolStart;
    await waitUntil("the call arrives", () => chat.toolCallCount === 1);
    await chat.givenTransport.cancelResponse(chat.id);
    await Promise.all([completion, expectCancellation(backend)]);
    assert.ok(toolSignal.aborted);
  });
}
