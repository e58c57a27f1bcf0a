// Routes and chunks for the scenario tests.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import { createMemoryChat } from "../memory-chat.js";
import { waitUntil } from "../support.js";

export const START_CHUNKS = [{ type: "start" }, { type: "start-step" }];
export const buildText = (delta) =>
  ["text-start", "text-delta", "text-end"].map((type) => ({ type, id: "text", delta }));
export const buildCall = (toolCallId) => ({
  type: "tool-input-available",
  toolCallId,
  toolName: "lookUp",
  input: {},
});
export const addOutput = (chat, toolCallId) =>
  chat.addToolOutput({ tool: "lookUp", toolCallId, output: toolCallId });
export const getOutputs = (chat) =>
  chat.lastMessage.parts.filter((part) => part.toolCallId).map(({ output }) => output);
export const waitForText = (chat, text) =>
  waitUntil(`the text is ${text}`, () => chat.getResponseText() === text);

export const resumeTexts = async (chat) => {
  await chat.resumeStream();
  assert.equal(chat.status, "ready");
  return chat.messages.map(({ parts }) => parts[0].text).join();
};

export function installSessionStorage(context) {
  const items = new Map();
  const value = {
    getItem: (key) => items.get(key) ?? null,
    setItem: (key, item) => items.set(key, item),
    removeItem: (key) => items.delete(key),
  };
  Object.defineProperty(globalThis, "sessionStorage", { value, configurable: true });
  context.after(() => delete globalThis.sessionStorage);
}

/**
 * Returns a client whose reads end when `testEnd` is aborted. An unmounted chat may still be reading then, and its
 * retries would keep the process alive after the cluster has stopped.
 */
export function createPageClient(endpoints, testEnd) {
  const client = new Client({ endpoints });
  const getStream = (name) => {
    const stream = client.getStream(name);
    for (const method of ["readMessages", "getMetadata"]) {
      const call = stream[method].bind(stream);
      stream[method] = (options) =>
        call({ ...options, signal: AbortSignal.any([testEnd, options.signal ?? testEnd]) });
    }
    return stream;
  };
  return { getStream };
}

export function createFixtures(endpoints, ChatClass) {
  const backendClient = new Client({ endpoints });

  /** Sends a message, and appends `chunks` to its response. Without `laterRouteGate`, later responses fail. */
  async function startChat(
    chunks,
    { nodeFetch, laterRouteGate, resumptionGate, omitsClosedResponse, ...options } = {},
  ) {
    const [streams, lookupFailures] = [[], []];
    const answerRoute = async (_, { method }) => {
      if (method === "POST") {
        const stream = backendClient.getStream(crypto.randomUUID());
        await stream.create({ contentType: "application/json" });
        if (streams.push(stream) > 1) await (laterRouteGate ?? stream.close("failed"));
      }
      if (method !== "POST" && lookupFailures.length > 0) return lookupFailures.pop();
      if (method !== "POST" && omitsClosedResponse && (await streams.at(-1).getMetadata()).closeReason)
        return new Response(null, { status: 204 });
      const answer = Response.json({ stream: streams.at(-1).name });
      if (method !== "POST" && resumptionGate) await Object.assign(resumptionGate, { isAwaited: true });
      return answer;
    };
    const client = new Client({ endpoints, fetch: nodeFetch });
    const createChat = () =>
      createMemoryChat(ChatClass, {
        transport: new TailwaterChatTransport({ client, fetch: answerRoute }),
        ...options,
      });
    const chat = createChat();
    const completion = chat.sendMessage({ text: "Hi" });
    await waitUntil("the response exists", () => streams.length === 1);
    const producer = streams[0].createMessageProducer();
    for (const chunk of chunks) await producer.submit(chunk);
    return { chat, completion, producer, streams, createChat, lookupFailures };
  }

  /** Each send starts a response that repeats its last message, unless the next of `statuses` is 429. */
  function createEchoRoutes(statuses, includesMessage = true) {
    const routes = { streams: [], resumedIndex: 0, requests: [] };
    const answerRoute = async (_, { method, body }) => {
      if (method !== "POST") return Response.json({ stream: routes.streams[routes.resumedIndex].name });
      const [status, request] = [statuses.shift(), JSON.parse(body)];
      routes.requests.push(request);
      if (status === 429) return new Response(null, { status });
      const stream = backendClient.getStream(crypto.randomUUID());
      await stream.create({ contentType: "application/json" });
      routes.streams.push(stream);
      const chunks = buildText(`Re: ${request.messages.at(-1).parts[0].text}`);
      const producer = stream.createMessageProducer();
      for await (const chunk of includesMessage ? includeContinuedMessage(request, chunks) : chunks)
        await producer.append(chunk);
      if (!routes.keepsStreamsOpen) await producer.close();
      return Response.json({ stream: stream.name }, { status });
    };
    routes.createChat = (messages, id, options) => {
      const transport = new TailwaterChatTransport({ client: backendClient, fetch: answerRoute });
      return createMemoryChat(ChatClass, { id, transport, messages, ...options });
    };
    return routes;
  }

  return { endpoints, ChatClass, backendClient, startChat, createEchoRoutes };
}
