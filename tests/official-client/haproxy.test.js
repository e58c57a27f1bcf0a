// The configuration in deploy/haproxy with the real program, in front of a real cluster.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { request } from "node:http";
import { connect } from "node:http2";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect as connectTls } from "node:tls";
import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { DevCluster, PROGRAM, TEST_OPTIONS, waitUntil } from "./dev-cluster.js";
import { CONFIG_PATH, fetchStatus, startHaproxy } from "./haproxy.js";

const ROUTE_KEYS = ["n1", "n2", "n3"];

/** Writes a copy of the configuration that also listens on `TLS_ADDRESS`, with the TLS options of its comment. */
function writeTlsConfig(context) {
  const directory = mkdtempSync(join(tmpdir(), "tailwater-"));
  context.after(() => rmSync(directory, { recursive: true }));
  execFileSync(PROGRAM, ["keys", "generate", "--directory", directory], { stdio: "ignore" });
  const readKeyFile = (name) => readFileSync(join(directory, name), "utf8");
  const [certificatePath, configPath] = ["server.pem", "haproxy.cfg"].map((name) => join(directory, name));
  writeFileSync(certificatePath, readKeyFile("http.pem") + readKeyFile("http-key.pem"));
  const config = readFileSync(CONFIG_PATH, "utf8");
  const options = /For TLS, append: (.*)/.exec(config)[1].replace(/\S+\.pem/, certificatePath);
  writeFileSync(configPath, config.replace(/^ +bind .*/m, `$&\n    bind "$TLS_ADDRESS" ${options}`));
  return { configPath, ca: readKeyFile("ca.pem") };
}

async function startProxiedCluster(context, configPath) {
  const cluster = await DevCluster.start(context);
  return { cluster, ...(await startHaproxy(context, cluster, configPath)) };
}

async function fetchServerName(url) {
  const response = await fetch(url, { method: "HEAD" });
  assert.equal(response.status, 200);
  return response.headers.get("x-served-by");
}

/** Sends a request on a connection of its own, and returns the response without reading its body. */
async function openResponse(url, method) {
  const [response] = await once(request(url, { method, agent: false }).end(), "response");
  return response;
}

/** Appends until `isDone` returns true, and then checks that a live reader has received every byte once. */
async function runConversation(url, onAppend, isDone) {
  const errors = [];
  const handle = await DurableStream.create({ url, contentType: "text/plain" });
  const producer = new IdempotentProducer(handle, "model", { onError: (error) => errors.push(error) });
  let [sentText, receivedText] = ["", ""];
  const tail = await stream({ url, live: "sse", offset: "-1" });
  tail.subscribeText(({ text }) => {
    receivedText += text;
  });
  try {
    while (!isDone()) {
      const token = `${sentText.length},`;
      sentText += token;
      producer.append(token);
      await producer.flush();
      assert.deepEqual(errors, []);
      onAppend();
      await sleep(20);
    }
    await waitUntil("the reader has all text", () => receivedText.length >= sentText.length);
    assert.equal(receivedText, sentText);
  } finally {
    tail.cancel();
  }
}

test("route by key, and ignore an unknown key", TEST_OPTIONS, async (context) => {
  const { proxyUrl } = await startProxiedCluster(context);
  const url = `${proxyUrl}/v1/stream/chat/42`;
  const response = await fetch(url, { method: "PUT" });
  assert.ok(ROUTE_KEYS.includes(response.headers.get("stream-route")));
  for (const key of ROUTE_KEYS) {
    await waitUntil(`consecutive requests go to ${key}`, async () => {
      const names = await Promise.all(
        Array.from({ length: 9 }, () => fetchServerName(`${url}?route=${key}`)),
      );
      return names.every((name) => name === key);
    });
  }
  assert.ok(ROUTE_KEYS.includes(await fetchServerName(`${url}?route=n9`)));
});

