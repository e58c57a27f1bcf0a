// Resumptions during a read, while the route names another response.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, waitUntil } from "../support.js";
import { addOutput, buildCall, buildText, getOutputs, waitForText } from "./fixtures.js";

export async function testLaterResponses(
  context,
  { endpoints, ChatClass, backendClient, startChat, createEchoRoutes },
) {
  async function addStream(streams, chunks) {
    const stream = backendClient.getStream(crypto.randomUUID());
    await stream.create({ contentType: "application/json" });
    await stream.createMessageProducer().pipeFrom(chunks);
    streams.push(stream);
  }

  /** Resumes a finished response with `buildChunks(chat)` in a chat that has read half of an open one. */
  async function resumeLaterResponse(buildChunks = () => buildText("Three.")) {
    const { producer, streams, createChat } = await startChat(buildText("One."));
    const chat = createChat();
    void chat.resumeStream();
    await waitForText(chat, "One.");
    await addStream(streams, buildChunks(chat));
    const resumption = chat.resumeStream();
    for (const chunk of buildText("Two.")) await producer.append(chunk);
    await waitForText(chat, "One.Two.");
    return { chat, stream: streams[0], resumption };
  }

  for (const ending of ["completed", "cancelled", "failed", "deleted", "stalled"]) {
    for (const resumptionCount of [1, 2]) {
      const name = `a later response follows a whole earlier one that is ${ending}, resumptionCount = ${resumptionCount}`;
      await context.test(name, async () => {
        const { chat, stream, resumption } = await resumeLaterResponse();
        const secondResumption = resumptionCount > 1 && chat.resumeStream();
        if (ending !== "stalled") await (ending === "deleted" ? stream.delete() : stream.close(ending));
        await Promise.all([resumption, secondResumption]);
        await stream.delete();
        const texts = chat.messages.map(({ parts }) => parts.map(({ text }) => text).join(""));
        assert.deepEqual([chat.status, texts], ["ready", ["One.Two.", "Three."]]);
      });
    }
  }

  await context.test("stop also ends the wait for a later response", async () => {
    const { chat, stream, resumption } = await resumeLaterResponse();
    await Promise.all([chat.stop(), resumption, stream.close()]);
    assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "One.Two."]);
    await chat.resumeStream();
    assert.equal(chat.getResponseText(), "One.Two.Three.");
  });

  await context.test("a resumption of a later step repeats no part of the unread one", async () => {
    const parts = ["One.", "Two."].map((text) => ({ type: "text", text }));
    const { chat, stream, resumption } = await resumeLaterResponse(({ lastMessage }) =>
      includeContinuedMessage({ messages: [{ ...lastMessage, parts }] }, buildText("Three.")),
    );
    await Promise.all([resumption, stream.close()]);
    assert.deepEqual(
      [chat.status, chat.messages.length, chat.getResponseText()],
      ["ready", 1, "One.Two.Three."],
    );
  });

  await context.test("cancelResponse closes an unread response that delays a later one", async () => {
    const { chat, stream, resumption } = await resumeLaterResponse();
    await chat.givenTransport.cancelResponse(chat.id);
    assert.equal((await stream.close()).closeReason, "cancelled");
    await resumption;
  });

  for (const chunks of [[], buildText("One.")]) {
    const name = `a chat that reads its own response follows a message that it has loaded, chunkCount = ${chunks.length}`;
    await context.test(name, async () => {
      const { chat, completion, producer, streams } = await startChat(chunks);
      await waitUntil(
        "the text is complete",
        () => !chunks.length || chat.lastMessage.parts[0]?.state === "done",
      );
      chat.messages = [...chat.messages, { id: "later", role: "user", parts: [{ type: "text", text: "b" }] }];
      await addStream(streams, includeContinuedMessage({ messages: chat.messages }, buildText("Re: b")));
      await Promise.all([chat.resumeStream(), producer.close(), completion]);
      assert.equal(chat.getResponseText(), chunks.length ? "One.Re: b" : "Re: b");
    });
  }

  /** Returns a chat that reads its second response. Its resumption waits for `readGate` to read the first. */
  async function startIgnoredResumption(options) {
    const routes = Object.assign(createEchoRoutes([502, 200, options?.nextStatus]), {
      keepsStreamsOpen: true,
    });
    const [readStart, readGate] = [createGate(), createGate()];
    const nodeFetch = async (url, request) => {
      if (`${url}`.includes(routes.streams[0].name)) {
        readStart.resolve();
        await readGate;
      }
      return fetch(url, request);
    };
    const client = new Client({ endpoints, fetch: nodeFetch });
    const transport = new TailwaterChatTransport({ client, fetch: routes.createChat().givenTransport.fetch });
    const chat = createMemoryChat(ChatClass, { transport, ...options });
    await chat.sendMessage({ text: "a" });
    const completion = chat.regenerate();
    await waitForText(chat, "Re: a");
    const resumption = chat.resumeStream();
    await readStart;
    return { chat, completion, routes, readGate, resumption };
  }

  await context.test("an ignored response does not end the active one", async () => {
    const { chat, completion, routes, readGate, resumption } = await startIgnoredResumption();
    const statuses = [chat.status];
    readGate.resolve();
    await resumption;
    statuses.push(chat.status);
    await Promise.all([routes.streams[1].close("failed"), completion]);
    assert.deepEqual(
      [...statuses, chat.status, chat.getResponseText()],
      ["streaming", "streaming", "error", "Re: a"],
    );
  });

  await context.test("an ignored response replays none that has ended during its check", async () => {
    const sendAutomaticallyWhen = context.mock.fn(() => false);
    const { chat, completion, routes, readGate, resumption } = await startIgnoredResumption({
      sendAutomaticallyWhen,
    });
    await Promise.all([routes.streams[1].close(), completion]);
    readGate.resolve();
    await resumption;
    assert.deepEqual([chat.getResponseText(), sendAutomaticallyWhen.mock.callCount()], ["Re: a", 1]);
  });

  for (const hasEnded of [false, true]) {
    await context.test(
      `an output during the check of an ignored response is sent, hasEnded = ${hasEnded}`,
      async () => {
        // The output's request is refused, because the SDK would follow each echo with another request.
        const { chat, completion, routes, readGate, resumption } = await startIgnoredResumption({
          sendAutomaticallyWhen: sdk.lastAssistantMessageIsCompleteWithToolCalls,
          nextStatus: 429,
        });
        const producer = routes.streams[1].createMessageProducer();
        await producer.append(buildCall("a"));
        await waitUntil("the call has arrived", () => getOutputs(chat).length === 1);
        if (hasEnded) await Promise.all([producer.close(), completion]);
        await addOutput(chat, "a");
        if (!hasEnded) await Promise.all([producer.pipeFrom(buildText("More.")), completion]);
        readGate.resolve();
        await resumption;
        await waitUntil("the output's request is refused", () => chat.status === "error");
        assert.deepEqual([getOutputs(chat), routes.requests.length], [["a"], 3]);
      },
    );
  }

  if ("experimental_queuedMessages" in ChatClass.prototype)
    await context.test(
      "a queued message follows a response that ends during the check of an ignored one",
      async () => {
        const { chat, completion, routes, readGate, resumption } = await startIgnoredResumption({
          experimental_queue: true,
        });
        routes.keepsStreamsOpen = false;
        await chat.sendMessage({ text: "b" });
        await Promise.all([routes.streams[1].close(), completion]);
        readGate.resolve();
        await resumption;
        assert.deepEqual([chat.experimental_queuedMessages, chat.getResponseText()], [[], "Re: aRe: b"]);
      },
    );
}
