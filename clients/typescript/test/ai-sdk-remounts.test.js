// Resumptions by a new chat object, which lacks the state of the one that has sent the request.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { ChatBackend } from "./chat-backend.js";
import { createMemoryChat } from "./memory-chat.js";
import { createGate, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

const getOutput = (message) => message.parts.find((part) => part.toolCallId)?.output;

test("AI SDK remounts", TEST_OPTIONS, async (context) => {
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });

  /** Returns during `onToolCall`, which adds its output after `toolGate`. All chats share one transport. */
  async function startToolCall(sharesMessages) {
    const backend = Object.assign(new ChatBackend(sdk, client), { gates: [createGate()] });
    const view = { backend, toolGate: createGate(), callCount: 0 };
    const getMessages = sharesMessages ? () => view.chat.messages : undefined;
    const transport = new TailwaterChatTransport({ client, fetch: backend.fetch, getMessages });
    view.mountChat = () => {
      const chat = createMemoryChat(sdk, {
        id: "chat",
        transport,
        messages: backend.savedMessages,
        sendAutomaticallyWhen: sdk.lastAssistantMessageIsCompleteWithToolCalls,
        async onToolCall() {
          view.callCount++;
          await view.toolGate;
          chat.addToolOutput({ tool: "lookUp", toolCallId: "call", output: -3 });
        },
      });
      view.chat = chat;
      return chat;
    };
    view.mountChat().sendMessage({ text: "Weather?" });
    await waitUntil("the call runs", () => view.callCount === 1);
    return view;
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

  for (const sharesMessages of [false, true]) {
    await context.test(`a remount keeps a tool's output, sharesMessages = ${sharesMessages}`, async () => {
      const view = await startToolCall(sharesMessages);
      view.toolGate.resolve();
      await waitUntil("the call has an output", () => getOutput(view.chat.lastMessage));
      await view.chat.stop();
      await assertOneOutput(view, view.mountChat().resumeStream());
    });
  }

  await context.test("a remount keeps an output that has followed the unmount", async () => {
    const view = await startToolCall(false);
    const stop = view.chat.stop();
    view.toolGate.resolve();
    await stop;
    await assertOneOutput(view, view.mountChat().resumeStream());
  });

  for (const sharesMessages of [false, true]) {
    const name = `a remounted chat receives the output of a running onToolCall, sharesMessages = ${sharesMessages}`;
    const todo = sharesMessages && "journal/bugs/remount-loses-tool-output.md";
    await context.test(name, { todo }, async () => {
      const view = await startToolCall(sharesMessages);
      const stop = view.chat.stop();
      const resumption = view.mountChat().resumeStream();
      await waitUntil("the call is shown", () => view.chat.lastMessage.parts.some((part) => part.toolCallId));
      view.toolGate.resolve();
      await stop;
      await assertOneOutput(view, resumption);
    });
  }

  await context.test("a response continues a message that exceeds the limit of an append", async () => {
    const stream = client.getStream("long-message");
    await stream.create({ contentType: "application/json" });
    // The first fragment ends inside a surrogate pair.
    const message = { id: "a", role: "assistant", parts: [{ type: "text", text: "😀€".repeat(1_250_000) }] };
    const chunks = ["text-start", "text-delta"].map((type) => ({ type, id: "text", delta: "End." }));
    await stream.createMessageProducer().pipeFrom(includeContinuedMessage({ messages: [message] }, chunks));
    const fetch = async () => Response.json({ stream: stream.name });
    const chat = createMemoryChat(sdk, { transport: new TailwaterChatTransport({ client, fetch }) });
    await chat.resumeStream();
    assert.ok(chat.getResponseText() === `${message.parts[0].text}End.`, chat.error);
  });
});
