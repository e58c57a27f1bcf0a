// Resumptions at chosen positions of a response, whose chunks each test appends itself.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, waitUntil } from "../support.js";
import {
  addOutput,
  buildCall,
  buildText,
  getOutputs,
  resumeTexts,
  START_CHUNKS,
  waitForText,
} from "./fixtures.js";

export async function testRaces(context, { endpoints, ChatClass, isExtended, startChat, createEchoRoutes }) {
  async function stopAndResume(chat) {
    await chat.stop();
    const completion = chat.resumeStream();
    await waitUntil("the resumption reads", () => chat.status === "streaming");
    return { completion };
  }

  const sendAutomaticallyWhen = sdk.lastAssistantMessageIsCompleteWithToolCalls;

  await context.test(
    "a resumption during a finished response's tool call sends its output once",
    async () => {
      const toolGate = createGate();
      let callCount = 0;
      const onToolCall = async () => {
        callCount++;
        await toolGate;
        addOutput(chat, "a");
      };
      const { chat, completion, producer, streams } = await startChat([...START_CHUNKS, buildCall("a")], {
        omitsClosedResponse: true,
        onToolCall,
        sendAutomaticallyWhen,
      });
      await producer.pipeFrom([{ type: "finish-step" }, { type: "finish" }]);
      await waitUntil("the call runs", () => callCount === 1);
      await chat.resumeStream();
      assert.notEqual(chat.status, "ready");
      toolGate.resolve();
      await completion;
      assert.deepEqual([callCount, streams.length, getOutputs(chat)], [1, 2, ["a"]]);
    },
  );

  for (const isStopped of [false, true]) {
    await context.test(
      `resumptions after the end of an unread response, isStopped = ${isStopped}`,
      async () => {
        let linkGate;
        /** Delays the bytes of reads while `linkGate` is set. */
        const nodeFetch = async (url, request) => {
          const response = await fetch(url, request);
          const transform = async (bytes, controller) => controller.enqueue((await linkGate) ?? bytes);
          return new Response(response.body?.pipeThrough(new TransformStream({ transform })), response);
        };
        const options = { nodeFetch, omitsClosedResponse: true };
        const { producer, createChat } = await startChat(buildText("One."), options);
        const chat = createChat();
        const completion = chat.resumeStream();
        await waitForText(chat, "One.");
        linkGate = createGate();
        await producer.pipeFrom(buildText("Two."));
        if (isStopped) await chat.stop();
        const resumptions = [chat.resumeStream(), chat.resumeStream()];
        linkGate.resolve();
        await Promise.all([completion, ...resumptions]);
        assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "One.Two."]);
      },
    );
  }

  for (const isResumed of [false, true]) {
    await context.test(`resumptions leave an active read unchanged, isResumed = ${isResumed}`, async () => {
      const [onFinish, sendAutomaticallyWhen] = [context.mock.fn(), context.mock.fn(() => false)];
      const started = await startChat(buildText("One."), { onFinish, sendAutomaticallyWhen });
      const { chat, producer, lookupFailures } = started;
      await waitForText(chat, "One.");
      const { completion } = isResumed ? await stopAndResume(chat) : started;
      onFinish.mock.resetCalls();
      chat.messages = structuredClone(chat.messages);
      lookupFailures.push(new Response(null, { status: 502 }));
      await Promise.all([chat.resumeStream(), chat.resumeStream()]);
      assert.deepEqual([chat.status, lookupFailures.length], ["streaming", 0]);
      await Promise.all([producer.pipeFrom(buildText("Two.")), completion]);
      assert.deepEqual(
        [
          chat.status,
          chat.getResponseText(),
          onFinish.mock.callCount(),
          sendAutomaticallyWhen.mock.callCount(),
        ],
        ["ready", "One.Two.", 1, 1],
      );
    });
  }

  await context.test("a stopped read is not continued after a failed lookup", async () => {
    const { producer, createChat, lookupFailures } = await startChat(buildText("One."), {
      omitsClosedResponse: true,
    });
    const [chat, lookupGate] = [createChat(), createGate()];
    const completion = chat.resumeStream();
    await waitForText(chat, "One.");
    lookupFailures.push(lookupGate.then(() => new Response(null, { status: 502 })));
    const resumption = chat.resumeStream();
    await waitUntil("the lookup has started", () => lookupFailures.length === 0);
    await chat.stop();
    await producer.pipeFrom(buildText("Two."));
    lookupGate.resolve();
    await Promise.all([completion, resumption]);
    assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "One."]);
    await chat.resumeStream();
    assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "One.Two."]);
  });

  for (const moment of ["before a lookup", "during a lookup", "after a failed lookup"]) {
    await context.test(`an output ${moment} is sent with the whole text`, async () => {
      const routes = Object.assign(createEchoRoutes([200, 429]), { keepsStreamsOpen: true });
      const chat = routes.createChat([], undefined, { sendAutomaticallyWhen });
      void chat.sendMessage({ text: "a" }, { body: { model: "large" } });
      await waitForText(chat, "Re: a");
      const producer = routes.streams[0].createMessageProducer();
      await producer.append(buildCall("a"));
      await waitUntil("the call has arrived", () => getOutputs(chat).length === 1);
      await chat.stop();
      await producer.pipeFrom(buildText("!"));
      // The route throws for an index without a stream.
      const failsLookup = moment === "after a failed lookup";
      routes.resumedIndex = failsLookup ? 1 : 0;
      const resumption = moment === "before a lookup" ? undefined : chat.resumeStream();
      if (failsLookup) await resumption;
      await addOutput(chat, "a");
      if (!resumption) await new Promise(setImmediate);
      routes.resumedIndex = 0;
      await (moment === "during a lookup" ? resumption : chat.resumeStream());
      assert.deepEqual(
        routes.requests
          .slice(1)
          .map(({ model, messages }) => [
            model,
            ...messages[1].parts.map(({ text, output }) => text ?? output),
          ]),
        [["large", "Re: a", "a", "!"]],
      );
    });
  }

  /** Returns an idle chat whose resumption waits for `readGate` to read a response that it will ignore. */
  async function startIgnoredResumption(options, laterStatuses = [429]) {
    const routes = createEchoRoutes([502, 200, ...laterStatuses]);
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
    await chat.regenerate();
    const resumption = chat.resumeStream();
    await readStart;
    return { chat, routes, readGate, resumption };
  }

  for (const isSameMessage of [false, true]) {
    for (const isOwnOutput of [false, true]) {
      const parameters = `isSameMessage = ${isSameMessage}, isOwnOutput = ${isOwnOutput}`;
      await context.test(`after an ignored response, only an own output is sent, ${parameters}`, async () => {
        const { chat, routes, readGate, resumption } = await startIgnoredResumption({
          sendAutomaticallyWhen,
        });
        const result = isOwnOutput
          ? { state: "input-available" }
          : { state: "output-available", output: "a" };
        const parts = [{ type: "tool-lookUp", toolCallId: "a", input: {}, ...result }];
        const question = { id: "question", role: "user", parts: [{ type: "text", text: "b" }] };
        chat.messages = isSameMessage
          ? chat.messages.with(-1, { ...chat.lastMessage, parts })
          : [...chat.messages, question, { id: "answer", role: "assistant", parts }];
        if (isOwnOutput) await addOutput(chat, "a");
        readGate.resolve();
        await resumption;
        assert.deepEqual([getOutputs(chat), routes.requests.length], [["a"], isOwnOutput ? 3 : 2]);
      });
    }
  }

  await context.test("an ignored response does not make a streaming chat ready", async () => {
    const { chat, routes, readGate, resumption } = await startIgnoredResumption({}, []);
    routes.keepsStreamsOpen = true;
    const completion = chat.sendMessage({ text: "b" });
    await waitForText(chat, "Re: aRe: b");
    await waitUntil("the text is complete", () => chat.lastMessage.parts[0].state === "done");
    readGate.resolve();
    await resumption;
    const { status } = chat;
    await Promise.all([routes.streams[2].close(), completion]);
    assert.equal(status, "streaming");
  });

  await context.test("messages that are loaded during a lookup repeat it", async () => {
    const { chat, routes, readGate, resumption } = await startIgnoredResumption({}, [502]);
    const otherChat = routes.createChat(chat.messages);
    await otherChat.sendMessage({ text: "b" });
    routes.resumedIndex = 2;
    chat.messages = otherChat.messages;
    readGate.resolve();
    await resumption;
    assert.equal(chat.getResponseText(), "Re: aRe: b");
  });

  for (const closeReason of ["completed", "failed"]) {
    await context.test(
      `a resumption during onToolCall, of a response that ends as ${closeReason}`,
      async () => {
        const callIds = [];
        const toolGate = createGate();
        const onToolCall = async ({ toolCall: { toolCallId } }) => {
          callIds.push(toolCallId);
          await toolGate;
          addOutput(chat, toolCallId);
        };
        const chunks = [...START_CHUNKS, buildCall("a"), buildCall("b")];
        const { chat, completion, producer, streams } = await startChat(chunks, {
          onToolCall,
          sendAutomaticallyWhen,
        });
        await waitUntil("the first call runs", () => callIds.length === 1);
        void chat.stop();
        const resumption = chat.resumeStream();
        await completion;
        toolGate.resolve();
        await waitUntil("the second call has an output", () => getOutputs(chat).includes("b"));
        assert.equal(chat.status, "streaming");
        await Promise.all([producer.close(closeReason), completion, resumption]);
        assert.deepEqual([callIds, getOutputs(chat)], Array(2).fill(["a", "b"]));
        assert.deepEqual([chat.status, streams.length], ["error", closeReason === "failed" ? 1 : 2]);
      },
    );
  }

  await context.test("a resumption does not make the chat ready during the next request", async () => {
    const laterRouteGate = createGate();
    const chunks = [...START_CHUNKS, buildCall("a"), ...buildText("One.")];
    const { chat, completion, producer, streams } = await startChat(chunks, {
      laterRouteGate,
      sendAutomaticallyWhen,
    });
    await waitForText(chat, "One.");
    await addOutput(chat, "a");
    const { completion: resumption } = await stopAndResume(chat);
    await producer.pipeFrom(buildText("Two."));
    await waitUntil("the next request has started", () => streams.length === 2);
    const { status } = chat;
    await streams[1].close("cancelled");
    laterRouteGate.resolve();
    await Promise.all([completion, resumption]);
    assert.equal(status, "submitted");
  });

  await context.test("an incomplete replay keeps earlier and new tool outputs", async () => {
    const stall = createGate();
    let isStalling = false;
    /** Delivers only the first 100,000 bytes, which contain a whole event but no call. */
    const nodeFetch = async (url, request) => {
      const response = await fetch(url, request);
      if (!isStalling) return response;
      const pages = [new Uint8Array(await response.arrayBuffer()).subarray(0, 100_000)];
      const pull = (controller) => (pages.length > 0 ? controller.enqueue(pages.pop()) : stall.resolve());
      return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), response);
    };
    const textChunks = Array(20)
      .fill(buildText("x".repeat(5000)))
      .flat();
    const chunks = [...START_CHUNKS, ...textChunks, buildCall("a"), buildCall("b")];
    const { chat, producer } = await startChat(chunks, { nodeFetch });
    await waitUntil("both calls arrive", () => getOutputs(chat).length === 2);
    await addOutput(chat, "a");
    await chat.stop();
    await producer.close();
    isStalling = true;
    const resumption = chat.resumeStream();
    await stall;
    await new Promise((resolve) => setTimeout(resolve));
    await addOutput(chat, "b");
    isStalling = false;
    await Promise.all([resumption, chat.resumeStream()]);
    assert.deepEqual(getOutputs(chat), ["a", "b"]);
  });

  await context.test("a resumption repeats no text after a partial call", async () => {
    const { chat, producer } = await startChat([
      { ...buildCall("a"), type: "tool-input-start" },
      ...buildText("One."),
    ]);
    await waitForText(chat, "One.");
    const { completion } = await stopAndResume(chat);
    await Promise.all([producer.pipeFrom(buildText("Two.")), completion]);
    assert.deepEqual([chat.error, chat.messages.length, chat.getResponseText()], [undefined, 2, "One.Two."]);
  });

  await context.test("a resumption does not continue an earlier message with an approval", async () => {
    const routes = createEchoRoutes([502]);
    const approval = { id: "approval", approved: true };
    const parts = [
      { type: "tool-lookUp", toolCallId: "a", state: "approval-responded", input: {}, approval },
    ];
    const chat = routes.createChat([{ id: "earlier", role: "assistant", parts }]);
    await chat.sendMessage({ text: "a" });
    assert.equal(await resumeTexts(chat), ",a,Re: a");
  });

  await context.test("a second view leaves the sender's read", async () => {
    const routes = Object.assign(createEchoRoutes([]), { keepsStreamsOpen: true });
    const chat = routes.createChat();
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    const { id, givenTransport: transport, messages } = chat;
    const secondChat = createMemoryChat(ChatClass, { id, transport, messages: messages.slice(0, 1) });
    const resumption = secondChat.resumeStream();
    await waitForText(secondChat, "Re: a");
    await Promise.all([
      routes.streams[0].createMessageProducer().pipeFrom(buildText("!")),
      completion,
      resumption,
    ]);
    assert.deepEqual([chat.getResponseText(), secondChat.getResponseText()], ["Re: a!", "Re: a!"]);
  });

  if (!isExtended)
    await context.test("a chat's next transport repeats no tool call", async () => {
      const onToolCall = context.mock.fn();
      const chunks = [...START_CHUNKS, buildCall("a"), ...buildText("One.")];
      const { chat, producer, createChat } = await startChat(chunks, { onToolCall });
      await waitForText(chat, "One.");
      await Promise.all([chat.stop(), producer.close()]);
      chat.transport = createChat().transport;
      await chat.resumeStream();
      assert.equal(onToolCall.mock.callCount(), 1);
    });

  await context.test("a message ID after the first part adds no second message", async () => {
    const sources = ["a", "b"].map((sourceId) => ({ type: "source-url", sourceId, url: "/" }));
    const { chat, completion, producer, createChat } = await startChat(sources);
    const chats = [chat, createChat()];
    const resumption = chats[1].resumeStream();
    await waitUntil("the sources arrive", () =>
      chats.every(({ lastMessage }) => lastMessage?.parts.length === 2),
    );
    await producer.pipeFrom([{ type: "start", messageId: "late" }, ...buildText("Hi")]);
    await Promise.all([completion, resumption]);
    for (const { messages } of chats) {
      const responses = messages.filter(({ role }) => role === "assistant");
      const summaries = responses.map(({ id, parts }) => `${id}: ${parts.map(({ type }) => type)}`);
      assert.deepEqual(summaries, ["late: source-url,source-url,text"]);
    }
  });

  // The remaining features exist only in the newest SDK.
  if (!("experimental_queuedMessages" in ChatClass.prototype)) return;

  await context.test("a queued message follows two resumptions", async () => {
    const { chat, completion, producer, streams } = await startChat(buildText("One."), {
      experimental_queue: true,
    });
    await waitForText(chat, "One.");
    await chat.sendMessage({ text: "b" });
    await Promise.all([chat.resumeStream(), chat.resumeStream()]);
    await Promise.all([producer.close(), completion]);
    assert.deepEqual([chat.experimental_queuedMessages.length, streams.length], [0, 2]);
  });

  await context.test("a resumption keeps the output of an automatically approved tool", async () => {
    const { chat, producer } = await startChat([
      ...START_CHUNKS,
      buildCall("a"),
      { type: "tool-approval-request", approvalId: "approval", toolCallId: "a" },
      { type: "tool-approval-response", approvalId: "approval", approved: true },
      ...buildText("One."),
    ]);
    await waitForText(chat, "One.");
    await addOutput(chat, "a");
    const { completion } = await stopAndResume(chat);
    await Promise.all([producer.close(), completion]);
    assert.equal(chat.lastMessage.parts[1].state, "output-available");
  });
}