test("answer other clients while a reader does not read its socket", TEST_OPTIONS, async (context) => {
  const { proxyUrl } = await startProxiedCluster(context);
  const url = `${proxyUrl}/v1/stream/chat/42?route=n1`;
  const handle = await DurableStream.create({ url, contentType: "application/octet-stream" });
  // The total exceeds the socket buffers between HAProxy and the reader.
  const chunks = Array(3).fill(new Uint8Array(4 * 1024 * 1024));
  for (const chunk of chunks) await handle.append(chunk);
  const stalledResponse = await openResponse(`${url}&offset=-1`, "GET");
  // On a shared connection to the node, a request is blocked until `timeout client` removes the reader.
  // HAProxy shares connections within a thread, and only concurrent requests reach every thread.
  for (let roundIndex = 0; roundIndex < 10; roundIndex++) {
    const responses = await Promise.all(Array.from({ length: 100 }, () => openResponse(url, "HEAD")));
    for (const response of responses) assert.equal(response.resume().statusCode, 200);
    await sleep(200);
  }
  assert.ok(Buffer.concat(await stalledResponse.toArray()).equals(Buffer.concat(chunks)));
});

test("let an EventSource reconnect while no node is reachable", TEST_OPTIONS, async (context) => {
  const { cluster, proxyUrl } = await startProxiedCluster(context);
  for (const [nodeIndex, node] of cluster.nodes.entries()) {
    cluster.killNode(nodeIndex);
    await waitUntil(`${node.url} is down`, async () => (await fetchStatus(`${node.url}/healthz`)) === 0);
  }
  const url = `${proxyUrl}/v1/stream/chat/42?offset=-1&live=sse`;
  const { status, headers } = await fetch(url, {
    headers: { Accept: "text/event-stream", "Cache-Control": "no-cache" },
  });
  assert.deepEqual(
    [status, headers.get("Content-Type"), headers.get("Access-Control-Allow-Origin")],
    [200, "text/event-stream", "*"],
  );
  assert.ok((await fetchStatus(url)) >= 502);
});

// The official client takes the incomplete event of a cleanly ended response for data, and then reads it again.
test("abort a browser's event stream over TLS when its node dies", TEST_OPTIONS, async (context) => {
  const { configPath, ca } = writeTlsConfig(context);
  const { cluster, proxyUrl, tlsPort } = await startProxiedCluster(context, configPath);
  const openSocket = async (ALPNProtocols) => {
    const socket = connectTls({ host: "127.0.0.1", port: tlsPort, ca, ALPNProtocols });
    context.after(() => socket.destroy());
    await once(socket, "secureConnect");
    return socket;
  };
  // A client that has only HTTP/2 must fail, with and without TLS, instead of reading a truncated body.
  const http2Socket = await openSocket(["h2"]);
  for (const options of [{ createConnection: () => http2Socket }, {}]) {
    const session = connect(proxyUrl, options).on("error", () => {});
    context.after(() => session.destroy());
    const probe = session.request({ ":path": "/readyz" }).on("error", () => {});
    await new Promise((resolve, reject) =>
      probe.on("close", resolve).on("response", () => reject(new Error("HAProxy has answered over HTTP/2"))),
    );
  }

  const path = "/v1/stream/chat/42?route=n1&offset=-1&live=sse";
  await DurableStream.create({ url: `${proxyUrl}/v1/stream/chat/42`, contentType: "text/plain" });
  await waitUntil("node 1 is ready", async () => {
    const names = await Promise.all(
      [1, 2, 3].map(() => fetchServerName(`${proxyUrl}/v1/stream/chat/42?route=n1`)),
    );
    return names.every((name) => name === "n1");
  });
  const socket = await openSocket(["h2", "http/1.1"]);
  const options = { createConnection: () => socket };
  const [response] = await once(request(`${proxyUrl}${path}`, options).end(), "response");
  await once(response, "readable");
  cluster.killNode(0);
  await assert.rejects(response.toArray());
});

/** Opens an SSE response for a new stream through the proxy, served by node 1. */
async function openTail(context, proxyUrl) {
  const url = `${proxyUrl}/v1/stream/chat/42?route=n1`;
  await DurableStream.create({ url, contentType: "text/plain" });
  let response;
  await waitUntil("node 1 serves the tail", async () => {
    response?.destroy();
    response = await openResponse(`${url}&offset=-1&live=sse`, "GET");
    return response.statusCode === 200 && response.headers["x-served-by"] === "n1";
  });
  context.after(() => response.destroy());
  return response;
}

