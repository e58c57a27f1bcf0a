// The AI SDK transport across a real reload, with a route that does not use `includeContinuedMessage`.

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
  import * as sdk from "ai";
  import { TailwaterChatTransport } from "./dist/ai-sdk.js";
  import { Client } from "./dist/index.js";
  import { createMemoryChat } from "./test/memory-chat.js";

  window.openChat = (endpoints, messages) => {
    const transport = new TailwaterChatTransport({ client: new Client({ endpoints }) });
    window.chat = createMemoryChat(sdk, { id: "reload", transport, messages });
  };`;

testInBrowsers("AI SDK: a reload after a tool approval", async (_, { endpoints, server, openPage }) => {
  const stdin = { contents: PAGE_SOURCE, resolveDir: CLIENT_DIRECTORY };
  const [script] = (await build({ stdin, bundle: true, write: false })).outputFiles;
  const tool = { needsApproval: true, execute: async () => -5 };
  const backend = new ChatBackend(createRequire(CLIENT_DIRECTORY)("ai"), new Client({ endpoints }), {
    tool,
    includesMessage: false,
  });
  backend.gates[1] = createGate();
  server.on("request", async (request, response) => {
    const { url, method } = request;
    if (url === "/page.js")
      return response.writeHead(200, { "Content-Type": "text/javascript" }).end(script.text);
    if (!url.startsWith("/api/"))
      return response.writeHead(200, { "Content-Type": "text/html" }).end('<script src="/page.js"></script>');
    response.end(await (await backend.fetch(url, { method, body: await readBody(request) })).text());
  });

  const page = await openPage();
  await page.evaluate(async (endpoints) => {
    openChat(endpoints, []);
    await chat.sendMessage({ text: "Weather?" });
    await chat.addToolApprovalResponse({ id: chat.lastMessage.parts.at(-1).approval.id, approved: true });
    chat.sendMessage();
  }, endpoints);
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
  assert.deepEqual(
    messages[1].parts.map(({ type, text, output, approval }) =>
      approval ? [approval.approved, output] : (text ?? type),
    ),
    ["step-start", "Checking.", [true, -5], "step-start", " It is", " cold."],
  );
});
