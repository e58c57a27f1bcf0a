// The application server. It starts responses, but the page reads them from the cluster directly.
// It has no authentication: anyone who knows a conversation's address can read and continue it.

import { randomUUID } from "node:crypto";
import { readdirSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import { Client } from "@tailwater/client";
import { Conversations } from "./conversations.js";

const MAX_PROMPT_BYTES = 64 * 1024;
const PAGE_PATH = /^\/c\/[\w-]{1,64}\/?$/;
const CONVERSATION_PATH = /^\/api\/conversations\/([\w-]{1,64})(?:\/turns\/([\w-]{1,64}))?$/;
const CONTENT_TYPES = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };

/** Returns pairs of a request path and a file URL. */
function listFiles(pathPrefix, directoryUrl) {
  return readdirSync(directoryUrl)
    .filter((name) => extname(name) in CONTENT_TYPES)
    .map((name) => [pathPrefix + name, new URL(name, directoryUrl)]);
}

const STATIC_FILES = new Map([
  ...listFiles("/", new URL("public/", import.meta.url)),
  ...listFiles("/client/", new URL(".", import.meta.resolve("@tailwater/client"))),
]);

function sendJson(response, status, value) {
  response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(value));
}

/** `pageEndpoints` are the addresses of the cluster as browsers reach it. */
export function createRequestHandler({ endpoints, pageEndpoints = endpoints, generateResponse }) {
  // The writer timeout pauses during an outage of the cluster, so a response can continue after any outage.
  const client = new Client({ endpoints, retryTimeoutMs: Number.POSITIVE_INFINITY });
  const conversations = new Conversations(client, generateResponse);

  async function handlePut(request, response, conversationId, turnId) {
    if (!(Number(request.headers["content-length"]) <= MAX_PROMPT_BYTES)) {
      return sendJson(response, 413, { error: `a message can have at most ${MAX_PROMPT_BYTES} bytes` });
    }
    const prompt = Buffer.concat(await request.toArray()).toString();
    if (turnId && !prompt.trim()) return sendJson(response, 400, { error: "a message must not be blank" });
    const disconnection = new AbortController();
    response.on("close", () => disconnection.abort(new Error("the page has stopped waiting")));
    if (turnId) await conversations.startTurn(conversationId, turnId, prompt, disconnection.signal);
    else await conversations.createConversation(conversationId);
    sendJson(response, 200, {});
  }

  async function routeRequest(request, response) {
    const [path] = request.url.split("?");
    const redirectTo = (location) => response.writeHead(307, { Location: location }).end();
    // The page has one origin, which `http.cors_origins` names and in which the tabs share their connections.
    const [, port] = /^localhost(:\d+)$/i.exec(request.headers.host) ?? [];
    if (port) return redirectTo(`http://127.0.0.1${port}${path}`);
    if (path === "/" || path === "/index.html") return redirectTo(`/c/${randomUUID()}`);
    if (path === "/api/endpoints") return sendJson(response, 200, { endpoints: pageEndpoints });
    const [, conversationId, turnId] = CONVERSATION_PATH.exec(path) ?? [];
    if (conversationId && request.method === "PUT")
      return handlePut(request, response, conversationId, turnId);
    if (turnId && request.method === "POST") {
      await conversations.closeInterruptedResponse(conversationId, turnId);
      return sendJson(response, 200, {});
    }
    if (turnId && request.method === "DELETE") {
      await conversations.cancelResponse(conversationId, turnId);
      return sendJson(response, 200, {});
    }
    const fileUrl = STATIC_FILES.get(PAGE_PATH.test(path) ? "/index.html" : path);
    if (!fileUrl) return sendJson(response, 404, { error: "no such path" });
    const content = await readFile(fileUrl);
    response.writeHead(200, { "Content-Type": `${CONTENT_TYPES[extname(fileUrl.pathname)]}; charset=utf-8` });
    response.end(content);
  }

  return (request, response) =>
    routeRequest(request, response).catch((error) => sendJson(response, 500, { error: error.message }));
}