// A partial packet is held for 200 ms. The control is the same event on a direct connection, so a slow machine
// only needs more attempts.
test("forward each SSE event without waiting for a full packet", TEST_OPTIONS, async (context) => {
  const { cluster, proxyUrl } = await startProxiedCluster(context);
  const url = cluster.getStreamUrl(0, "chat/42");
  const responses = [
    await openTail(context, proxyUrl),
    await openResponse(`${url}?offset=-1&live=sse`, "GET"),
  ];
  context.after(() => responses[1].destroy());
  const chunkIterators = responses.map((response) => response[Symbol.asyncIterator]());
  const getArrivalTime = async (chunks) => {
    while (!(await chunks.next()).value.includes("~"));
    return performance.now();
  };
  let undelayedCount = 0;
  await waitUntil("10 consecutive events arrive with the direct ones", async () => {
    const arrivalTimes = Promise.all(chunkIterators.map(getArrivalTime));
    await new DurableStream({ url, contentType: "text/plain" }).append("~");
    const [proxiedTime, directTime] = await arrivalTimes;
    undelayedCount = proxiedTime - directTime < 100 ? undelayedCount + 1 : 0;
    return undelayedCount === 10;
  });
});

test(
  "probe the node of a tail, and abort the tail when the node is silent",
  TEST_OPTIONS,
  async (context) => {
    // Only the timeout for SSE can then end the response.
    const directory = mkdtempSync(join(tmpdir(), "tailwater-"));
    context.after(() => rmSync(directory, { recursive: true }));
    const configPath = join(directory, "haproxy.cfg");
    writeFileSync(
      configPath,
      readFileSync(CONFIG_PATH, "utf8").replace(/^( +timeout (client|server)) .*/gm, "$1 1h"),
    );
    const { cluster, proxyUrl } = await startProxiedCluster(context, configPath);
    const response = await openTail(context, proxyUrl);
    const { pid, url } = cluster.nodes[0];
    // In /proc/net/tcp, state 01 is an established connection, and timer 02 is the keepalive timer.
    const port = Number(new URL(url).port).toString(16).toUpperCase().padStart(4, "0");
    const pattern = new RegExp(`:${port} 01 \\S+ 02:`);
    await waitUntil("a connection to node 1 has a keepalive timer", () =>
      pattern.test(readFileSync("/proc/net/tcp", "utf8")),
    );
    process.kill(pid, "SIGSTOP");
    try {
      response.on("error", () => {}).resume();
      await waitUntil("the response ends", () => response.destroyed);
      assert.equal(response.complete, false);
    } finally {
      process.kill(pid, "SIGCONT");
    }
  },
);

test("keep official producers and readers working through a SIGTERM", TEST_OPTIONS, async (context) => {
  const { cluster, proxyUrl } = await startProxiedCluster(context);
  const node = cluster.nodes[1];
  const appendCounts = Array(10).fill(0);
  let isDone = false;
  context.after(() => {
    isDone = true;
  });
  const conversations = appendCounts.map((_, index) => {
    const url = `${proxyUrl}/v1/stream/chat/${index}${index % 2 === 0 ? "?route=n2" : ""}`;
    return runConversation(
      url,
      () => appendCounts[index]++,
      () => isDone,
    );
  });
  const waitForAppends = () => {
    appendCounts.fill(0);
    return waitUntil("every producer has appended", () => appendCounts.every((count) => count >= 50));
  };
  const terminateNode = async () => {
    await waitForAppends();
    process.kill(node.pid, "SIGTERM");
    await waitUntil("the node has stopped", async () => (await fetchStatus(`${node.url}/healthz`)) === 0);
    await waitForAppends();
    isDone = true;
  };
  await Promise.all([terminateNode(), ...conversations]);
  assert.notEqual(await fetchServerName(`${proxyUrl}/v1/stream/chat/0?route=n2`), "n2");
});
