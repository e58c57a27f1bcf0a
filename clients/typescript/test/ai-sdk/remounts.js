// Resumptions by a new chat object, which lacks the state of the one that has sent the request.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { ChatBackend } from "../chat-backend.js";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, waitUntil } from "../support.js";

export async function testRemounts(context, { endpoints, ChatClass }) {
  const client = new Client({ endpoints });
  const getOutput = (message) => message.parts.find((part) => part.toolCallId)?.output;

  /** Returns during `onToolCall`, which adds its output after `toolGate`. All chats share one transport. */
  async function startToolCall(awaitsTool = true) {
    const backend = Object.assign(new ChatBackend(sdk, client), { gates: [createGate()] });
    const view = { backend, toolGate: createGate(), callCount: 0 };
    const transport = new TailwaterChatTransport({ client, fetch: backend.fetch });
    view.mountChat = () => {
      const chat = createMemoryChat(ChatClass, {
        id: "chat",
        transport,
        messages: backend.savedMessages,
        sendAutomaticallyWhen: sdk.lastAssistantMessageIsCompleteWithToolCalls,
        onToolCall() {
          view.callCount++;
          const toolEnd = view.toolGate.then(
            () => void chat.addToolOutput({ tool: "lookUp", toolCallId: "call", output: -3 }),
          );
          return awaitsTool ? toolEnd : undefined;
        },
      });
      view.chat = chat;
      return chat;
    };
    view.mountChat().sendMessage({ text: "Weather?" });
    await waitUntil("the call runs", () => view.callCount === 1);
    return view;
  }

  async function resumeUntilCall(chat) {
    const resumption = chat.resumeStream();
    await waitUntil("the call is shown", () => chat.lastMessage.parts.some((part) => part.toolCallId));
    return { resumption };
  }

  async function assertOneOutput(view, resumption) {
    view.backend.gates[0].resolve();
    await resumption;
    assert.deepEqual(
      [view.callCount, view.backend.responses.length, getOutput(view.backend.savedMessages.at(-1))],
      [1, 2, -3],
    );
    assert.equal(view.chat.getResponseText(), "Checking. It is cold.");
  }

  await context.test(`a remount keeps a tool's output`, async () => {
    const view = await startToolCall();
    view.toolGate.resolve();
    await waitUntil("the call has an output", () => getOutput(view.chat.lastMessage));
    await view.chat.stop();
    await assertOneOutput(view, view.mountChat().resumeStream());
  });

  await context.test("a remount keeps an output that has followed the unmount", async () => {
    const view = await startToolCall();
    const stop = view.chat.stop();
    view.toolGate.resolve();
    await stop;
    await assertOneOutput(view, view.mountChat().resumeStream());
  });

  const name = `a remounted chat receives the output of a running onToolCall`;
  await context.test(name, async () => {
    const view = await startToolCall();
    const stop = view.chat.stop();
    const { resumption } = await resumeUntilCall(view.mountChat());
    view.toolGate.resolve();
    await stop;
    await assertOneOutput(view, resumption);
  });

  await context.test("a remount after a resumption keeps the output of a running onToolCall", async () => {
    const view = await startToolCall();
    void view.chat.stop();
    void view.chat.resumeStream();
    const stop = view.chat.stop();
    const { resumption } = await resumeUntilCall(view.mountChat());
    view.toolGate.resolve();
    await stop;
    await assertOneOutput(view, resumption);
  });

  await context.test("a chat that is unmounted after its resumption receives no output", async () => {
    const view = await startToolCall();
    const stop = view.chat.stop();
    view.backend.gates[0].resolve();
    await view.mountChat().resumeStream();
    await view.chat.stop();
    view.toolGate.resolve();
    await stop;
    await new Promise(setImmediate);
    assert.deepEqual([getOutput(view.chat.lastMessage), view.chat.status], [undefined, "ready"]);
  });

  for (const isResumed of [false, true]) {
    const name = `a resumption keeps the output of a message that was removed, isResumed = ${isResumed}`;
    await context.test(name, async () => {
      const view = await startToolCall(false);
      const { chat } = view;
      if (isResumed) {
        await chat.stop();
        void chat.resumeStream();
        const producer = view.backend.responses[0].stream.createMessageProducer();
        await producer.append({ type: "data-marker", data: 1 });
        await waitUntil("the replay has passed the call", () => chat.lastMessage.parts.at(-1)?.data === 1);
      }
      view.toolGate.resolve();
      await waitUntil("the call has an output", () => getOutput(chat.lastMessage));
      await chat.stop();
      chat.messages = view.backend.savedMessages;
      const { resumption } = await resumeUntilCall(chat);
      await assertOneOutput(view, resumption);
    });
  }

  await context.test("a remounted chat receives the output of a tool that is not awaited", async () => {
    const view = await startToolCall(false);
    const oldChat = view.chat;
    await oldChat.stop();
    const { resumption } = await resumeUntilCall(view.mountChat());
    view.toolGate.resolve();
    view.backend.gates[0].resolve();
    await resumption;
    await waitUntil("the old chat is idle", () => oldChat.status === "ready");
    assert.equal(getOutput(view.chat.lastMessage), -3);
  });

  await context.test("a chat with only the question resumes a later step of its answer", async () => {
    const stream = client.getStream(crypto.randomUUID());
    await stream.create({ contentType: "application/json" });
    const buildMessage = (id, role, text) => ({ id, role, parts: [{ type: "text", text }] });
    const messages = [buildMessage("q", "user", "Hi"), buildMessage("a", "assistant", "One.")];
    const chunks = ["text-start", "text-delta"].map((type) => ({ type, id: "text", delta: "Two." }));
    await stream.createMessageProducer().pipeFrom(includeContinuedMessage({ messages }, chunks));
    const fetch = async (_, { method }) =>
      Response.json({ stream: stream.name }, { status: method === "POST" ? 429 : 200 });
    const resumeQuestion = async (question, isRegenerated) => {
      const transport = new TailwaterChatTransport({ client, fetch });
      const chat = createMemoryChat(ChatClass, { transport, messages: [question] });
      if (isRegenerated) await chat.regenerate();
      await chat.resumeStream();
      return chat.getResponseText();
    };
    assert.equal(await resumeQuestion(messages[0], false), "One.Two.");
    assert.equal(await resumeQuestion(messages[0], true), "");
    assert.equal(await resumeQuestion(buildMessage("q", "user", "Edited"), false), "");
    assert.equal(await resumeQuestion(buildMessage("other", "user", "Hi"), false), "");
  });

  await context.test("a response continues a message that exceeds the limit of an append", async () => {
    const stream = client.getStream(crypto.randomUUID());
    await stream.create({ contentType: "application/json" });
    // The first fragment ends inside a surrogate pair.
    const message = { id: "a", role: "assistant", parts: [{ type: "text", text: "😀€".repeat(1_250_000) }] };
    const chunks = ["text-start", "text-delta"].map((type) => ({ type, id: "text", delta: "End." }));
    await stream.createMessageProducer().pipeFrom(includeContinuedMessage({ messages: [message] }, chunks));
    const fetch = async () => Response.json({ stream: stream.name });
    const chat = createMemoryChat(ChatClass, { transport: new TailwaterChatTransport({ client, fetch }) });
    await chat.resumeStream();
    assert.ok(chat.getResponseText() === `${message.parts[0].text}End.`, chat.error);
  });
}
