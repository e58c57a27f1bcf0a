// The application server. It starts responses, but the page reads them from the cluster directly.

import { randomUUID } from "node:crypto";
import { readdirSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import { Client, StreamClosedError } from "@tailwater/client";

const MAX_PROMPT_BYTES = 64 * 1024;
const CONTENT_TYPES = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };

/** Returns pairs of a request path and a file URL. */
function listFiles(pathPrefix, directoryUrl) {
  return readdirSync(directoryUrl)
    .filter((name) => extname(name) in CONTENT_TYPES)
    .map((name) => [pathPrefix + name.replace(/^index\.html$/, ""), new URL(name, directoryUrl)]);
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
  const client = new Client({ endpoints });

  async function startResponse(prompt) {
    const stream = client.getStream(`chat/${randomUUID()}`);
    // If this process dies, the writer timeout closes the stream, so that pages stop waiting.
    await stream.create({ writerTimeoutSeconds: 60, ttlSeconds: 24 * 3600 });
    const producer = stream.createProducer();
    // The generation outlives the request. After a page has closed the stream, the next append aborts it.
    producer.pipeFrom(generateResponse({ prompt, signal: producer.signal })).catch((error) => {
      if (!(error instanceof StreamClosedError)) console.error(`${stream.name}: ${error}`);
    });
    return stream.name;
  }

  async function routeRequest(request, response) {
    const [path] = request.url.split("?");
    if (path === "/api/endpoints") return sendJson(response, 200, pageEndpoints);
    if (path === "/api/responses" && request.method === "POST") {
      if (!(Number(request.headers["content-length"]) <= MAX_PROMPT_BYTES)) {
        return sendJson(response, 413, { error: `Content-Length must be at most ${MAX_PROMPT_BYTES}` });
      }
      const prompt = Buffer.concat(await request.toArray()).toString();
      return sendJson(response, 201, { stream: await startResponse(prompt) });
    }
    const fileUrl = STATIC_FILES.get(path);
    if (!fileUrl) return sendJson(response, 404, { error: "no such path" });
    const content = await readFile(fileUrl);
    response.writeHead(200, { "Content-Type": `${CONTENT_TYPES[extname(fileUrl.pathname)]}; charset=utf-8` });
    response.end(content);
  }

  return (request, response) =>
    routeRequest(request, response).catch((error) => sendJson(response, 500, { error: error.message }));
}
