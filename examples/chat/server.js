// The application server. It starts responses, but the page reads them from the cluster directly.
// Each page gets a token that can only read the streams of its user, and close that user's responses.

import { createHash, randomUUID } from "node:crypto";
import { readdirSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import { Client } from "@tailwater/client";
import { Conversations } from "./conversations.js";
import { getConversationName, getResponsePrefix, getUserPrefix } from "./public/names.js";
import { createTokenSigner } from "./tokens.js";

const MAX_PROMPT_BYTES = 64 * 1024;
const PAGE_PATH = /^\/c\/[\w-]{1,64}\/?$/;
const TURN_PATH = /^\/api\/conversations\/([\w-]{1,64})\/turns\/([\w-]{1,64})$/;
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
  response
    .writeHead(status, { "Content-Type": "application/json", "Cache-Control": "no-store" })
    .end(JSON.stringify(value));
}

/** Replace this with your login. It gives each browser an anonymous user, whose ID does not reveal the cookie. */
function identifyBrowser(request, response) {
  let [, secret] = /(?:^|;\s*)chat_session=([\w-]{36})/.exec(request.headers.cookie) ?? [];
  if (!secret) {
    secret = randomUUID();
    response.setHeader(
      "Set-Cookie",
      `chat_session=${secret}; Path=/; Max-Age=31536000; HttpOnly; SameSite=Lax`,
    );
  }
  return createHash("sha256").update(secret).digest("hex").slice(0, 32);
}

/** `pageEndpoints` are the addresses of the cluster as browsers reach it. `keysPath` is its `auth.keys_file`. */
export function createRequestHandler({
  endpoints,
  pageEndpoints = endpoints,
  generateResponse,
  keysPath,
  tokenLifetimeSeconds = 900,
  identifyUser = identifyBrowser,
}) {
  const signToken = createTokenSigner(keysPath, tokenLifetimeSeconds);
  const token = () =>
    signToken("chat-server", { prefix: "user/", operations: ["read", "write", "close", "delete"] });
  // The writer timeout pauses during an outage of the cluster, so a response can continue after any outage.
  const client = new Client({ endpoints, token, retryTimeoutMs: Number.POSITIVE_INFINITY });
  const conversations = new Conversations(client, generateResponse);

  async function handlePut(request, response, conversationName, turnId) {
    if (!(Number(request.headers["content-length"]) <= MAX_PROMPT_BYTES)) {
      return sendJson(response, 413, { error: `a message can have at most ${MAX_PROMPT_BYTES} bytes` });
    }
    const prompt = Buffer.concat(await request.toArray()).toString();
    if (!prompt.trim()) return sendJson(response, 400, { error: "a message must not be blank" });
    const disconnection = new AbortController();
    response.on("close", () => disconnection.abort(new Error("the page has stopped waiting")));
    await conversations.startTurn(conversationName, turnId, prompt, disconnection.signal);
    sendJson(response, 200, { conversationName });
  }

  async function routeRequest(request, response) {
    const [path] = request.url.split("?");
    const redirectTo = (location) => response.writeHead(307, { Location: location }).end();
    // The page has one origin, which `http.cors_origins` names.
    const [, port] = /^localhost(:\d+)$/i.exec(request.headers.host) ?? [];
    if (port) return redirectTo(`http://127.0.0.1${port}${path}`);
    const userId = identifyUser(request, response);
    // The start of a conversation's ID tells a page that the address is another user's.
    const ownerTag = createHash("sha256").update(userId).digest("hex").slice(0, 8);
    if (path === "/" || path === "/index.html") return redirectTo(`/c/${ownerTag}_${randomUUID()}`);
    if (path === "/api/session")
      return sendJson(response, 200, { userId, ownerTag, endpoints: pageEndpoints });
    if (path === "/api/token") {
      const token = await signToken(
        userId,
        { prefix: getUserPrefix(userId), operations: ["read"] },
        { prefix: getResponsePrefix(userId), operations: ["close"] },
      );
      return sendJson(response, 200, { token, lifetimeSeconds: tokenLifetimeSeconds });
    }
    const [, conversationId, turnId] = TURN_PATH.exec(path) ?? [];
    const conversationName = getConversationName(userId, conversationId);
    if (turnId && request.method === "PUT") return handlePut(request, response, conversationName, turnId);
    if (turnId && request.method === "POST") {
      await conversations.closeInterruptedResponse(conversationName, turnId);
      return sendJson(response, 200, {});
    }
    if (turnId && request.method === "DELETE") {
      await conversations.cancelResponse(conversationName, turnId);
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
