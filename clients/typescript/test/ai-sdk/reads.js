// The plain cases of a read.

import assert from "node:assert/strict";
import { Client, StreamClosedError } from "@tailwater/client";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import { FaultProxy } from "../fault-proxy.js";
import { createMemoryChat } from "../memory-chat.js";
import { waitUntil } from "../support.js";

export async function testReads(context, { endpoints, ChatClass }) {
  const prefix = crypto.randomUUID();
  const proxy = await FaultProxy.start(context, endpoints[0]);
  const createChat = (id, fetch = async () => Response.json({ stream: prefix + id })) => {
    const transport = new TailwaterChatTransport({ client: new Client({ endpoints: [proxy.url] }), fetch });
    return createMemoryChat(ChatClass, { id, transport });
  };
  const createDelta = (delta) => ({ type: "text-delta", id: "text", delta });
  const startResponse = async (chatId) => {
    const stream = new Client({ endpoints }).getStream(prefix + chatId);
    await stream.create({ contentType: "application/json" });
    const producer = stream.createMessageProducer();
    const chat = createChat(chatId);
    const completion = chat.sendMessage({ text: "Hi" });
    await producer.submit({ type: "start", messageId: "response" });
    await producer.submit({ type: "text-start", id: "text" });
    await producer.append(createDelta("Hello"));
    await waitUntil("the first delta arrives", () => chat.getResponseText() === "Hello");
    return { chat, completion, producer };
  };

  await context.test("continues across a cut socket, and resumes in a second chat", async () => {
    const { chat, completion, producer } = await startResponse("resume");
    proxy.cutConnections();
    const secondChat = createChat("resume");
    const resumption = secondChat.resumeStream();
    await producer.pipeFrom([createDelta(" world"), { type: "text-end", id: "text" }, { type: "finish" }]);
    await Promise.all([completion, resumption]);
    for (const finishedChat of [chat, secondChat]) {
      assert.deepEqual([finishedChat.status, finishedChat.getResponseText()], ["ready", "Hello world"]);
    }
  });

  await context.test("cancelResponse stops the producer", async () => {
    const { chat, completion, producer } = await startResponse("cancel");
    await chat.givenTransport.cancelResponse("cancel");
    await completion;
    assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "Hello"]);
    await assert.rejects(producer.append(createDelta("late")), StreamClosedError);
  });

  await context.test("stop disconnects without closing, and resumeStream repeats no text", async () => {
    const { chat, completion, producer } = await startResponse("stop");
    await chat.stop();
    await completion;
    await producer.pipeFrom([createDelta(" again")]);
    await chat.resumeStream();
    assert.deepEqual([chat.messages.length, chat.getResponseText()], [2, "Hello again"]);
  });

  await context.test("a failed stream is a chat error", async () => {
    const { chat, completion, producer } = await startResponse("failure");
    await producer.close("failed");
    await completion;
    assert.deepEqual([chat.status, chat.error.message], ["error", "The response failed."]);
  });

  const readResponse = async (chunks) => {
    const chatId = crypto.randomUUID();
    const stream = new Client({ endpoints }).getStream(prefix + chatId);
    await stream.create({ contentType: "application/json" });
    await stream.createMessageProducer().pipeFrom(includeContinuedMessage({ messages: [] }, chunks));
    const chat = createChat(chatId);
    await chat.sendMessage({ text: "Hi" });
    return chat.messages;
  };

  await context.test("a response that ends before its first part adds no message", async () => {
    for (const lastChunk of [{ type: "error", errorText: "429" }, { type: "finish" }])
      assert.equal((await readResponse([{ type: "start" }, { type: "start-step" }, lastChunk])).length, 1);
  });

  await context.test("NaN in a chunk becomes null, as with DefaultChatTransport", async () => {
    const [, { parts }] = await readResponse([{ type: "data-score", data: { score: Number.NaN } }]);
    assert.deepEqual(parts[0].data, { score: null });
  });

  await context.test("204 means that no response is active", async () => {
    const chat = createChat("idle", async () => new Response(null, { status: 204 }));
    await chat.resumeStream();
    assert.deepEqual([chat.status, chat.messages], ["ready", []]);
  });
}
