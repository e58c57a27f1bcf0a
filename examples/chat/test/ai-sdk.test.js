// The AI SDK transport in a page. By default, the route does not use `includeContinuedMessage`.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { text as readBody } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { Client } from "@tailwater/client";
import { build } from "esbuild";
import { ChatBackend } from "../../../clients/typescript/test/chat-backend.js";
import { createGate, waitUntil } from "../../../clients/typescript/test/support.js";
import { testInBrowsers } from "./browser.js";

const CLIENT_DIRECTORY = fileURLToPath(new URL("../../../clients/typescript/", import.meta.url));
const PAGE_SOURCE = `
  import { AbstractChat } from "ai";
  import { extendChat, TailwaterChatTransport } from "./dist/ai-sdk.js";
  import { Client } from "./dist/index.js";
  import { createMemoryChat } from "./test/memory-chat.js";

  Object.assign(window, { Client, TailwaterChatTransport });
  window.openChat = (endpoints, messages, onToolCall) => {
    const transport = new TailwaterChatTransport({ client: new Client({ endpoints }) });
    window.chat = createMemoryChat(extendChat(AbstractChat), { id: "reload", transport, messages, onToolCall });
  };`;

testInBrowsers("AI SDK", async (context, { endpoints, server, openPage }) => {
  const stdin = { contents: PAGE_SOURCE, resolveDir: CLIENT_DIRECTORY };
  const [script] = (await build({ stdin, bundle: true, write: false })).outputFiles;
  const [sdk, client] = [createRequire(CLIENT_DIRECTORY)("ai"), new Client({ endpoints })];
  let backend;
  /** Delays the answer of a route until its result settles, which may be another status. */
  let interceptAnswer;
  const startBackend = (options) => {
    interceptAnswer = undefined;
    backend = new ChatBackend(sdk, client, { includesMessage: false, ...options });
  };
  server.on("request", async (request, response) => {
    const { url, method } = request;
    if (url === "/page.js")
      return response.writeHead(200, { "Content-Type": "text/javascript" }).end(script.text);
    if (!url.startsWith("/api/"))
      return response.writeHead(200, { "Content-Type": "text/html" }).end('<script src="/page.js"></script>');
    const answer = await (await backend.fetch(url, { method, body: await readBody(request) })).text();
    response.writeHead((await interceptAnswer?.()) ?? 200).end(answer);
  });

  const page = await openPage();

  /** Reloads during the second response, and returns the parts of the resumed message. */
  async function reloadAndResume() {
    await waitUntil("the second response starts", () =>
      page.evaluate(() => chat.getResponseText() === "Checking. It is"),
    );
    await page.reload();
    await page.evaluate((...parameters) => openChat(...parameters), endpoints, backend.savedMessages);
    backend.gates[1].resolve();
    const messages = JSON.parse(
      await page.evaluate(() => chat.resumeStream().then(() => JSON.stringify(chat.messages))),
    );
    assert.deepEqual(
      messages.map(({ id }) => id),
      backend.savedMessages.map(({ id }) => id),
    );
    return messages[1].parts;
  }

  await context.test("a reload after a tool approval gives the same message", async () => {
    startBackend({ tool: { needsApproval: true, execute: async () => -5 } });
    backend.gates[1] = createGate();
    await page.evaluate(async (endpoints) => {
      openChat(endpoints, []);
      await chat.sendMessage({ text: "Weather?" });
      await chat.addToolApprovalResponse({ id: chat.lastMessage.parts.at(-1).approval.id, approved: true });
      chat.sendMessage();
    }, endpoints);
    assert.deepEqual(
      (await reloadAndResume()).map(({ type, text, output, approval }) =>
        approval ? [approval.approved, output] : (text ?? type),
      ),
      ["step-start", "Checking.", [true, -5], "step-start", " It is", " cold."],
    );
  });

  await context.test("a reload after a client tool's output gives the same message", async () => {
    startBackend();
    backend.gates[1] = createGate();
    await page.evaluate(async (endpoints) => {
      openChat(endpoints, []);
      await chat.sendMessage({ text: "Weather?" });
      await chat.addToolOutput({ tool: "lookUp", toolCallId: "call", output: -5 });
      chat.sendMessage();
    }, endpoints);
    assert.deepEqual(
      (await reloadAndResume()).map(({ type, text, output }) => output ?? text ?? type),
      ["step-start", "Checking.", -5, "step-start", " It is", " cold."],
    );
  });

  await context.test("stop and resume call a client tool once, and keep its output", async () => {
    startBackend({ textAfterCall: " Wait." });
    backend.gates[0] = createGate();
    await page.evaluate((endpoints) => {
      let callCount = 0;
      openChat(endpoints, [], ({ toolCall: { toolCallId } }) => {
        chat.addToolOutput({ tool: "lookUp", toolCallId, output: ++callCount });
      });
      chat.sendMessage({ text: "Weather?" });
    }, endpoints);
    await waitUntil("the tool has an output", () =>
      page.evaluate(() => chat.lastMessage?.parts.at(-1)?.output),
    );
    await page.evaluate(() => chat.stop());
    backend.gates[0].resolve();
    await page.evaluate(() => chat.resumeStream());
    assert.deepEqual(
      await page.evaluate(() =>
        chat.lastMessage.parts.map(({ type, text, output }) => output ?? text ?? type),
      ),
      ["step-start", "Checking.", 1, " Wait."],
    );
  });

  for (const isReloaded of [false, true]) {
    await context.test(
      `a resumption shows no earlier message's response, isReloaded = ${isReloaded}`,
      async () => {
        startBackend({ includesMessage: isReloaded });
        interceptAnswer = () => 502;
        const messages = await page.evaluate(async (endpoints) => {
          openChat(endpoints, []);
          for (const text of ["First", "Second"]) await chat.sendMessage({ text });
          return JSON.stringify(chat.messages);
        }, endpoints);
        interceptAnswer = undefined;
        // The resume route then names the first response.
        backend.responses.pop();
        if (isReloaded) {
          await page.reload();
          await page.evaluate((...parameters) => openChat(...parameters), endpoints, JSON.parse(messages));
        }
        await page.evaluate(() => chat.resumeStream());
        assert.deepEqual(await page.evaluate(() => [chat.status, JSON.stringify(chat.messages)]), [
          "ready",
          messages,
        ]);
      },
    );
  }

  const sendMessage = () =>
    page.evaluate((endpoints) => {
      openChat(endpoints, []);
      chat.sendMessage({ text: "Weather?" });
    }, endpoints);
  const expectCancellation = async () =>
    assert.equal((await backend.responses.at(-1).outcome).closure?.closeReason, "cancelled");

  await context.test("cancelResponse ends the generation after a failed resumption", async () => {
    startBackend();
    backend.gates[0] = createGate();
    await sendMessage();
    await waitUntil("the response starts", () => page.evaluate(() => chat.getResponseText() === "Checking."));
    await page.reload();
    const statuses = [502];
    interceptAnswer = () => statuses.pop();
    const chatStatus = await page.evaluate((endpoints) => {
      openChat(endpoints, []);
      return chat.resumeStream().then(() => chat.status);
    }, endpoints);
    assert.equal(chatStatus, "error");
    await page.evaluate(() => chat.givenTransport.cancelResponse(chat.id));
    await expectCancellation();
  });

  await context.test(
    "cancelResponse ends the generation after a stop before the route's answer",
    async () => {
      startBackend();
      backend.gates[0] = createGate();
      const answerGate = createGate();
      interceptAnswer = () => answerGate;
      await sendMessage();
      await waitUntil("the response starts", () => backend.responses.length === 1);
      await page.evaluate(async () => {
        await chat.stop();
        chat.givenTransport.cancelResponse(chat.id);
      });
      answerGate.resolve();
      await expectCancellation();
    },
  );

  await context.test("cancelResponse aborts a running tool after a reload", async () => {
    const toolStart = createGate();
    const execute = (_, { abortSignal }) => {
      toolStart.resolve(abortSignal);
      return createGate();
    };
    startBackend({ tool: { execute } });
    await sendMessage();
    const toolSignal = await toolStart;
    await page.reload();
    await page.evaluate((endpoints) => {
      openChat(endpoints, []);
      chat.resumeStream();
      return chat.givenTransport.cancelResponse(chat.id);
    }, endpoints);
    await waitUntil("the tool is aborted", () => toolSignal.aborted);
  });

  for (const tailCount of [5, 6, 200]) {
    await context.test(`cancelResponse beside ${tailCount} tails`, async () => {
      const stream = client.getStream(crypto.randomUUID());
      await stream.create({ contentType: "application/json" });
      await page.reload();
      await page.evaluate(
        async (endpoint, name, tailCount) => {
          const client = new Client({ endpoints: [endpoint] });
          const transport = new TailwaterChatTransport({
            client,
            fetch: async () => Response.json({ stream: name }),
          });
          await transport.sendMessages({ chatId: name, messages: [] });
          window.tails = Array.from({ length: tailCount }, () => client.getStream(name).readMessages());
          for (const tail of tails) await tail.next();
          await transport.cancelResponse(name);
        },
        endpoints[0],
        stream.name,
        tailCount,
      );
      assert.equal((await stream.getMetadata()).closeReason, "cancelled");
    });
  }
});
