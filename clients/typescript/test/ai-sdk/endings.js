// Each way in which a response of the documented route ends: its close reason, and the callbacks on both sides.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, StreamClosedError } from "@tailwater/client";
import { claimResponse, includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import { createMemoryChat } from "../memory-chat.js";
import { createGate, waitUntil } from "../support.js";
import { buildText, START_CHUNKS } from "./fixtures.js";

const HALF_ANSWER = buildText("Half").slice(0, 2);
const USAGE = { inputTokens: { total: 1 }, outputTokens: { total: 1 } };
const buildFinish = (unified) => ({ type: "finish", finishReason: { unified }, usage: USAGE });

/** Like the body of a `fetch`, this fails with the reason of `signal`. */
async function* stallAfterHalfAnswer(signal) {
  yield* HALF_ANSWER;
  await new Promise((resolve) => (signal.aborted ? resolve() : signal.addEventListener("abort", resolve)));
  throw signal.reason;
}

async function* breakAfterHalfAnswer() {
  yield* HALF_ANSWER;
  throw new Error("connection reset");
}

function abortAfterDelay() {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), 100);
  return controller.signal;
}

/** Each has the model's parts, the close reason, the chat's outcome, and further options of `streamText`. */
const ENDINGS = {
  "a whole answer": [() => [...buildText("All"), buildFinish("stop")], "completed", "stop"],
  "the token limit": [() => [...buildText("Half"), buildFinish("length")], "completed", "length"],
  "an unknown finish reason": [() => [...buildText("All"), buildFinish("other")], "completed", "other"],
  "a content filter": [() => [buildFinish("content-filter")], "failed", "content-filter"],
  "the finish reason error": [() => [...buildText("Half"), buildFinish("error")], "failed", "error"],
  "a refused request": [() => assert.fail("status 429"), "failed", "isError"],
  "an error part": [() => [...HALF_ANSWER, { type: "error", error: "overloaded" }], "failed", "isError"],
  "a broken connection": [breakAfterHalfAnswer, "failed", "isError"],
  "an empty model stream": [() => [], "failed", "isError"],
  "a truncated model stream": [() => HALF_ANSWER, "failed", "isError"],
  "a total timeout": [stallAfterHalfAnswer, "failed", "isError", () => ({ timeout: 100 })],
  "a step timeout": [stallAfterHalfAnswer, "failed", "isError", () => ({ timeout: { stepMs: 100 } })],
  "a chunk timeout": [stallAfterHalfAnswer, "failed", "isError", () => ({ timeout: { chunkMs: 100 } })],
  "the route's abort": [
    stallAfterHalfAnswer,
    "cancelled",
    "isAbort",
    () => ({ abortSignal: abortAfterDelay() }),
  ],
};

/** Each writes a response in another way. */
const WRITERS = {
  "the documented route": ({ producer }, chunks, body) =>
    producer.pipeFrom(includeContinuedMessage(body, chunks)),
  "a route without a header": ({ producer }, chunks) => producer.pipeFrom(chunks),
  "another producer": ({ stream }, chunks, body) =>
    stream.createMessageProducer().pipeFrom(includeContinuedMessage(body, chunks)),
  async "a loop"({ producer }, chunks) {
    try {
      for await (const chunk of chunks) await producer.submit(chunk);
    } catch {
      return producer.close("failed");
    }
    return producer.close();
  },
};

