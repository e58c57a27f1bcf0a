// Several chats with one transport and ID, as after repeated remounts. Each has only a part of the conversation.

import assert from "node:assert/strict";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, createRandom, waitUntil } from "../support.js";
import { addOutput, buildCall, buildText, START_CHUNKS, waitForText } from "./fixtures.js";
import { createMemoryClient, sleep } from "./simulation.js";

const APPROVAL_CHUNKS = [buildCall("b"), { type: "tool-approval-request", toolCallId: "b", approvalId: "b" }];

const approveCall = (chat) => chat.addToolApprovalResponse({ id: "b", approved: true });
const summarizeMessages = (messages) =>
  messages.flatMap(({ parts }) => parts.flatMap(({ text, state }) => text ?? state ?? []));

export async function testSharedState(context, { ChatClass }) {
  /** `responses` has the chunks of each response, where a promise delays the next chunk. Lookups answer 204. */
  function createPage(...responses) {
    const client = createMemoryClient(createRandom(1), () => 0);
    const page = { requests: [], lookupGate: undefined };
    async function* generateChunks(chunks = buildText("End.")) {
      yield* START_CHUNKS;
      for (const chunk of chunks)
        if (chunk instanceof Promise) await chunk;
        else yield chunk;
    }
    const fetch = async (_, { method, body }) => {
      if (method !== "POST") return (await page.lookupGate) ?? new Response(null, { status: 204 });
      const [request, stream] = [JSON.parse(body), client.getStream(crypto.randomUUID())];
      page.requests.push(summarizeMessages(request.messages));
      void stream.pipeFrom(includeContinuedMessage(request, generateChunks(responses.shift())));
      return Response.json({ stream: stream.name });
    };
    const transport = new TailwaterChatTransport({ client, fetch });
    page.createChat = (messages = [], options = {}) =>
      createMemoryChat(ChatClass, {
        id: "chat",
        transport,
        messages: structuredClone(messages),
        sendAutomaticallyWhen: (state) =>
          sdk.lastAssistantMessageIsCompleteWithToolCalls(state) ||
          sdk.lastAssistantMessageIsCompleteWithApprovalResponses(state),
        ...options,
      });
    /** Returns a resumed chat that is created after the end of the last response. */
    page.mountChat = async (messages) => {
      await sleep(2);
      const chat = page.createChat(messages);
      await chat.resumeStream();
      return chat;
    };
    return page;
  }

  async function readFirstResponse(page, options) {
    const chat = page.createChat([], options);
    await chat.sendMessage({ text: "q1" });
    await chat.stop();
    return chat;
  }

  for (const isRemounted of [false, true]) {
    await context.test(
      `an output and an approval in two chats are sent, isRemounted = ${isRemounted}`,
      async () => {
        const page = createPage([buildCall("a"), ...APPROVAL_CHUNKS]);
        const firstChat = await readFirstResponse(page);
        const secondChat = await page.mountChat(firstChat.messages);
        await approveCall(secondChat);
        await secondChat.stop();
        await addOutput(firstChat, "a");
        const chat = isRemounted ? page.createChat(secondChat.messages) : secondChat;
        await chat.resumeStream();
        assert.deepEqual(page.requests, [["q1"], ["q1", "output-available", "approval-responded"]]);
        assert.equal(chat.getResponseText(), "End.");
      },
    );
  }

  await context.test("a request that waits for a lookup is sent after a remount", async () => {
    const page = createPage([buildCall("a")]);
    const firstChat = await readFirstResponse(page);
    const secondChat = await page.mountChat(firstChat.messages);
    page.lookupGate = createGate();
    void secondChat.resumeStream();
    await addOutput(firstChat, "a");
    await sleep(0);
    await secondChat.stop();
    page.lookupGate.resolve();
    await page.mountChat(secondChat.messages);
    await page.mountChat(secondChat.messages);
    assert.deepEqual(page.requests, [["q1"], ["q1", "output-available"]]);
  });

  await context.test("a partial snapshot with an approval is completed before it is sent", async () => {
    const page = createPage([...APPROVAL_CHUNKS, ...buildText("Last.")]);
    const firstChat = await readFirstResponse(page);
    const secondChat = await page.mountChat(firstChat.messages);
    page.lookupGate = createGate();
    void secondChat.resumeStream();
    await approveCall(secondChat);
    await secondChat.stop();
    page.lookupGate.resolve();
    const [question, answer] = secondChat.messages;
    await page.mountChat([question, { ...answer, parts: answer.parts.slice(0, -1) }]);
    assert.deepEqual(page.requests, [["q1"], ["q1", "approval-responded", "Last."]]);
  });

  await context.test("a chat whose lookup outlasts the next question gets that question", async () => {
    const page = createPage(buildText("One."), [buildCall("a")]);
    const chat = await readFirstResponse(page);
    page.lookupGate = createGate();
    const lateChat = page.createChat(chat.messages);
    const resumption = lateChat.resumeStream();
    await chat.sendMessage({ text: "q2" });
    page.lookupGate.resolve();
    await resumption;
    await addOutput(lateChat, "a");
    await waitForText(lateChat, "One.End.");
    assert.deepEqual(page.requests.slice(2), [["q1", "One.", "q2", "output-available"]]);
  });

  await context.test("a new chat does not continue from one that has fallen behind", async () => {
    const [toolGate, responseGate] = [createGate(), createGate()];
    const page = createPage([buildCall("a")], buildText("One."), [...buildText("Two."), responseGate]);
    const lateChat = page.createChat([], { onToolCall: () => toolGate });
    const completion = lateChat.sendMessage({ text: "q1" });
    await waitUntil("the call runs", () => lateChat.lastMessage?.parts.some((part) => part.toolCallId));
    const chat = await page.mountChat(lateChat.messages);
    await addOutput(chat, "a");
    await waitUntil("the turn has ended", () => chat.getResponseText() === "One." && chat.status === "ready");
    const snapshot = chat.messages;
    void chat.sendMessage({ text: "edited", messageId: snapshot[0].id });
    await waitForText(chat, "Two.");
    toolGate.resolve();
    await completion;
    await waitUntil("the late chat has read the second step", () => lateChat.getResponseText() === "One.");
    const nextChat = page.createChat(snapshot);
    const resumption = nextChat.resumeStream();
    responseGate.resolve();
    await resumption;
    assert.deepEqual(summarizeMessages(nextChat.messages), ["edited", "Two."]);
  });

  /** Returns a list that receives each state of the messages that a throttled view of `chat` could render. */
  function recordSnapshots({ state }) {
    const snapshots = [state.messages];
    const accessors = { get: () => snapshots.at(-1), set: (messages) => snapshots.push(messages) };
    Object.defineProperty(state, "messages", accessors);
    return snapshots;
  }

  for (const [action, turn] of Object.entries({
    "a resumption": { text: "q2" },
    "an edit": { text: "edited", messageId: "question" },
    "an edit of a loaded message": { text: "edited", messageId: "loaded" },
  })) {
    await context.test(`a new chat completes each snapshot of ${action}`, async () => {
      const responseGate = createGate();
      const page = createPage(APPROVAL_CHUNKS, buildText("One."), [...buildText("Two."), responseGate]);
      const buildQuestion = (id) => ({ id, role: "user", parts: [{ type: "text", text: id }] });
      const chat = page.createChat([buildQuestion("loaded")]);
      await chat.sendMessage(buildQuestion("question"));
      await approveCall(chat);
      await waitUntil("the turn has ended", () => chat.getResponseText() && chat.status === "ready");
      const snapshots = recordSnapshots(chat);
      void chat.sendMessage(turn);
      await waitUntil("the response has started", () => chat.getResponseText().endsWith("Two."));
      await chat.stop();
      const resumption = chat.resumeStream();
      await waitUntil("the replay has started", () => chat.status === "streaming");
      const nextChats = snapshots.map((snapshot) => page.createChat(snapshot));
      const resumptions = nextChats.map((nextChat) => nextChat.resumeStream());
      responseGate.resolve();
      await Promise.all([resumption, ...resumptions]);
      for (const { messages } of nextChats)
        assert.deepEqual(summarizeMessages(messages), summarizeMessages(chat.messages));
    });
  }

  await context.test("a resumption sends the request that a stop at the end has prevented", async () => {
    for (let microtaskCount = 0; microtaskCount < 60; microtaskCount++) {
      const page = createPage([buildCall("a"), { type: "data-end", data: 1 }]);
      const stopGate = createGate();
      const stopLater = async () => {
        for (let index = 0; index < microtaskCount; index++) await undefined;
        stopGate.resolve(chat.stop());
      };
      const onData = context.mock.fn(() => {}, stopLater, { times: 1 });
      const chat = page.createChat([], { onToolCall: () => void addOutput(chat, "a"), onData });
      await Promise.all([chat.sendMessage({ text: "q1" }), stopGate]);
      await chat.resumeStream();
      assert.deepEqual(
        [microtaskCount, page.requests, chat.getResponseText()],
        [microtaskCount, [["q1"], ["q1", "output-available"]], "End."],
      );
    }
  });
}
