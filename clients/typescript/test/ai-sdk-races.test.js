// Cancellations and resumptions at chosen positions of a response, whose chunks each test appends itself.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { includeContinuedMessage, TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import * as sdk from "ai";
import * as sdk7 from "ai-7";
import { createMemoryChat } from "./memory-chat.js";
import { createGate, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

const START_CHUNKS = [{ type: "start" }, { type: "start-step" }];
const buildText = (delta) =>
  ["text-start", "text-delta", "text-end"].map((type) => ({ type, id: "text", delta }));
const buildCall = (toolCallId) => ({
  type: "tool-input-available",
  toolCallId,
  toolName: "lookUp",
  input: {},
});
const addOutput = (chat, toolCallId) =>
  chat.addToolOutput({ tool: "lookUp", toolCallId, output: toolCallId });
const getOutputs = (chat) =>
  chat.lastMessage.parts.filter((part) => part.toolCallId).map(({ output }) => output);
const waitForText = (chat, text) => waitUntil(`the text is ${text}`, () => chat.getResponseText() === text);

test("AI SDK races", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const backendClient = new Client({ endpoints });

  /** Sends a message, and appends `chunks` to its response. Without `laterRouteGate`, later responses fail. */
  async function startChat(
    chunks,
    {
      nodeFetch,
      chatSdk = sdk,
      laterRouteGate,
      resumptionGate,
      omitsClosedResponse,
      retryTimeoutMs,
      sharesMessages,
      ...options
    } = {},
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
    const client = new Client({ endpoints, fetch: nodeFetch, retryTimeoutMs });
    const getMessages = sharesMessages ? () => chat.messages : undefined;
    const createChat = () =>
      createMemoryChat(chatSdk, {
        transport: new TailwaterChatTransport({ client, fetch: answerRoute, getMessages }),
        ...options,
      });
    const chat = createChat();
    const completion = chat.sendMessage({ text: "Hi" });
    await waitUntil("the response exists", () => streams.length === 1);
    const producer = streams[0].createMessageProducer();
    for (const chunk of chunks) await producer.submit(chunk);
    return { chat, completion, producer, streams, createChat, lookupFailures };
  }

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
        const cancellation = chat.transport.cancelResponse(chat.id);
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
      await (isLocal ? chat.transport.cancelResponse(chat.id) : streams[0].close("cancelled"));
      await completion;
      const sendMock = context.mock.method(chat.transport, "sendMessages").mock;
      await addOutput(chat, "a");
      await waitUntil(
        "the automatic send has ended",
        () => sendMock.callCount() > 0 && chat.status !== "submitted",
      );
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
      await (isLocal ? chat.transport.cancelResponse(chat.id) : streams[0].close("cancelled"));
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

  await context.test(
    "a resumption during a finished response's tool call sends its output once",
    async () => {
      const toolGate = createGate();
      let [callCount, readCount] = [0, 0];
      const onToolCall = async () => {
        callCount++;
        await toolGate;
        addOutput(chat, "a");
      };
      const { chat, completion, producer, streams } = await startChat([...START_CHUNKS, buildCall("a")], {
        nodeFetch: (url, request) =>
          fetch(url, request).finally(() => request.method === "GET" && readCount++),
        omitsClosedResponse: true,
        onToolCall,
        sendAutomaticallyWhen,
      });
      await producer.pipeFrom([{ type: "finish-step" }, { type: "finish" }]);
      await waitUntil("the call runs", () => callCount === 1);
      const resumption = chat.resumeStream();
      await waitUntil("the resumption has an outcome", () => readCount > 1 || chat.status === "ready");
      assert.notEqual(chat.status, "ready");
      toolGate.resolve();
      await Promise.all([completion, resumption]);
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
        chat.resumeStream();
        await waitForText(chat, "One.");
        linkGate = createGate();
        await producer.pipeFrom(buildText("Two."));
        if (isStopped) await chat.stop();
        const resumptions = [chat.resumeStream(), chat.resumeStream()];
        linkGate.resolve();
        await Promise.all(resumptions);
        assert.deepEqual([chat.status, chat.getResponseText()], ["ready", isStopped ? "One." : "One.Two."]);
        assert.equal(await chat.transport.reconnectToStream({ chatId: chat.id }), null);
      },
    );
  }

  await context.test("a resumption that overlaps a send repeats no tool call", async () => {
    const [resumptionGate, laterRouteGate] = [createGate(), createGate()];
    let callCount = 0;
    const { chat, producer, streams } = await startChat([...START_CHUNKS, buildCall("a")], {
      laterRouteGate,
      resumptionGate,
      onToolCall: () => void callCount++,
    });
    await waitUntil("the call is delivered", () => callCount === 1);
    await chat.stop();
    await producer.close();
    const resumption = chat.resumeStream();
    await waitUntil("the route has named the first response", () => resumptionGate.isAwaited);
    const completion = chat.sendMessage({ text: "Next" });
    await waitUntil("the second response exists", () => streams.length === 2);
    await streams[1].createMessageProducer().pipeFrom(buildText("Second."));
    laterRouteGate.resolve();
    await completion;
    resumptionGate.resolve();
    await resumption;
    // A route can also name the first response because that ends last.
    streams.reverse();
    await chat.resumeStream();
    assert.deepEqual([callCount, chat.messages.length, chat.getResponseText()], [1, 4, "Second."]);
  });

  for (const isSecondRefused of [false, true]) {
    await context.test(
      `a resumption ignores a stopped message, isSecondRefused = ${isSecondRefused}`,
      async () => {
        const [first, second] = [0, 1].map(() => backendClient.getStream(crypto.randomUUID()));
        for (const stream of [first, second]) await stream.create({ contentType: "application/json" });
        await second.createMessageProducer().pipeFrom(buildText("Second."));
        const firstGate = createGate();
        let requestCount = 0;
        const answerRoute = async () => {
          if (++requestCount === 1) await firstGate;
          else if (requestCount === 2)
            return Response.json({ stream: second.name }, { status: isSecondRefused ? 429 : 200 });
          return Response.json({ stream: first.name });
        };
        const transport = new TailwaterChatTransport({ client: backendClient, fetch: answerRoute });
        const chat = createMemoryChat(sdk, { transport });
        const completion = chat.sendMessage({ text: "First" });
        await waitUntil("the first request has arrived", () => requestCount === 1);
        await chat.stop();
        await completion;
        const answerFirstRequest = async () => {
          firstGate.resolve();
          await first.createMessageProducer().pipeFrom(buildText("First."));
        };
        if (isSecondRefused) await answerFirstRequest();
        await chat.sendMessage({ text: "Second" });
        if (!isSecondRefused) await answerFirstRequest();
        const expectedMessages = structuredClone(chat.messages);
        await chat.resumeStream();
        assert.deepEqual([requestCount, chat.messages], [3, expectedMessages]);
      },
    );
  }

  /** Each send starts a response that repeats its last message, unless the next of `statuses` is 429. */
  function createEchoRoutes(statuses, includesMessage = true) {
    const routes = { streams: [], resumedIndex: 0 };
    const answerRoute = async (_, { method, body }) => {
      if (method !== "POST") return Response.json({ stream: routes.streams[routes.resumedIndex].name });
      const [status, request] = [statuses.shift(), JSON.parse(body)];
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
    routes.createChat = (messages, id) => {
      const transport = new TailwaterChatTransport({ client: backendClient, fetch: answerRoute });
      return createMemoryChat(sdk, { id, transport, messages });
    };
    return routes;
  }
  const resumeTexts = async (chat) => {
    await chat.resumeStream();
    assert.equal(chat.status, "ready");
    return chat.messages.map(({ parts }) => parts[0].text).join();
  };

  for (const includesMessage of [false, true]) {
    for (const secondStatus of [200, 429, 502]) {
      const parameters = `includesMessage = ${includesMessage}, secondStatus = ${secondStatus}`;
      await context.test(`a resumption ignores a response whose name was lost, ${parameters}`, async () => {
        const routes = createEchoRoutes([502, secondStatus], includesMessage);
        const chat = routes.createChat();
        for (const text of ["a", "b"]) await chat.sendMessage({ text });
        assert.equal(await resumeTexts(chat), secondStatus === 200 ? "a,b,Re: b" : "a,b");
        if (secondStatus !== 502 || !includesMessage) return;
        routes.resumedIndex = 1;
        assert.equal(await resumeTexts(chat), "a,b,Re: b");
      });
    }

    await context.test(
      `a resumption recovers each lost name, includesMessage = ${includesMessage}`,
      async () => {
        const routes = createEchoRoutes([502, 502, 429], includesMessage);
        const chat = routes.createChat();
        await chat.sendMessage({ text: "a" });
        assert.equal(await resumeTexts(chat), "a,Re: a");
        await chat.sendMessage({ text: "b" });
        await chat.regenerate();
        routes.resumedIndex = 1;
        assert.equal(await resumeTexts(chat), "a,Re: a,b,Re: b");
      },
    );

    const name = `a resumption ignores the response to an edited message, includesMessage = ${includesMessage}`;
    await context.test(name, async () => {
      const chat = createEchoRoutes([502, 429], includesMessage).createChat();
      await chat.sendMessage({ text: "a" });
      await chat.sendMessage({ text: "b", messageId: chat.lastMessage.id });
      assert.equal(await resumeTexts(chat), "b");
    });

    for (const isReloaded of [false, true]) {
      const parameters = `includesMessage = ${includesMessage}, isReloaded = ${isReloaded}`;
      await context.test(
        `a resumption shows no answer from before a failed edit, ${parameters}`,
        async () => {
          const routes = createEchoRoutes([200, 429, 200], includesMessage);
          let chat = routes.createChat();
          await chat.sendMessage({ text: "a" });
          if (isReloaded) chat = routes.createChat(chat.messages);
          await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
          assert.equal(await resumeTexts(chat), "b");
          await chat.regenerate();
          routes.resumedIndex = 1;
          assert.equal(await resumeTexts(chat), "b,Re: b");
        },
      );
    }

    await context.test(
      `a refused chat follows another device, includesMessage = ${includesMessage}`,
      async () => {
        const routes = createEchoRoutes([429, 429, 502], includesMessage);
        const [chat, otherChat] = [routes.createChat(), routes.createChat()];
        for (const text of ["a", "b"]) await chat.sendMessage({ text });
        await otherChat.sendMessage({ text: "c" });
        assert.equal(await resumeTexts(chat), "a,b");
        chat.messages = otherChat.messages;
        assert.equal(await resumeTexts(chat), "c,Re: c");
      },
    );
  }

  await context.test("a resumption recovers the lost answer to an edit", async () => {
    const routes = createEchoRoutes([502, 502]);
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    assert.equal(await resumeTexts(chat), "b");
    routes.resumedIndex = 1;
    assert.equal(await resumeTexts(chat), "b,Re: b");
  });

  await context.test("a resumption shows no answer to another version of the question", async () => {
    const routes = createEchoRoutes([200, 429, 200]);
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    const [question] = structuredClone(chat.messages);
    const regeneratingChat = routes.createChat([{ ...question, parts: [{ type: "text", text: "b" }] }]);
    await regeneratingChat.regenerate();
    const texts = [await resumeTexts(regeneratingChat)];
    await chat.sendMessage({ text: "b", messageId: question.id });
    routes.resumedIndex = 1;
    for (const message of [question, chat.messages[0]])
      texts.push(await resumeTexts(routes.createChat([message])));
    assert.deepEqual(texts, ["b", "a", "b,Re: b"]);
  });

  for (const isReloaded of [false, true]) {
    const name = `a resumption shows no answer to a replaced file, isReloaded = ${isReloaded}`;
    await context.test(name, async () => {
      const routes = createEchoRoutes([502, 429]);
      let chat = routes.createChat();
      const buildFiles = (content) => [{ type: "file", mediaType: "image/png", url: `data:,${content}` }];
      await chat.sendMessage({ files: buildFiles("a") });
      await chat.sendMessage({ files: buildFiles("b"), messageId: chat.messages[0].id });
      if (isReloaded) chat = routes.createChat(chat.messages);
      await chat.resumeStream();
      assert.equal(chat.messages.length, 1);
    });
  }

  const buildFile = (url) => ({ type: "file", mediaType: "image/png", url });
  const buildQuestion = (attachments) => ({ parts: [{ type: "text", text: "a" }, ...attachments] });

  /** Edits a question's attachments. Returns a function that resumes it with `savedParts` in a new transport. */
  async function editAttachments(oldParts, newParts, editStatus) {
    const routes = createEchoRoutes([200, editStatus]);
    const chat = routes.createChat();
    await chat.sendMessage(buildQuestion(oldParts));
    const { id } = chat.messages[0];
    await chat.sendMessage({ ...buildQuestion(newParts), messageId: id });
    return (savedParts, resumedIndex) => {
      routes.resumedIndex = resumedIndex;
      return resumeTexts(routes.createChat([{ id, role: "user", ...buildQuestion(savedParts) }], chat.id));
    };
  }

  function installSessionStorage(subtest) {
    const items = new Map();
    const value = {
      getItem: (key) => items.get(key) ?? null,
      setItem: (key, item) => items.set(key, item),
      removeItem: (key) => items.delete(key),
    };
    Object.defineProperty(globalThis, "sessionStorage", { value, configurable: true });
    subtest.after(() => delete globalThis.sessionStorage);
  }

  const [oldFile, newFile, savedFile] = ["/old", "/new", "/saved"].map(buildFile);
  for (const [description, oldParts, newParts] of [
    ["replaces a link", [oldFile], [newFile]],
    ["adds the first file", [], [newFile]],
    ["adds an embedded file", [buildFile("data:,a")], ["data:,a", "data:,b"].map(buildFile)],
    ["removes the last file", [oldFile], []],
  ]) {
    await context.test(
      `a reloaded tab remembers its unanswered edit that ${description}`,
      async (subtest) => {
        installSessionStorage(subtest);
        const resumeQuestion = await editAttachments(oldParts, newParts, 502);
        assert.equal(await resumeQuestion(newParts, 0), "a");
        assert.equal(await resumeQuestion(oldParts, 0), "a,Re: a");
        assert.equal(await resumeQuestion([savedFile], 1), "a,Re: a");
      },
    );

    const todo = "journal/bugs/resumption-answers-replaced-file.md";
    await context.test(`another tab recognizes an edit that ${description}`, { todo }, async () => {
      const resumeQuestion = await editAttachments(oldParts, newParts, 429);
      assert.equal(await resumeQuestion(newParts, 0), "a");
    });
  }

  await context.test("a resumption compares data parts and embedded files", async () => {
    const buildData = (data) => ({ type: "data-form", data });
    const oldParts = [buildData({ x: 1, y: [2] }), buildFile("data:,a")];
    const resumeQuestion = await editAttachments(oldParts, [], 200);
    assert.equal(await resumeQuestion([buildData({ x: 1, y: [3] })], 0), "a");
    assert.equal(await resumeQuestion([...oldParts, buildData({}), buildFile("data:,b")], 0), "a,Re: a");
    assert.equal(await resumeQuestion([savedFile, buildData({ y: [2], x: 1 })], 0), "a,Re: a");
    const resumeUpload = await editAttachments([buildData({ url: "data:,a" })], [], 200);
    assert.equal(await resumeUpload([buildData({ fileId: 1 })], 0), "a,Re: a");
  });

  for (const [description, savedFields, expectedCount] of [
    ["no file", undefined, 2],
    ["an unnamed file", {}, 2],
    ["another file", { filename: "b.png" }, 1],
  ]) {
    await context.test(`a resumption compares a question that is saved with ${description}`, async () => {
      const routes = createEchoRoutes([200]);
      const [sender, file] = [routes.createChat(), { type: "file", mediaType: "image/png", url: "data:,a" }];
      await sender.sendMessage({ text: "a", files: [{ ...file, filename: "a.png" }] });
      const parts = [...(savedFields ? [{ ...file, ...savedFields }] : []), { type: "text", text: "a" }];
      const chat = routes.createChat([{ ...sender.messages[0], parts }]);
      await chat.resumeStream();
      assert.equal(chat.messages.length, expectedCount);
    });
  }

  await context.test("a reload after a failed edit resumes no earlier answer", async () => {
    const routes = createEchoRoutes([200, 429]);
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    assert.equal(await resumeTexts(routes.createChat(chat.messages)), "b");
  });

  /** Returns a chat with an answered message, and another that has edited that message. */
  async function editOnOtherDevice(resumedIndex) {
    const routes = Object.assign(createEchoRoutes([200, 200, 200]), { resumedIndex });
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    const otherChat = routes.createChat(chat.messages);
    await otherChat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    return [chat, otherChat];
  }

  await context.test("a chat follows another device's edit of its message", async () => {
    const [chat, otherChat] = await editOnOtherDevice(1);
    chat.messages = otherChat.messages.slice(0, 1);
    assert.equal(await resumeTexts(chat), "b,Re: b");
  });

  await context.test("a resumption shows no later step of another version's answer", async () => {
    const [chat, otherChat] = await editOnOtherDevice(2);
    await otherChat.sendMessage();
    assert.equal(await resumeTexts(chat), "a,Re: a");
  });

  await context.test("a chat follows another device's regeneration of its edit", async () => {
    const routes = Object.assign(createEchoRoutes([200, 200, 200]), { resumedIndex: 2 });
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    await chat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    await routes.createChat(chat.messages).regenerate();
    chat.messages = chat.messages.slice(0, 1);
    assert.equal(await resumeTexts(chat), "b,Re: b");
  });

  await context.test("a resumption repeats no finished response after a refused message", async () => {
    const chat = createEchoRoutes([200, 429]).createChat();
    for (const text of ["a", "b"]) await chat.sendMessage({ text });
    assert.equal(await resumeTexts(chat), "a,Re: a,b");
  });

  await context.test("a resumption after a reload ignores the response to an earlier message", async () => {
    const routes = createEchoRoutes([502, 429]);
    const chat = routes.createChat();
    for (const text of ["a", "b"]) await chat.sendMessage({ text });
    assert.equal(await resumeTexts(routes.createChat(chat.messages)), "a,b");
    assert.equal(await resumeTexts(routes.createChat(chat.messages.slice(0, 1))), "a,Re: a");
  });

  await context.test("a failed lookup continues the read of a send", async () => {
    const { chat, producer, lookupFailures } = await startChat(buildText("One."));
    await waitForText(chat, "One.");
    lookupFailures.push(new Response(null, { status: 502 }));
    const lookupMock = context.mock.method(chat.transport, "reconnectToStream").mock;
    const resumption = chat.resumeStream();
    await waitUntil("the lookup has started", () => lookupMock.callCount() > 0);
    await lookupMock.calls[0].result.finally(() => producer.pipeFrom(buildText("Two.")));
    await resumption;
    assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "One.Two."]);
  });

  /** Returns after the lookup of a resumption, which may continue. */
  async function startResumption(chat) {
    const lookupMock = context.mock.method(chat.transport, "reconnectToStream").mock;
    const resumption = chat.resumeStream();
    await waitUntil("the lookup has started", () => lookupMock.callCount() > 0);
    await lookupMock.calls[0].result.catch(() => {});
    lookupMock.restore();
    return { resumption };
  }

  /** Returns when `resumption` has replaced the last message, or has ended. */
  async function waitForReplay(chat, resumption) {
    const { lastMessage } = chat;
    let hasEnded = false;
    resumption.then(() => {
      hasEnded = true;
    });
    await waitUntil("the resumption has an outcome", () => hasEnded || chat.lastMessage !== lastMessage);
  }

  async function startReplay(chat) {
    const resumption = chat.resumeStream();
    await waitForReplay(chat, resumption);
    return { resumption };
  }

  for (const losesCluster of [false, true]) {
    await context.test(`a failed lookup continues a resumption, losesCluster = ${losesCluster}`, async () => {
      let isOffline = false;
      const { producer, createChat, lookupFailures } = await startChat(buildText("One."), {
        nodeFetch: (url, request) =>
          isOffline ? Promise.reject(new TypeError("fetch failed")) : fetch(url, request),
        omitsClosedResponse: true,
        retryTimeoutMs: losesCluster ? 0 : undefined,
      });
      const chat = createChat();
      await startReplay(chat);
      lookupFailures.push(new Response(null, { status: 502 }));
      isOffline = losesCluster;
      const { resumption } = await startResumption(chat);
      isOffline = false;
      await Promise.all([resumption, producer.pipeFrom(buildText("Two."))]);
      await chat.resumeStream();
      assert.equal(chat.getResponseText(), "One.Two.");
    });
  }

  await context.test("a second resumption does not make the chat ready", async () => {
    const { chat, completion, producer } = await startChat(buildText("One."));
    await waitForText(chat, "One.");
    await startReplay(chat);
    let hasSendEnded = false;
    completion.then(() => {
      hasSendEnded = true;
    });
    const { resumption } = await startResumption(chat);
    for (const chunk of buildText("Two.")) await producer.append(chunk);
    await waitForText(chat, "One.Two.");
    const hasEndedEarly = hasSendEnded;
    await Promise.all([producer.close(), resumption, completion]);
    assert.equal(hasEndedEarly, false, "the end of the send sets the status ready");
  });

  for (const isResumed of [false, true]) {
    await context.test(
      `an ignored response does not end the active one, isResumed = ${isResumed}`,
      async () => {
        const routes = Object.assign(createEchoRoutes([502, 200]), {
          keepsStreamsOpen: true,
          resumedIndex: 1,
        });
        const chat = routes.createChat();
        await chat.sendMessage({ text: "a" });
        const completion = chat.regenerate();
        await waitForText(chat, "Re: a");
        if (isResumed) await startReplay(chat);
        await waitForText(chat, "Re: a");
        routes.resumedIndex = 0;
        const { resumption } = await startReplay(chat);
        const wasReady = chat.status === "ready";
        await Promise.all([routes.streams[1].close("failed"), completion, resumption]);
        assert.deepEqual([wasReady, chat.status, chat.getResponseText()], [false, "error", "Re: a"]);
      },
    );
  }

  /** Returns a chat that reads its second response. The route names the first, whose reads wait for `readGate`. */
  async function startChatWithIgnoredResponse(options, laterStatuses = []) {
    const routes = Object.assign(createEchoRoutes([502, 200, ...laterStatuses]), { keepsStreamsOpen: true });
    const [readStart, readGate] = [createGate(), createGate()];
    const nodeFetch = async (url, request) => {
      if (`${url}`.includes(routes.streams[0].name)) {
        readStart.resolve();
        await readGate;
      }
      return fetch(url, request);
    };
    const client = new Client({ endpoints, fetch: nodeFetch });
    const transport = new TailwaterChatTransport({ client, fetch: routes.createChat().transport.fetch });
    const chat = createMemoryChat(sdk, { transport, ...options });
    await chat.sendMessage({ text: "a" });
    const completion = chat.regenerate();
    await waitForText(chat, "Re: a");
    /** Returns when a resumption waits for the first chunk of the ignored response. */
    const startCheck = async () => {
      const resumption = chat.resumeStream();
      await readStart;
      return { resumption };
    };
    return { chat, completion, routes, readGate, startCheck };
  }

  for (const hasEnded of [false, true]) {
    const name = `an output during the check of an ignored response is sent, hasEnded = ${hasEnded}`;
    await context.test(name, async () => {
      // The output's request is refused, because the SDK would follow each echo with another request.
      const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse(
        { sendAutomaticallyWhen },
        [429, 429],
      );
      const producer = routes.streams[1].createMessageProducer();
      await producer.append(buildCall("a"));
      await waitUntil("the call has arrived", () => getOutputs(chat).length === 1);
      if (hasEnded) await Promise.all([producer.close(), completion]);
      const sendMock = context.mock.method(chat.transport, "sendMessages").mock;
      const { resumption } = await startCheck();
      await addOutput(chat, "a");
      if (!hasEnded) await Promise.all([producer.pipeFrom(buildText("More.")), completion]);
      readGate.resolve();
      await resumption;
      assert.deepEqual([getOutputs(chat), sendMock.callCount()], [["a"], 1]);
    });
  }

  await context.test("an ignored response does not make a streaming chat ready", async () => {
    const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse();
    const { resumption } = await startCheck();
    await Promise.all([routes.streams[1].close(), completion]);
    const nextCompletion = chat.sendMessage({ text: "b" });
    await waitForText(chat, "Re: aRe: b");
    await waitUntil("the text is complete", () => chat.lastMessage.parts[0].state === "done");
    readGate.resolve();
    await waitForReplay(chat, resumption);
    const { status } = chat;
    await Promise.all([routes.streams[2].close(), nextCompletion, resumption]);
    assert.equal(status, "streaming");
  });

  await context.test("the check of an ignored response keeps a resumed chat busy", async () => {
    const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse();
    routes.resumedIndex = 1;
    await startReplay(chat);
    routes.resumedIndex = 0;
    const { resumption } = await startCheck();
    await new Promise(setImmediate);
    const { status } = chat;
    readGate.resolve();
    await Promise.all([routes.streams[1].close(), completion, resumption]);
    assert.notEqual(status, "ready");
  });

  await context.test("cancelResponse closes another device's later response", async () => {
    const { producer, completion, streams, createChat } = await startChat([], {
      omitsClosedResponse: true,
    });
    await Promise.all([producer.close(), completion]);
    const chat = createChat();
    await chat.resumeStream();
    streams.push(backendClient.getStream(crypto.randomUUID()));
    await streams[1].create({ contentType: "application/json" });
    await chat.transport.cancelResponse(chat.id);
    assert.equal((await streams[1].close()).closeReason, "cancelled");
  });

  for (const keepsStreamsOpen of [false, true]) {
    const name = `cancelResponse closes a response that follows its own, keepsStreamsOpen = ${keepsStreamsOpen}`;
    const todo = keepsStreamsOpen && "journal/bugs/unknown-response-is-not-cancelled.md";
    await context.test(name, { todo }, async () => {
      const routes = Object.assign(createEchoRoutes([200, 502]), { keepsStreamsOpen, resumedIndex: 1 });
      const chat = routes.createChat();
      const completion = chat.sendMessage({ text: "a" });
      await (keepsStreamsOpen ? waitForText(chat, "Re: a") : completion);
      routes.keepsStreamsOpen = true;
      await routes.createChat(chat.messages).sendMessage({ text: "b" });
      await Promise.all([chat.transport.cancelResponse(chat.id), completion]);
      assert.equal((await routes.streams[1].close()).closeReason, "cancelled");
    });
  }

  await context.test("cancelResponse closes no response that follows the cancelled one", async () => {
    const routes = Object.assign(createEchoRoutes([200, 502]), { keepsStreamsOpen: true, resumedIndex: 1 });
    const chat = routes.createChat();
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    const [{ fetch: answerRoute }, lookupGate] = [chat.transport, createGate()];
    chat.transport.fetch = (...parameters) => lookupGate.then(() => answerRoute(...parameters));
    const cancellation = chat.transport.cancelResponse(chat.id);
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
    await Promise.all([chat.transport.cancelResponse(chat.id), completion]);
    assert.equal((await streams[0].close()).closeReason, "cancelled");
    await chat.sendMessage({ text: "Next" });
    lookupFailures.push(new Response("unavailable", { status: 502 }));
    await assert.rejects(chat.transport.cancelResponse(chat.id), /unavailable/);
  });

  await context.test("an ignored response replays none that has ended during its check", async () => {
    const sendAutomaticallyWhen = context.mock.fn(() => false);
    const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse({
      sendAutomaticallyWhen,
    });
    const { resumption } = await startCheck();
    sendAutomaticallyWhen.mock.resetCalls();
    await Promise.all([routes.streams[1].close(), completion]);
    readGate.resolve();
    await resumption;
    assert.deepEqual([chat.getResponseText(), sendAutomaticallyWhen.mock.callCount()], ["Re: a", 1]);
  });

  // This version passes no signal that identifies the resuming chat.
  const remountOptions = { skip: process.env.AI_SDK_ALIAS === "ai-6-0-90" };
  await context.test("a remounted chat checks a response with its own messages", remountOptions, async () => {
    const routes = Object.assign(createEchoRoutes([]), { keepsStreamsOpen: true, resumedIndex: 1 });
    const chat = routes.createChat();
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    routes.keepsStreamsOpen = false;
    const otherChat = routes.createChat(chat.messages);
    await otherChat.sendMessage({ text: "b", messageId: chat.messages[0].id });
    const { id, transport } = chat;
    const remountedChat = createMemoryChat(sdk, { id, transport, messages: otherChat.messages.slice(0, 1) });
    const { resumption } = await startReplay(remountedChat);
    await Promise.all([routes.streams[0].close(), completion, resumption]);
    assert.equal(remountedChat.getResponseText(), "Re: b");
  });

  await context.test(
    "a chat that reads its own response follows a later message that it has loaded",
    async () => {
      const routes = Object.assign(createEchoRoutes([]), { keepsStreamsOpen: true, resumedIndex: 1 });
      const chat = routes.createChat();
      const completion = chat.sendMessage({ text: "a" });
      await waitUntil("the text is complete", () => chat.lastMessage?.parts[0]?.state === "done");
      routes.keepsStreamsOpen = false;
      const otherChat = routes.createChat(chat.messages);
      await otherChat.sendMessage({ text: "b" });
      chat.messages = otherChat.messages.slice(0, 3);
      const { resumption } = await startResumption(chat);
      await Promise.all([routes.streams[0].close(), completion, resumption]);
      assert.equal(chat.getResponseText(), "Re: aRe: b");
    },
  );

  if (process.env.AI_SDK_ALIAS === "ai-7") {
    await context.test(
      "a queued message follows a response that ends during the check of an ignored one",
      async () => {
        const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse({
          experimental_queue: true,
        });
        routes.keepsStreamsOpen = false;
        await chat.sendMessage({ text: "b" });
        const { resumption } = await startCheck();
        await Promise.all([routes.streams[1].close(), completion]);
        readGate.resolve();
        await resumption;
        await new Promise((resolve) => setTimeout(resolve, 0));
        assert.equal(chat.experimental_queuedMessages.length, 0);
        await waitUntil("the chat is ready", () => chat.status === "ready");
        assert.equal(chat.getResponseText(), "Re: aRe: b");
      },
    );

    const todo = "journal/bugs/second-resumption-pauses-queue.md";
    await context.test("a queued message follows two resumptions", { todo }, async () => {
      const { chat, completion, producer } = await startChat(buildText("One."), { experimental_queue: true });
      await waitForText(chat, "One.");
      await chat.sendMessage({ text: "b" });
      await startReplay(chat);
      const { resumption } = await startResumption(chat);
      await Promise.all([producer.close(), resumption, completion]);
      await new Promise(setImmediate);
      assert.equal(chat.experimental_queuedMessages.length, 0);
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
      const { resumption } = await startReplay(chat);
      await Promise.all([producer.close(), resumption]);
      assert.equal(chat.lastMessage.parts[1].state, "output-available");
    });

    for (const sharesMessages of [false, true]) {
      await context.test(
        `a queued message follows a resumption, sharesMessages = ${sharesMessages}`,

        async () => {
          const { chat, completion, producer } = await startChat(buildText("One."), {
            experimental_queue: true,
            sharesMessages,
          });
          await waitForText(chat, "One.");
          await chat.sendMessage({ text: "b" });
          const { resumption } = await startReplay(chat);
          await Promise.all([producer.close(), resumption, completion]);
          await new Promise(setImmediate);
          assert.equal(chat.experimental_queuedMessages.length, 0);
        },
      );
    }
  }

  for (const sharesMessages of [false, true]) {
    const name = `an output at the end of a replaced read is sent once, sharesMessages = ${sharesMessages}`;
    await context.test(name, async () => {
      const onFinish = async ({ isAbort }) => {
        for (let index = 0; index < 300; index++) await undefined;
        if (isAbort) addOutput(chat, "a");
      };
      const chunks = [...START_CHUNKS, buildCall("a"), ...buildText("One.")];
      const { chat, completion, producer } = await startChat(chunks, {
        onFinish,
        sendAutomaticallyWhen,
        sharesMessages,
      });
      await waitForText(chat, "One.");
      const sendMock = context.mock.method(chat.transport, "sendMessages").mock;
      const { resumption } = await startReplay(chat);
      await Promise.all([producer.close(), resumption, completion]);
      await waitUntil("the next response has failed", () => chat.status === "error");
      await Promise.allSettled(sendMock.calls.map(({ result }) => result));
      assert.equal(sendMock.callCount(), 1);
    });
  }

  for (const resumptionCount of [1, 2]) {
    const name = `a resumption replaces the read of a send whose messages are copied, resumptionCount = ${resumptionCount}`;
    await context.test(name, async () => {
      const sendAutomaticallyWhen = context.mock.fn(() => false);
      const { chat, completion, producer } = await startChat([], { sendAutomaticallyWhen });
      chat.messages = structuredClone(chat.messages);
      const completions = [completion];
      for (let index = 0; index < resumptionCount; index++) {
        completions.push((await startResumption(chat)).resumption);
        for (const chunk of buildText("One.")) await producer.append(chunk);
        await waitForText(chat, "One.".repeat(index + 1));
      }
      await Promise.all([producer.close(), ...completions]);
      assert.deepEqual([chat.status, sendAutomaticallyWhen.mock.callCount()], ["ready", 1]);
    });
  }

  await context.test("a stopped read is not continued after a failed lookup", async () => {
    const { producer, createChat, lookupFailures } = await startChat(buildText("One."), {
      omitsClosedResponse: true,
    });
    const chat = createChat();
    chat.resumeStream();
    await waitForText(chat, "One.");
    lookupFailures.push(new Response(null, { status: 502 }));
    const { resumption } = await startReplay(chat);
    await waitForText(chat, "One.");
    await chat.stop();
    await resumption;
    await producer.pipeFrom(buildText("Two."));
    await chat.resumeStream();
    assert.equal(chat.getResponseText(), "One.");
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

  /** Resumes a finished response with `buildChunks(chat)` in a chat that has read half of an open one. */
  async function resumeLaterResponse(buildChunks = () => buildText("Three.")) {
    const { producer, streams, createChat } = await startChat(buildText("One."));
    const chat = createChat();
    chat.resumeStream();
    await waitForText(chat, "One.");
    streams.push(backendClient.getStream(crypto.randomUUID()));
    await streams[1].create({ contentType: "application/json" });
    await streams[1].createMessageProducer().pipeFrom(buildChunks(chat));
    // The SDK aborts the first read at once, and the lookup waits for the other half.
    const [{ fetch: answerRoute }, lookupGate] = [chat.transport, createGate()];
    chat.transport.fetch = (...parameters) => lookupGate.then(() => answerRoute(...parameters));
    const resumption = chat.resumeStream();
    for (const chunk of buildText("Two.")) await producer.append(chunk);
    lookupGate.resolve();
    return { chat, producer, streams, resumption };
  }

  for (const closeReason of ["completed", "cancelled", "failed", undefined]) {
    await context.test(
      `a resumption of a later response completes the unread one, closeReason = ${closeReason}`,
      async () => {
        const { chat, producer, resumption } = await resumeLaterResponse();
        await waitUntil("the resumption shows text", () => chat.getResponseText().length > "One.".length);
        await Promise.all([resumption, chat.resumeStream(), closeReason && producer.close(closeReason)]);
        await producer.close();
        const texts = chat.messages.map(({ parts }) => parts.map(({ text }) => text).join(""));
        assert.deepEqual([chat.status, texts], ["ready", ["One.Two.", "Three."]]);
      },
    );
  }

  await context.test("the deletion of the unread response does not fail a later one", async () => {
    const { chat, streams, resumption } = await resumeLaterResponse();
    await waitUntil("the resumption shows text", () => chat.getResponseText().startsWith("One.Two."));
    await Promise.all([resumption, streams[0].delete()]);
    assert.deepEqual([chat.status, chat.getResponseText()], ["ready", "One.Two.Three."]);
  });

  await context.test("cancelResponse of a new transport closes the chat's active response", async () => {
    const { chat, completion, streams, createChat } = await startChat(buildText("One."));
    await waitForText(chat, "One.");
    await createChat().transport.cancelResponse(chat.id);
    assert.equal((await streams[0].close()).closeReason, "cancelled");
    await completion;
  });

  await context.test("cancelResponse of a new transport keeps the response to a later message", async () => {
    const routes = Object.assign(createEchoRoutes([200]), { keepsStreamsOpen: true });
    const chat = routes.createChat();
    const [{ fetch: answerRoute }, lookupGate] = [chat.transport, createGate()];
    chat.transport.fetch = async (url, request) => {
      if (request.method !== "POST") await lookupGate;
      return answerRoute(url, request);
    };
    const cancellation = chat.transport.cancelResponse(chat.id);
    const completion = chat.sendMessage({ text: "a" });
    await waitForText(chat, "Re: a");
    lookupGate.resolve();
    await cancellation;
    assert.equal((await routes.streams[0].close()).closeReason, "completed");
    await completion;
  });

  await context.test("a resumption of a later step repeats no part of the unread one", async () => {
    const parts = ["One.", "Two."].map((text) => ({ type: "text", text }));
    const { chat, producer, resumption } = await resumeLaterResponse(({ lastMessage }) =>
      includeContinuedMessage({ messages: [{ ...lastMessage, parts }] }, buildText("Three.")),
    );
    await Promise.all([resumption, producer.close()]);
    assert.deepEqual(
      [chat.status, chat.messages.length, chat.getResponseText()],
      ["ready", 1, "One.Two.Three."],
    );
  });

  await context.test("cancelResponse closes an unread response that delays a later one", async () => {
    const { chat, streams, resumption } = await resumeLaterResponse();
    await waitUntil("the resumption shows text", () => chat.getResponseText().length > "One.".length);
    await chat.transport.cancelResponse(chat.id);
    assert.equal((await streams[0].close()).closeReason, "cancelled");
    await resumption;
  });

  await context.test("a resumption ignores the response to a message that the chat lacks", async () => {
    const routes = Object.assign(createEchoRoutes([200, 200]), { resumedIndex: 1 });
    const chat = routes.createChat();
    for (const text of ["a", "b"]) await chat.sendMessage({ text });
    assert.equal(await resumeTexts(routes.createChat(chat.messages.slice(0, 1))), "a");
  });

  await context.test("a resumption adds no second response after a repeated request", async () => {
    const chat = createEchoRoutes([502, 200]).createChat();
    await chat.sendMessage({ text: "a" });
    await chat.regenerate();
    assert.equal(await resumeTexts(chat), "a,Re: a");
  });

  await context.test("a resumption recovers a step that follows a refused one", async () => {
    const chat = Object.assign(createEchoRoutes([200, 429, 200, 502]), { resumedIndex: 2 }).createChat();
    await chat.sendMessage({ text: "a" });
    for (let index = 0; index < 3; index++) await chat.sendMessage();
    await chat.resumeStream();
    assert.equal(chat.lastMessage.parts.length, 3);
  });

  await context.test("cancelResponse closes an ignored response and that of the last message", async () => {
    const routes = Object.assign(createEchoRoutes([502, 200]), { keepsStreamsOpen: true });
    const chat = routes.createChat();
    await chat.sendMessage({ text: "a" });
    const completion = chat.sendMessage({ text: "b" });
    await waitForText(chat, "Re: b");
    await startReplay(chat);
    await chat.transport.cancelResponse(chat.id);
    for (const stream of routes.streams) assert.equal((await stream.close()).closeReason, "cancelled");
    await completion;
  });

  await context.test("cancelResponse does not close a later response with the same name", async () => {
    const lookupGate = createGate();
    const nodeFetch = async (url, request) =>
      fetch(url, request.method === "HEAD" ? await lookupGate.then(() => request) : request);
    const { chat, streams } = await startChat(buildText("First."), { nodeFetch });
    await waitForText(chat, "First.");
    const cancellation = chat.transport.cancelResponse(chat.id);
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
    await chat.transport.cancelResponse(chat.id);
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
    const cancellation = chat.transport.cancelResponse(chat.id);
    await completion;
    const secondCompletion = chat.sendMessage({ text: "Next" });
    await waitUntil("the second response exists", () => streams.length === 2);
    replyGate.resolve();
    setTimeout(laterRouteGate.resolve, 100);
    await cancellation;
    assert.equal((await streams[1].close()).closeReason, "completed");
    await secondCompletion;
  });

  for (const closeReason of ["completed", "failed"]) {
    await context.test(
      `a resumption beside an active read of a response that ends as ${closeReason}`,
      async () => {
        const callIds = [];
        const toolGate = createGate();
        let readCount = 0;
        const nodeFetch = (url, request) => fetch(url, request).finally(() => readCount++);
        const onToolCall = async ({ toolCall: { toolCallId } }) => {
          callIds.push(toolCallId);
          await toolGate;
          addOutput(chat, toolCallId);
        };
        const chunks = [...START_CHUNKS, buildCall("a"), buildCall("b")];
        const { chat, completion, producer, streams } = await startChat(chunks, {
          nodeFetch,
          onToolCall,
          sendAutomaticallyWhen,
        });
        await waitUntil("the first call runs", () => callIds.length === 1);
        const resumption = chat.resumeStream();
        await waitUntil("the second read has started", () => readCount >= 2);
        toolGate.resolve();
        await waitUntil("the second call has an output", () => getOutputs(chat).includes("b"));
        assert.equal(chat.status, "streaming");
        await Promise.all([producer.close(closeReason), completion, resumption]);
        assert.deepEqual([callIds, getOutputs(chat)], Array(2).fill(["a", "b"]));
        assert.deepEqual([chat.status, streams.length], ["error", closeReason === "failed" ? 1 : 2]);
      },
    );
  }

  await context.test("a replaced read does not make the chat ready during the next request", async () => {
    const laterRouteGate = createGate();
    const chunks = [...START_CHUNKS, buildCall("a"), ...buildText("One.")];
    const { chat, completion, producer, streams } = await startChat(chunks, {
      laterRouteGate,
      sendAutomaticallyWhen,
    });
    await waitForText(chat, "One.");
    await addOutput(chat, "a");
    const lookupMock = context.mock.method(chat.transport, "reconnectToStream").mock;
    const resumption = chat.resumeStream();
    await waitUntil("the lookup has started", () => lookupMock.callCount() > 0);
    await lookupMock.calls[0].result;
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

  const skip = sdk === sdk7;
  await context.test("a resumption that cannot find the chat keeps its tool output", { skip }, async () => {
    const { chat, producer } = await startChat([...START_CHUNKS, buildCall("a")], { chatSdk: sdk7 });
    await waitUntil("the call arrives", () => getOutputs(chat).length === 1);
    await addOutput(chat, "a");
    await chat.stop();
    await producer.pipeFrom(buildText("Wait."));
    await chat.resumeStream();
    assert.deepEqual(getOutputs(chat), ["a"]);
    assert.match(chat.error.message, /getMessages/);
  });

  for (const hasPartialCall of [false, true]) {
    const name = `a resumption that cannot find the chat repeats no text, hasPartialCall = ${hasPartialCall}`;
    await context.test(name, { skip }, async () => {
      // The SDK continues a message with a partial call instead of starting an empty one.
      const callChunks = hasPartialCall ? [{ ...buildCall("a"), type: "tool-input-start" }] : [];
      const { completion, producer, createChat } = await startChat([...callChunks, ...buildText("One.")]);
      const { transport } = createChat();
      // Like `useChat` of @ai-sdk/react 3, this hides `resumeStreamIsReplay`.
      const reconnectToStream = (options) => transport.reconnectToStream(options);
      const chat = createMemoryChat(sdk7, { transport: { reconnectToStream } });
      const resumption = chat.resumeStream();
      await waitUntil("the resumption has an outcome", () => chat.error || chat.getResponseText());
      await Promise.all([chat.stop(), resumption]);
      await Promise.all([producer.pipeFrom(buildText("Two.")), completion]);
      await chat.resumeStream();
      assert.deepEqual(
        [chat.error, chat.messages.length, chat.getResponseText()],
        [undefined, 1, "One.Two."],
      );
    });
  }

  await context.test(
    "a resumption that cannot find the chat replaces a send with copied messages",
    { skip },
    async () => {
      const sendAutomaticallyWhen = context.mock.fn(() => false);
      const options = { chatSdk: sdk7, sendAutomaticallyWhen, sharesMessages: true };
      const { chat, completion, producer } = await startChat(buildText("One."), options);
      await waitForText(chat, "One.");
      chat.messages = structuredClone(chat.messages);
      const { resumption } = await startResumption(chat);
      await Promise.all([producer.close(), completion, resumption]);
      assert.deepEqual([chat.status, sendAutomaticallyWhen.mock.callCount()], ["ready", 1]);
    },
  );

  const unknownChatOptions = { skip, todo: !skip && "journal/bugs/two-sdk-copies-fail-resumption.md" };
  await context.test(
    "a resumption that cannot find the chat ignores an earlier response",
    unknownChatOptions,
    async () => {
      const routes = createEchoRoutes([502, 429]);
      const chat = routes.createChat();
      for (const text of ["a", "b"]) await chat.sendMessage({ text });
      const { transport } = routes.createChat();
      assert.equal(await resumeTexts(createMemoryChat(sdk7, { transport, messages: chat.messages })), "a,b");
    },
  );

  const secondViewOptions = { skip, todo: !skip && "journal/bugs/second-view-truncates-sender.md" };
  await context.test(
    "a second chat that is not found leaves the sender's read",
    secondViewOptions,
    async () => {
      const routes = Object.assign(createEchoRoutes([]), { keepsStreamsOpen: true });
      const transport = new TailwaterChatTransport({
        client: backendClient,
        fetch: routes.createChat().transport.fetch,
        getMessages: () => secondChat.messages,
      });
      const [chat, secondChat] = [0, 1].map(() => createMemoryChat(sdk7, { id: "chat", transport }));
      const completion = chat.sendMessage({ text: "a" });
      await waitForText(chat, "Re: a");
      secondChat.messages = structuredClone(chat.messages.slice(0, 1));
      const { resumption } = await startReplay(secondChat);
      await routes.streams[0].createMessageProducer().pipeFrom(buildText("!"));
      await Promise.all([completion, resumption]);
      assert.equal(chat.getResponseText(), "Re: a!");
    },
  );

  const emptyResponseOptions = { todo: "journal/bugs/resumption-before-text-ignores-later-response.md" };
  await context.test(
    "a chat whose response has no text follows a loaded message",
    emptyResponseOptions,
    async () => {
      const { chat, completion, producer, streams } = await startChat([]);
      chat.messages = [...chat.messages, { id: "later", role: "user", parts: [{ type: "text", text: "b" }] }];
      const stream = backendClient.getStream(crypto.randomUUID());
      await stream.create({ contentType: "application/json" });
      await stream
        .createMessageProducer()
        .pipeFrom(includeContinuedMessage({ messages: chat.messages }, buildText("Re: b")));
      streams.push(stream);
      const { resumption } = await startResumption(chat);
      await Promise.all([producer.close(), completion, resumption]);
      assert.equal(chat.getResponseText(), "Re: b");
    },
  );

  for (const isSameMessage of [false, true]) {
    const name = `an ignored response sends no output of a loaded message, isSameMessage = ${isSameMessage}`;
    const todo = isSameMessage && "journal/bugs/ignored-response-sends-loaded-output.md";
    await context.test(name, { todo }, async () => {
      const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse(
        { sendAutomaticallyWhen },
        [429],
      );
      await Promise.all([routes.streams[1].close(), completion]);
      const sendMock = context.mock.method(chat.transport, "sendMessages").mock;
      const { resumption } = await startCheck();
      const parts = [
        { type: "tool-lookUp", toolCallId: "a", state: "output-available", input: {}, output: 1 },
      ];
      const question = { id: "question", role: "user", parts: [{ type: "text", text: "b" }] };
      chat.messages = isSameMessage
        ? chat.messages.with(-1, { ...chat.lastMessage, parts })
        : [...chat.messages, question, { id: "answer", role: "assistant", parts }];
      readGate.resolve();
      await resumption;
      assert.equal(sendMock.callCount(), 0);
    });
  }

  const ownOutputOptions = { todo: "journal/bugs/ignored-response-leaves-output-unsent.md" };
  await context.test("an own output for a loaded message is sent", ownOutputOptions, async () => {
    const { chat, completion, routes, readGate, startCheck } = await startChatWithIgnoredResponse(
      { sendAutomaticallyWhen },
      [429],
    );
    await Promise.all([routes.streams[1].close(), completion]);
    const sendMock = context.mock.method(chat.transport, "sendMessages").mock;
    const { resumption } = await startCheck();
    const parts = [{ type: "tool-lookUp", toolCallId: "a", state: "input-available", input: {} }];
    const question = { id: "question", role: "user", parts: [{ type: "text", text: "b" }] };
    chat.messages = [...chat.messages, question, { id: "answer", role: "assistant", parts }];
    await addOutput(chat, "a");
    readGate.resolve();
    await resumption;
    assert.equal(sendMock.callCount(), 1);
  });

  /** Returns a chat of another copy of `ai` that has read `chunks`. `getMessages` returns `view.messages`. */
  async function startChatWithView(chunks, options) {
    const view = { messages: [] };
    const stream = backendClient.getStream(crypto.randomUUID());
    await stream.create({ contentType: "application/json" });
    const producer = stream.createMessageProducer();
    for (const chunk of [...chunks, ...buildText("One.")]) await producer.append(chunk);
    const transport = new TailwaterChatTransport({
      client: backendClient,
      fetch: async () => Response.json({ stream: stream.name }),
      getMessages: () => view.messages,
    });
    const chat = createMemoryChat(sdk7, { transport, ...options });
    const completion = chat.sendMessage({ text: "Hi" });
    await waitForText(chat, "One.");
    return { chat, completion, producer, view };
  }

  const renderOptions = { skip, todo: !skip && "journal/bugs/rendered-messages-are-outdated.md" };
  await context.test("a resumption keeps an output that is not rendered yet", renderOptions, async () => {
    const { chat, completion, producer, view } = await startChatWithView([buildCall("a")]);
    view.messages = structuredClone(chat.messages);
    await addOutput(chat, "a");
    const { resumption } = await startResumption(chat);
    await Promise.all([producer.close(), completion, resumption]);
    assert.deepEqual(getOutputs(chat), ["a"]);
  });

  await context.test("a resumption replaces a send that is not rendered yet", renderOptions, async () => {
    const sendAutomaticallyWhen = context.mock.fn(() => false);
    const { chat, completion, producer } = await startChatWithView([], { sendAutomaticallyWhen });
    const { resumption } = await startResumption(chat);
    await Promise.all([producer.close(), completion, resumption]);
    assert.equal(sendAutomaticallyWhen.mock.callCount(), 1);
  });

  const newTransportOptions = { todo: "journal/bugs/transport-per-render-repeats-tool.md" };
  await context.test("a chat's next transport repeats no tool call", newTransportOptions, async () => {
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
});
