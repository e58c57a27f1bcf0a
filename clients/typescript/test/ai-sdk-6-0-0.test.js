// This version of the AI SDK starts its request before `reconnectToStream`, so the transport finds the chat late.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createMemoryChat } from "./memory-chat.js";
import { selectSdkVersion } from "./sdk-version.js";
import { startCluster, TEST_OPTIONS } from "./support.js";

selectSdkVersion("ai-6-0-0");
const sdk = await import("ai");
const { Client } = await import("@tailwater/client");
const { includeContinuedMessage, TailwaterChatTransport } = await import("@tailwater/client/ai-sdk");
await import("./ai-sdk.test.js");

test("AI SDK 6.0.0", TEST_OPTIONS, async (context) => {
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });
  const stream = client.getStream("response");
  await stream.create({ contentType: "application/json" });
  const messages = ["a", "b"].map((id) => ({ id, role: "user", parts: [] }));
  const chunks = ["text-start", "text-delta"].map((type) => ({ type, id: "text", delta: "Re: a" }));
  await stream.createMessageProducer().pipeFrom(includeContinuedMessage({ messages: [messages[0]] }, chunks));

  for (const sharesMessages of [true, false]) {
    const name = `a resumption ignores the response to an earlier message, sharesMessages = ${sharesMessages}`;
    const todo = !sharesMessages && "journal/bugs/older-ai-sdk-repeats-text.md";
    await context.test(name, { todo }, async () => {
      const fetch = async () => Response.json({ stream: stream.name });
      const getMessages = sharesMessages ? () => chat.messages : undefined;
      const transport = new TailwaterChatTransport({ client, fetch, getMessages });
      const chat = createMemoryChat(sdk, { transport, messages });
      await chat.resumeStream();
      assert.equal(chat.getResponseText(), "");
    });
  }
});
