// Cancellations at chosen positions of a response.

import assert from "node:assert/strict";
import * as sdk from "ai";
import { createGate, waitUntil } from "../support.js";
import { addOutput, buildCall, buildText, getOutputs, START_CHUNKS, waitForText } from "./fixtures.js";

export async function testCancellation(context, { endpoints, backendClient, startChat, createEchoRoutes }) {
  const sendAutomaticallyWhen = sdk.lastAssistantMessageIsCompleteWithToolCalls;

  for (const isClosureLate of [false, true]) {
    await context.test(
      `cancelResponse starts no further response, isClosureLate = ${isClosureLate}`,
      async () => {
        const closureGate = createGate();
        const nodeFetch = async (url, request) =>
          fetch(url, request.method === "POST" ? await closureGate.then(() => request) : request);
        const chunks = [...START_CHUNKS, buildCall("a"), ...buildText("Wait.")];
        const { chat, completion, producer, streams } = await startChat(chunks, {
          nodeFetch,
          sendAutomaticallyWhen,
        });
        await waitForText(chat, "Wait.");
        await addOutput(chat, "a");
        const cancellation = chat.givenTransport.cancelResponse(chat.id);
        if (isClosureLate) await producer.close();
        closureGate.resolve();
        await Promise.all([completion, cancellation]);
        assert.deepEqual([chat.status, streams.length], ["ready", 1]);
      },
    );
  }

  for (const isLocal of [false, true]) {
    await context.test(`a stopped tool's output starts no response, isLocal = ${isLocal}`, async () => {
      const chunks = [...START_CHUNKS, buildCall("a"), ...buildText("Wait.")];
      const { chat, completion, streams } = await startChat(chunks, { sendAutomaticallyWhen });
      await waitForText(chat, "Wait.");
      if (isLocal) await chat.stop();
      await (isLocal ? chat.givenTransport.cancelResponse(chat.id) : streams[0].close("cancelled"));
      await completion;
      await addOutput(chat, "a");
      await new Promise(setImmediate);
      assert.deepEqual([chat.status, streams.length, getOutputs(chat)], ["ready", 1, ["a"]]);
      await chat.sendMessage();
      assert.equal(streams.length, 2);
    });
  }

  for (const isLocal of [false, true]) {
    await context.test(`no client tool starts after a cancellation, isLocal = ${isLocal}`, async () => {
      const [callIds, toolGate] = [[], createGate()];
      const onToolCall = ({ toolCall }) => callIds.push(toolCall.toolCallId) && toolGate;
      const { chat, completion, producer, streams, createChat } = await startChat([], { onToolCall });
      const serverOutput = { type: "tool-output-available", toolCallId: "c", output: "c" };
      const calls = ["a", "b", "c"].map((id) => ({ ...buildCall(id), input: { id } }));
      await Promise.all([...START_CHUNKS, ...calls, serverOutput].map((chunk) => producer.append(chunk)));
      await waitUntil("the first call runs", () => callIds.length === 1);
      await (isLocal ? chat.givenTransport.cancelResponse(chat.id) : streams[0].close("cancelled"));
      const cancelledChat = isLocal ? chat : createChat();
      if (isLocal) toolGate.resolve();
      const end = isLocal ? completion : cancelledChat.resumeStream();
      await waitUntil(
        "the read has an outcome",
        () => callIds.length > 1 || cancelledChat.lastMessage?.parts.at(-1)?.output,
      );
      assert.deepEqual(callIds, ["a"]);
      await end;
      const inputs = cancelledChat.lastMessage.parts.flatMap(({ input }) => input?.id ?? []);
      assert.deepEqual(inputs, ["a", "b", "c"]);
      toolGate.resolve();
    });
  }

  await context.test("cancelResponse closes another device's later response", async () => {
    const { producer, completion, streams, createChat } = await startChat([], {
      omitsClosedResponse: true,
    });
    await Promise.all([producer.close(), completion]);
    const chat = createChat();
    await chat.resumeStream();
    streams.push(backendClient.getStream(crypto.randomUUID()));
    await streams[1].create({ contentType: "application/json" });
    await chat.givenTransport.cancelResponse(chat.id);
    assert.equal((await streams[1].close()).closeReason, "cancelled");
  });

  for (const keepsStreamsOpen of [false, true]) {
    const name = `cancelResponse closes a response that follows its own, keepsStreamsOpen = ${keepsStreamsOpen}`;
    await context.test(name, async () => {
      const routes = Object.assign(createEchoRoutes([200, 502]), { keepsStreamsOpen, resumedIndex: 1 });
      const chat = routes.createChat();
      const completion = chat.sendMessage({ text: "a" });
      await (keepsStreamsOpen ? waitForText(chat, "Re: a") : completion);
      routes.keepsStreamsOpen = true;
      await routes.createChat(chat.messages).sendMessage({ text: "b" });
      await Promise.all([chat.givenTransport.cancelResponse(chat.id), completion]);
      // The first call has closed the chat's own response.
      if (keepsStreamsOpen) await chat.givenTransport.cancelResponse(chat.id);
      assert.equal((await routes.streams[1].close()).closeReason, "cancelled");
    });
  }

  await context.test("cancelResponse closes no response that follows the cancelled one", async () => {
    const routes = Object.assign(createEchoRoutes([200, 502]), { keepsStreamsOpen: true, resumedIndex: 1 });
    const chat = routes.createChat();
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    const [{ fetch: answerRoute }, lookupGate] = [chat.givenTransport, createGate()];
    chat.givenTransport.fetch = (...parameters) => lookupGate.then(() => answerRoute(...parameters));
    const cancellation = chat.givenTransport.cancelResponse(chat.id);
    await completion;
    await routes.createChat(chat.messages).sendMessage({ text: "b" });
    lookupGate.resolve();
    await cancellation;
    assert.equal((await routes.streams[1].close()).closeReason, "completed");
  });

  await context.test("a failed lookup fails cancelResponse only if that has cancelled nothing", async () => {
    const { chat, completion, streams, lookupFailures } = await startChat(buildText("One."));
    await waitForText(chat, "One.");
    lookupFailures.push(new Response("unavailable", { status: 502 }));
    await Promise.all([chat.givenTransport.cancelResponse(chat.id), completion]);
    assert.equal((await streams[0].close()).closeReason, "cancelled");
    await chat.sendMessage({ text: "Next" });
    lookupFailures.push(new Response("unavailable", { status: 502 }));
    await assert.rejects(chat.givenTransport.cancelResponse(chat.id), /unavailable/);
  });

  await context.test("no queued tool starts after another device's cancellation", async () => {
    const [callIds, toolGate] = [[], createGate()];
    const onToolCall = ({ toolCall }) => callIds.push(toolCall.toolCallId) && toolGate;
    const { completion, streams } = await startChat([], { onToolCall });
    await fetch(`${endpoints[0]}/v1/stream/${streams[0].name}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify([...START_CHUNKS, buildCall("a"), buildCall("b")]),
    });
    await waitUntil("the first call runs", () => callIds.length === 1);
    await streams[0].close("cancelled");
    toolGate.resolve();
    await completion;
    assert.deepEqual(callIds, ["a"]);
  });

  await context.test("cancelResponse of a new transport closes the chat's active response", async () => {
    const { chat, completion, streams, createChat } = await startChat(buildText("One."));
    await waitForText(chat, "One.");
    await createChat().givenTransport.cancelResponse(chat.id);
    assert.equal((await streams[0].close()).closeReason, "cancelled");
    await completion;
  });

  await context.test("cancelResponse of a new transport keeps the response to a later message", async () => {
    const routes = Object.assign(createEchoRoutes([200]), { keepsStreamsOpen: true });
    const chat = routes.createChat();
    const [{ fetch: answerRoute }, lookupGate] = [chat.givenTransport, createGate()];
    chat.givenTransport.fetch = async (url, request) => {
      if (request.method !== "POST") await lookupGate;
      return answerRoute(url, request);
    };
    const cancellation = chat.givenTransport.cancelResponse(chat.id);
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    lookupGate.resolve();
    await cancellation;
    assert.equal((await routes.streams[0].close()).closeReason, "completed");
    await completion;
  });

  await context.test("cancelResponse closes an ignored response and that of the last message", async () => {
    const routes = Object.assign(createEchoRoutes([502, 200]), { keepsStreamsOpen: true });
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    const completion = chat.sendMessage({ text: "b" });
    await waitForText(chat, "Re: b");
    await chat.resumeStream();
    await chat.givenTransport.cancelResponse(chat.id);
    for (const stream of routes.streams) assert.equal((await stream.close()).closeReason, "cancelled");
    await completion;
  });

  await context.test("cancelResponse does not close a later response with the same name", async () => {
    const lookupGate = createGate();
    const nodeFetch = async (url, request) =>
      fetch(url, request.method === "HEAD" ? await lookupGate.then(() => request) : request);
    const { chat, streams } = await startChat(buildText("First."), { nodeFetch });
    await waitForText(chat, "First.");
    const cancellation = chat.givenTransport.cancelResponse(chat.id);
    await chat.stop();
    await streams[0].delete();
    await streams[0].create({ contentType: "application/json" });
    lookupGate.resolve();
    await cancellation;
    assert.equal((await streams[0].getMetadata()).closeReason, undefined);
  });

  await context.test("cancelResponse closes a resumed response that reuses a stream name", async () => {
    const { chat, completion, producer, streams } = await startChat(buildText("First."));
    await producer.close();
    await completion;
    await streams[0].delete();
    await streams[0].create({ contentType: "application/json" });
    const nextProducer = streams[0].createMessageProducer();
    for (const chunk of buildText("Second.")) await nextProducer.append(chunk);
    const resumption = chat.resumeStream();
    await waitUntil("the second response is shown", () => chat.getResponseText().includes("Second."));
    await chat.givenTransport.cancelResponse(chat.id);
    assert.equal((await streams[0].close()).closeReason, "cancelled");
    await resumption;
  });

  await context.test("cancelResponse does not close the response to a later message", async () => {
    const [replyGate, laterRouteGate] = [createGate(), createGate()];
    const nodeFetch = (url, request) =>
      fetch(url, request).finally(() => request.method === "POST" && replyGate);
    const { chat, completion, streams } = await startChat(buildText("Wait."), {
      nodeFetch,
      laterRouteGate,
    });
    await waitForText(chat, "Wait.");
    const cancellation = chat.givenTransport.cancelResponse(chat.id);
    await completion;
    const secondCompletion = chat.sendMessage({ text: "Next" });
    await waitUntil("the second response exists", () => streams.length === 2);
    replyGate.resolve();
    setTimeout(laterRouteGate.resolve, 100);
    await cancellation;
    assert.equal((await streams[1].close()).closeReason, "completed");
    await secondCompletion;
  });
}
