import { execFileSync } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Client } from "@tailwater/client";
import { DevCluster, PROGRAM } from "../../../tests/official-client/dev-cluster.js";

export { PROGRAM, TEST_OPTIONS, waitUntil } from "../../../tests/official-client/dev-cluster.js";

/** A node's answer to the request for a stream's incarnation. */
export const LOOKUP_HEADERS = {
  "Stream-Incarnation": "1",
  "Stream-Barrier-Index": "0",
  "Stream-Creation-Token": "1",
};

export async function startCluster(context, settings = []) {
  const cluster = await DevCluster.start(context, {
    groupCount: 16,
    settings: ["node.threads=2", ...settings],
  });
  return { cluster, endpoints: cluster.nodes.map(({ url }) => url) };
}

/** Returns a temporary directory with token keys, and certificates for 127.0.0.1. */
export async function generateKeys(context) {
  const directory = await mkdtemp(join(tmpdir(), "tailwater-keys-"));
  context.after(() => rm(directory, { recursive: true }));
  execFileSync(PROGRAM, ["keys", "generate", "--directory", directory, "--host", "127.0.0.1"], {
    stdio: "ignore",
  });
  return directory;
}

/** Returns a client, and the URLs of its requests. */
export function createRecordingClient(options) {
  const urls = [];
  const recordRequest = (url, request) => urls.push(url) && (options.fetch ?? fetch)(url, request);
  return { client: new Client({ ...options, fetch: recordRequest }), urls };
}

/** Returns a seeded generator of integers below its argument. */
export function createRandom(seed) {
  let state = seed;
  return (limit) => {
    state = (state * 48271) % 2147483647;
    // Without `| 0`, V8 stores the result as a heap-allocated float.
    return (state % limit) | 0;
  };
}

export async function collectChunks(reader) {
  const chunks = [];
  for await (const chunk of reader) chunks.push(chunk);
  return chunks;
}

export async function collectText(reader) {
  return (await collectChunks(reader)).map(({ data }) => data).join("");
}

/** Reads until the next chunk that has data. */
export async function readNextData(reader) {
  for (;;) {
    const { value } = await reader.next();
    if (value.data.length > 0) return value.data;
  }
}

/** Returns a promise with its `resolve` function as a property. */
export function createGate() {
  let resolve;
  const gate = new Promise((resolveGate) => {
    resolve = resolveGate;
  });
  return Object.assign(gate, { resolve });
}