export async function testEndings(context, { endpoints, ChatClass }) {
  const client = new Client({ endpoints });

  /** Sends a message. `createChunks` gets the producer, and the route's `events` have its SDK callbacks. */
  function startChat(createChunks, writeResponse = WRITERS["the documented route"], clientOptions = {}) {
    const route = { events: [] };
    const fetch = async (_, request) => {
      if (request.method === "POST") {
        const body = JSON.parse(request.body);
        const claim = await claimResponse(client, `endings/${body.id}/`, body);
        route.result = writeResponse(claim, createChunks(claim.producer, route.events), body).catch(
          (error) => error,
        );
        route.stream = claim.stream;
      }
      return Response.json({ stream: route.stream.name });
    };
    const onFinish = ({ isAbort, isError, finishReason }) => {
      route.chatOutcome = (isAbort && "isAbort") || (isError && "isError") || finishReason;
    };
    const pageClient = new Client({ endpoints, ...clientOptions });
    route.createChat = (options) =>
      createMemoryChat(ChatClass, {
        transport: new TailwaterChatTransport({ client: pageClient, fetch }),
        ...options,
      });
    const chat = route.createChat({ onFinish });
    return { route, chat, completion: chat.sendMessage({ text: "Hi" }) };
  }

  const streamModel = (generateParts, createOptions) => (producer, events) => {
    const doStream = async ({ abortSignal }) => ({ stream: ReadableStream.from(generateParts(abortSignal)) });
    const result = sdk.streamText({
      model: { specificationVersion: "v3", provider: "test", modelId: "test", supportedUrls: {}, doStream },
      prompt: "Hi",
      maxRetries: 0,
      abortSignal: producer.signal,
      onError: () => events.push("onError"),
      onAbort: () => events.push("onAbort"),
      ...createOptions?.(),
    });
    const onFinish = async ({ isAborted }) =>
      events.push(await sleep(20, `onFinish, isAborted = ${isAborted}`));
    return result.toUIMessageStream({ onFinish });
  };

  for (const [ending, [generateParts, closeReason, chatOutcome, createOptions]] of Object.entries(ENDINGS)) {
    await context.test(`${ending} closes the stream as ${closeReason}`, async () => {
      const testWriter = async ([writerName, writeResponse]) => {
        const { route, completion } = startChat(streamModel(generateParts, createOptions), writeResponse);
        await completion;
        await route.result;
        const actual = [writerName, (await route.stream.getMetadata()).closeReason, route.chatOutcome];
        assert.deepEqual(actual, [writerName, closeReason, chatOutcome]);
      };
      await Promise.all(Object.entries(WRITERS).map(testWriter));
    });
  }

  await context.test("another model can complete a response after a timeout", async () => {
    const chunks = [
      ...START_CHUNKS,
      { type: "abort", reason: "timeout" },
      ...buildText("All"),
      { type: "finish" },
    ];
    const { route, completion } = startChat(() => chunks);
    await completion;
    assert.equal((await route.result).closeReason, "completed");
  });

  async function* generateForever(signal) {
    yield* HALF_ANSWER;
    for (;;) yield await sleep(1, { type: "text-delta", id: "text", delta: "." }, { signal });
  }

  for (const [state, generateParts] of Object.entries({
    idle: stallAfterHalfAnswer,
    busy: generateForever,
  })) {
    await context.test(
      `cancelResponse is an abort in the callbacks of a model that is ${state}`,
      async () => {
        const { route, chat, completion } = startChat(streamModel(generateParts));
        await waitUntil("the answer starts", () => chat.getResponseText().startsWith("Half"));
        await chat.givenTransport.cancelResponse(chat.id);
        assert.ok((await route.result) instanceof StreamClosedError);
        assert.deepEqual(route.events, ["onAbort", "onFinish, isAborted = true"]);
        await completion;
        assert.deepEqual([route.chatOutcome, chat.status], ["isAbort", "ready"]);
      },
    );
  }

  await context.test("a chunk that cannot be stored aborts the model request", async () => {
    let signal;
    const { route, completion } = startChat((producer) => {
      signal = producer.signal;
      return [{ type: "data-size", data: 1n }];
    });
    await completion;
    assert.ok((await route.result) instanceof TypeError);
    assert.deepEqual([route.chatOutcome, signal.reason.name], ["isError", "AbortError"]);
  });

  await context.test(
    "chunks above the limit of an append arrive whole, also after a resumption",
    async () => {
      // The fragments split surrogate pairs, and escape the escapes.
      const output = `"\\\n😀`.repeat(1_000_000);
      const url = `data:image/png;base64,${"A".repeat(9_000_000)}`;
      const call = { toolCallId: "call", providerExecuted: true };
      const gate = createGate();
      async function* generateChunks() {
        yield* [...START_CHUNKS, { type: "file", mediaType: "image/png", url }];
        yield { type: "tool-input-available", ...call, toolName: "lookUp", input: {} };
        yield { type: "tool-output-available", ...call, output };
      }
      // The last fragments wait, so that the second chat's stored page ends inside a chunk.
      async function* delayLastFragments(chunks) {
        let endCount = 0;
        for await (const chunk of chunks) {
          if (chunk.type === "data-tailwater-chunk" && chunk.data === null && ++endCount === 2) await gate;
          yield chunk;
        }
      }
      const writeResponse = ({ producer }, chunks, body) =>
        producer.pipeFrom(delayLastFragments(includeContinuedMessage(body, chunks)));
      const { route, chat, completion } = startChat(generateChunks, writeResponse, {
        liveReadMode: "shared",
      });
      const hasCall = ({ lastMessage }) => lastMessage.parts.length === 3;
      await waitUntil("the first chat has the call", () => chat.lastMessage && hasCall(chat));
      const dataParts = [];
      const laterChat = route.createChat({
        messages: chat.messages.slice(0, 1),
        onData: (part) => dataParts.push(part),
      });
      const resumption = laterChat.resumeStream();
      await waitUntil("the second chat has the call", () => hasCall(laterChat));
      gate.resolve();
      await Promise.all([completion, resumption]);
      for (const { lastMessage, status } of [chat, laterChat]) {
        const [, file, tool] = lastMessage.parts;
        assert.deepEqual([status, file.url === url, tool.output === output], ["ready", true, true]);
      }
      assert.deepEqual(dataParts, []);
    },
  );
}
