// A new chat gets an earlier state of the messages. When it resumes, the response has ended and the route answers 204.

import assert from "node:assert/strict";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import { createMemoryChat } from "../memory-chat.js";
import { waitUntil } from "../support.js";
import { buildText, installSessionStorage, waitForText } from "./fixtures.js";

export async function testSnapshots(context, { ChatClass, backendClient }) {
  /** Returns a chat with one answered question. `appendChunks` and `endResponse` write its last response. */
  async function startConversation() {
    const [id, producers] = [crypto.randomUUID(), []];
    const fetch = async (_, { method, body }) => {
      if (method !== "POST") return new Response(null, { status: 204 });
      const stream = backendClient.getStream(crypto.randomUUID());
      await stream.create({ contentType: "application/json" });
      const producer = stream.createMessageProducer();
      for await (const chunk of includeContinuedMessage(JSON.parse(body), [])) await producer.append(chunk);
      producers.push(producer);
      return Response.json({ stream: stream.name });
    };
    const createTransport = () => new TailwaterChatTransport({ client: backendClient, fetch });
    const pageTransport = createTransport();
    const createChat = (messages, { transport = pageTransport, ...options } = {}) =>
      createMemoryChat(ChatClass, { id, transport, messages: structuredClone(messages), ...options });
    const chat = createChat([]);
    const startResponse = async (sendRequest) => {
      const [index, completion] = [producers.length, sendRequest()];
      await waitUntil("the response exists", () => producers[index]);
      const endResponse = (chunks) => Promise.all([producers[index].pipeFrom(chunks), completion]);
      return { producer: producers[index], endResponse };
    };
    await (await startResponse(() => chat.sendMessage({ text: "a" }))).endResponse(buildText("A."));
    return { chat, createChat, createTransport, startResponse };
  }

  /** Stops the clock `offsetMs` in the future. */
  function installClock(subtest, offsetMs = 0) {
    const timeMs = performance.now() + offsetMs;
    subtest.mock.method(performance, "now", () => timeMs);
  }

  const chunks = [
    ...buildText("One."),
    ...buildText("Two."),
    { type: "data-note", id: "note", data: 1 },
    { type: "data-note", id: "note", data: 2 },
    { type: "finish", messageMetadata: { tokenCount: 2 } },
  ];
  for (const shownCount of [2, 3, 5, 6, 7, 8]) {
    for (const isCreatedLate of [false, true]) {
      const name = `a remounted chat completes its answer, shownCount = ${shownCount}, isCreatedLate = ${isCreatedLate}`;
      await context.test(name, async () => {
        const { chat, createChat, startResponse } = await startConversation();
        const { producer, endResponse } = await startResponse(() => chat.sendMessage({ text: "b" }));
        for (const chunk of chunks.slice(0, shownCount)) await producer.append(chunk);
        await waitForText(chat, shownCount < 5 ? "A.One." : "A.One.Two.");
        const snapshot = structuredClone(chat.messages);
        const earlyChat = createChat(snapshot);
        await endResponse(chunks.slice(shownCount));
        const nextChat = isCreatedLate ? createChat(snapshot) : earlyChat;
        await nextChat.resumeStream();
        assert.equal(
          JSON.stringify([nextChat.status, nextChat.messages]),
          JSON.stringify(["ready", chat.messages]),
        );
      });
    }
  }

  for (const [action, sendRequest] of Object.entries({
    question: (chat) => chat.sendMessage({ text: "b" }),
    edit: (chat) => chat.sendMessage({ text: "b", messageId: chat.messages[0].id }),
    regeneration: (chat) => chat.regenerate(),
    step: (chat) => chat.sendMessage(),
  })) {
    for (const isCreatedLate of [false, true])
      await context.test(
        `a remounted chat gets the ${action} that it lacks, isCreatedLate = ${isCreatedLate}`,
        async (subtest) => {
          if (isCreatedLate) installClock(subtest);
          const { chat, createChat, startResponse } = await startConversation();
          const snapshot = structuredClone(chat.messages);
          const { endResponse } = await startResponse(() => sendRequest(chat));
          const responseEnd = endResponse(buildText("B."));
          if (isCreatedLate) await responseEnd;
          const nextChat = createChat(snapshot);
          await Promise.all([nextChat.resumeStream(), responseEnd]);
          assert.equal(JSON.stringify(nextChat.messages), JSON.stringify(chat.messages));
        },
      );
  }

  for (const [change, changeMessages] of Object.entries({
    nothing: (messages) => messages,
    "the deletion of a turn": () => [],
    "another text": ([question, answer]) => [
      question,
      { ...answer, parts: [{ type: "text", text: "Removed" }] },
    ],
    "its own metadata": ([question, answer]) => [question, { ...answer, metadata: { vote: 1 } }],
    "its own ID": ([question, answer]) => [question, { ...answer, id: "saved" }],
  })) {
    await context.test(`a chat that is mounted after the response keeps ${change}`, async (subtest) => {
      const { chat, createChat } = await startConversation();
      installClock(subtest, 2001);
      const [messages, onFinish] = [changeMessages(chat.messages), context.mock.fn()];
      const nextChat = createChat(messages, { onFinish });
      await nextChat.resumeStream();
      assert.equal(
        JSON.stringify([nextChat.messages, onFinish.mock.callCount()]),
        JSON.stringify([messages, 0]),
      );
    });
  }

  await context.test("a remount keeps the deletion of a cancelled turn", async () => {
    const { chat, createChat, startResponse } = await startConversation();
    const snapshot = structuredClone(chat.messages);
    await startResponse(() => chat.sendMessage({ text: "b" }));
    await chat.givenTransport.cancelResponse(chat.id);
    const nextChat = createChat(snapshot);
    await nextChat.resumeStream();
    assert.deepEqual(nextChat.messages, snapshot);
  });

  await context.test(
    "a reloaded tab completes the response that it was reading, and only that",
    async (subtest) => {
      installSessionStorage(subtest);
      const { chat, createChat, createTransport, startResponse } = await startConversation();
      const { producer, endResponse } = await startResponse(() => chat.sendMessage({ text: "b" }));
      for (const chunk of buildText("B.")) await producer.append(chunk);
      await waitForText(chat, "A.B.");
      await chat.stop();
      await endResponse(buildText("C."));
      // The second page has started to load before the first has read the end, and the third afterwards.
      for (const expectedText of ["A.B.C.", "A.B.C.", "A."]) {
        const timeOrigin = performance.timeOrigin + performance.now() + 1;
        if (expectedText === "A.")
          subtest.mock.getter(Object.getPrototypeOf(performance), "timeOrigin", () => timeOrigin);
        const reloadedChat = createChat(chat.messages.slice(0, 3), { transport: createTransport() });
        await reloadedChat.resumeStream();
        assert.equal(reloadedChat.getResponseText(), expectedText);
      }
    },
  );

  for (const [kind, keptCount, isCancelled] of [
    ["turn", 2, false],
    ["chat", 0, false],
    ["cancelled answer", 3, true],
  ]) {
    for (const isReload of [false, true]) {
      await context.test(
        `a stopped and deleted ${kind} does not return, isReload = ${isReload}`,
        async (subtest) => {
          installSessionStorage(subtest);
          const { chat, createChat, createTransport, startResponse } = await startConversation();
          const { producer } = await startResponse(() => chat.sendMessage({ text: "b" }));
          for (const chunk of buildText("B.")) await producer.append(chunk);
          await waitForText(chat, "A.B.");
          await chat.stop();
          if (isCancelled) await chat.givenTransport.cancelResponse(chat.id);
          else await producer.close();
          chat.messages = chat.messages.slice(0, keptCount);
          const timeOrigin = performance.timeOrigin + performance.now() + 1;
          subtest.mock.getter(Object.getPrototypeOf(performance), "timeOrigin", () => timeOrigin);
          const laterChat = createChat(chat.messages, isReload ? { transport: createTransport() } : {});
          await laterChat.resumeStream();
          assert.deepEqual([laterChat.status, laterChat.messages.length], ["ready", keptCount]);
        },
      );
    }
  }
}
