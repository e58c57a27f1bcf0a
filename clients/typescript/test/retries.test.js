// Which requests wait for each other, and which failures end an operation. A mock `fetch` stands for the nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@tailwater/client";
import { TailwaterChatTransport } from "@tailwater/client/ai-sdk";
import { AbstractChat } from "ai";
import { runInVirtualTime } from "./ai-sdk/simulation.js";
import { createMemoryChat } from "./memory-chat.js";
import { collectText, createGate, LOOKUP_HEADERS, TEST_OPTIONS, waitUntil } from "./support.js";

const endpoints = ["http://node.invalid"];
const formatOffset = (position) => `${"1".padStart(16, "0")}_${`${position}`.padStart(16, "0")}`;
const OFFSET_HEADERS = Object.fromEntries(
  ["Next", "First", "Start"].map((kind) => [`Stream-${kind}-Offset`, formatOffset(0)]),
);
const buildSuccess = () =>
  new Response(null, { status: 204, headers: { ...LOOKUP_HEADERS, ...OFFSET_HEADERS } });
const buildRefusal = (status, code) => new Response(null, { status, headers: { "Stream-Error-Code": code } });
const buildEvents = (body) => new Response(body, { headers: { "Content-Type": "text/event-stream" } });
const buildLastEvents = (data) =>
  buildEvents(
    `event:data\ndata:${data}\n\nevent:control\ndata:{"streamNextOffset":"${formatOffset(9)}","streamClosed":true}\n\n`,
  );
/** Longer than a `retryTimeoutMs` of 1. */
const buildOutage = () => Array.from({ length: 3 }, () => buildRefusal(503, "no_leader"));

const SLOW_OPERATIONS = {
  pages: [(stream) => stream.readBytePage(), "GET"],
  purges: [(stream) => stream.purge(), "DELETE"],
  patches: [(stream) => stream.updateMetadata({}), "PATCH"],
};

for (const [kind, [startOperation, slowMethod]] of Object.entries(SLOW_OPERATIONS)) {
  test(`a producer and a closure do not wait behind slow ${kind}`, TEST_OPTIONS, async () => {
    const gate = createGate();
    let [slowCount, retryCount] = [0, 0];
    const fetch = async (_, { method }) => {
      if (method === slowMethod && ++slowCount) await gate;
      return buildSuccess();
    };
    const client = new Client({ endpoints, fetch, onRetry: () => retryCount++ });
    const operations = Array.from({ length: 200 }, (_, index) =>
      startOperation(client.getStream(`${index}`)),
    );
    await waitUntil("the slow requests have all permits", () => slowCount >= 64);
    const stream = client.getStream("answer");
    if (kind !== "patches") await stream.create();
    await client.getStream("answer").createProducer().append("a");
    await stream.close("cancelled");
    assert.deepEqual([slowCount, retryCount], [64, 0]);
    gate.resolve();
    await Promise.all(operations);
  });
}

test("an idle producer waits for the creation of its stream", TEST_OPTIONS, async () => {
  let lookupCount = 0;
  const fetch = async (url) =>
    url.includes("incarnation=") && ++lookupCount <= 3
      ? new Response(null, { headers: { "Stream-Creation-Token": "1" } })
      : buildSuccess();
  const producer = new Client({ endpoints, fetch }).getStream("later").createProducer();
  await producer.keepAlive(waitUntil("the producer has found the stream", () => lookupCount > 3));
  assert.equal(await producer.append("a"), formatOffset(0));
});

test("a reader that waits for a creation outlasts outages", TEST_OPTIONS, async () => {
  const responses = [buildRefusal(404, "stream_not_found"), ...buildOutage(), buildSuccess()];
  responses.push(...buildOutage(), buildLastEvents(btoa("text")));
  const client = new Client({ endpoints, retryTimeoutMs: 1, fetch: async () => responses.shift() });
  assert.equal(await collectText(client.getStream("a").readText({ waitForCreation: true })), "text");
});

test("a chat outlasts an outage before each of its reads", TEST_OPTIONS, async () => {
  const textStart = '{"type":"text-start","id":"a"}';
  const textDelta = '{"type":"text-delta","id":"a","delta":"Hello"}';
  const pageHeaders = {
    "Stream-Next-Offset": formatOffset(textStart.length + 2),
    "Stream-Up-To-Date": "true",
  };
  const storedPage = new Response(`[${textStart}]`, { headers: { ...OFFSET_HEADERS, ...pageHeaders } });
  for (const [startRead, responses] of [
    [
      (chat) => chat.sendMessage({ text: "Hi" }),
      [...buildOutage(), buildLastEvents(`[${textStart},${textDelta}]`)],
    ],
    [
      (chat) => chat.resumeStream(),
      [...buildOutage(), storedPage, ...buildOutage(), buildLastEvents(`[${textDelta}]`)],
    ],
  ]) {
    const client = new Client({ endpoints, retryTimeoutMs: 1, fetch: async () => responses.shift() });
    const transport = new TailwaterChatTransport({
      client,
      fetch: async () => Response.json({ stream: "a" }),
    });
    const chat = createMemoryChat(AbstractChat, { transport });
    await startRead(chat);
    assert.deepEqual([chat.error, chat.getResponseText()], [undefined, "Hello"]);
  }
});

test("a shared reader refreshes each token that expires before an event", TEST_OPTIONS, async () => {
  const buildExpiry = () => [buildEvents(":\n\n"), buildRefusal(401, "token_expired")];
  const lastEvent = { index: 0, data: "text", next_offset: formatOffset(4), close_reason: "completed" };
  const responses = [
    ...buildExpiry(),
    ...buildExpiry(),
    buildEvents(`data:${JSON.stringify(lastEvent)}\n\n`),
  ];
  const options = { endpoints, liveReadMode: "shared", token: () => "token" };
  const client = new Client({ ...options, fetch: async () => responses.shift() });
  assert.equal(await collectText(client.getStream("a").readText()), "text");
});

for (const isBusy of [true, false]) {
  test(
    `a timeout leaves an endpoint only if that is silent, isBusy = ${isBusy}`,
    TEST_OPTIONS,
    async (context) => {
      // The clock advances only on request, so that the speed of the machine does not matter.
      let time = 0;
      context.mock.method(performance, "now", () => time);
      const hosts = [];
      const fetch = async (url, { method }) => {
        if (method !== "POST" || hosts.push(new URL(url).host) !== 2) return buildSuccess();
        if (!isBusy) time += 2000;
        return createGate();
      };
      const client = new Client({
        endpoints: ["http://a.invalid", "http://b.invalid"],
        idleTimeoutMs: 20,
        fetch,
      });
      const producer = client.getStream("a").createProducer();
      for (const value of "abc") await producer.append(value);
      assert.deepEqual(
        hosts.map((host) => host === hosts[0]),
        [true, true, isBusy, isBusy],
      );
    },
  );
}

test("a failure after a long attempt is retried", TEST_OPTIONS, async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  const fetch = async () => {
    if (time > 0) return buildSuccess();
    time = 100_000;
    throw new TypeError("the connection was reset");
  };
  await assert.doesNotReject(new Client({ endpoints, fetch }).getStream("a").readBytePage());
});

test("large appends that have timed out are repeated one at a time", TEST_OPTIONS, async () => {
  const [attemptedSequences, earlyRetries] = [new Set([0]), []];
  let storedCount = 0;
  const fetch = async (_, { headers }) => {
    const sequence = Number(headers["Producer-Seq"] ?? 0);
    if (!attemptedSequences.has(sequence) && attemptedSequences.add(sequence)) return createGate();
    if (sequence > storedCount) earlyRetries.push(sequence);
    await sleep(10);
    storedCount = Math.max(storedCount, sequence + 1);
    return buildSuccess();
  };
  const producer = new Client({ endpoints, idleTimeoutMs: 200, fetch }).getStream("a").createProducer();
  await producer.append("a");
  await Promise.all(Array.from({ length: 4 }, () => producer.append(new Uint8Array(1 << 20))));
  assert.deepEqual([earlyRetries, storedCount], [[], 5]);
});

/** Returns a `fetch` whose concurrent uploads share `bytesPerMs` equally. It follows virtual time. */
function createSharedLink(bytesPerMs) {
  const [uploads, tickMs] = [new Set(), 50];
  let timer;
  const transferBytes = () => {
    const byteCount = (bytesPerMs * tickMs) / uploads.size;
    for (const upload of uploads) {
      upload.remainingBytes -= byteCount;
      if (upload.remainingBytes <= 0 && uploads.delete(upload)) upload.resolve();
    }
    timer = uploads.size > 0 ? setTimeout(transferBytes, tickMs) : undefined;
  };
  return async (url, { body, signal }) => {
    if (url.includes("/v1/routes")) return buildRefusal(404, "not_found");
    if (!body?.length) return buildSuccess();
    await new Promise((resolve) => {
      const upload = { remainingBytes: body.length, resolve };
      uploads.add(upload);
      signal.addEventListener("abort", () => uploads.delete(upload));
      if (!timer) timer = setTimeout(transferBytes, tickMs);
    });
    if (!url.endsWith("/v1/batch")) return buildSuccess();
    const items = new TextDecoder().decode(body).match(/\{"stream":/g);
    const buildLine = (_, index) =>
      `{"index":${index},"status":200,"stream-next-offset":"${formatOffset(1)}"}\n`;
    return new Response(items.map(buildLine).join(""));
  };
}

/** Appends one value with each producer. Returns the error codes, and the virtual time of the last result. */
async function appendOverSharedLink(bytesPerMs, producerCount, byteCount) {
  let outcome;
  await runInVirtualTime(async () => {
    const client = new Client({ endpoints, fetch: createSharedLink(bytesPerMs) });
    const appendValue = (_, index) =>
      client.getStream(`${index}`).createProducer().append(new Uint8Array(byteCount));
    const results = await Promise.allSettled(Array.from({ length: producerCount }, appendValue));
    outcome = {
      codes: results.flatMap(({ reason }) => (reason ? reason.code : [])),
      timeMs: performance.now(),
    };
  });
  return outcome;
}

for (const [producerCount, byteCount] of [
  [200, 25_000],
  [16, 1 << 20],
]) {
  test(`${producerCount} producers share a link of 400 kbit/s`, TEST_OPTIONS, async () => {
    assert.deepEqual((await appendOverSharedLink(50, producerCount, byteCount)).codes, []);
  });
}

for (const [producerCount, byteCount] of [
  [200, 25_000],
  [8, 1 << 20],
]) {
  test(`a small append does not wait for the retries of ${byteCount} bytes`, TEST_OPTIONS, async () => {
    let delayMs;
    await runInVirtualTime(async () => {
      const sendOverLink = createSharedLink(50);
      let isNextWordLost = true;
      const fetch = (url, request) => {
        if (!isNextWordLost || !Buffer.from(request.body ?? []).includes("word"))
          return sendOverLink(url, request);
        isNextWordLost = false;
        return createGate();
      };
      const client = new Client({ endpoints, fetch });
      const appendValue = (name, value) => client.getStream(name).createProducer().append(value);
      for (let index = 0; index < producerCount; index++) appendValue(`${index}`, new Uint8Array(byteCount));
      await new Promise((resolve) => setTimeout(resolve, 20_000));
      await appendValue("chat", "word");
      delayMs = performance.now() - 20_000;
    });
    assert.ok(delayMs < 20_000, `the small append has taken ${delayMs} ms of virtual time`);
  });
}

for (const [stalledCount, byteCount] of [
  [20, 40_000],
  [20, 1 << 20],
]) {
  test(`a retry of ${byteCount} bytes does not wait for groups without a quorum`, TEST_OPTIONS, async () => {
    let delayMs;
    await runInVirtualTime(async () => {
      const fetch = async (url) => {
        // The healthy stream's requests are lost from 40 to 46 s.
        const [startMs, endMs] = url.includes("healthy") ? [40_000, 46_000] : [1000, 150_000];
        if (!url.includes("/v1/stream/")) return buildRefusal(404, "not_found");
        return performance.now() >= startMs && performance.now() < endMs ? createGate() : buildSuccess();
      };
      const client = new Client({ endpoints, fetch, retryTimeoutMs: 200_000 });
      const appendValue = async (name, startMs) => {
        const producer = client.getStream(name).createProducer();
        await new Promise((resolve) => setTimeout(resolve, startMs));
        await producer.append(new Uint8Array(byteCount));
      };
      for (let index = 0; index < stalledCount; index++) appendValue(`${index}`, 1000).catch(() => {});
      await appendValue("healthy", 40_000);
      delayMs = performance.now() - 46_000;
    });
    assert.ok(delayMs < 20_000, `the healthy stream's append has taken ${delayMs} ms after the outage`);
  });
}

test("a retry does not wait for 2,000 stalled producers", TEST_OPTIONS, async () => {
  let delayMs;
  let lookupCount = 0;
  await runInVirtualTime(async () => {
    const isStalled = (name) =>
      performance.now() >= 1000 && performance.now() < (name.includes("healthy") ? 42_000 : 100_000);
    const fetch = async (url, { method, body }) => {
      if (url.includes("/v1/stream/")) {
        if (!isStalled(url)) return buildSuccess();
        if (method === "HEAD") lookupCount++;
        return createGate();
      }
      if (!url.endsWith("/v1/batch")) return buildRefusal(404, "not_found");
      const lines = (new TextDecoder().decode(body).match(/\{"stream":"\w+"/g) ?? []).map((name, index) =>
        isStalled(name) ? "" : `{"index":${index},"status":200,"stream-next-offset":"${formatOffset(1)}"}\n`,
      );
      const start = (controller) => {
        if (lines.some(Boolean)) controller.enqueue(new TextEncoder().encode(lines.join("")));
        if (lines.every(Boolean)) controller.close();
      };
      return new Response(new ReadableStream({ start }));
    };
    const client = new Client({ endpoints, fetch, retryTimeoutMs: 200_000 });
    const appendValue = async (name, startMs) => {
      const producer = client.getStream(name).createProducer();
      await new Promise((resolve) => setTimeout(resolve, startMs));
      await producer.append(new Uint8Array(1100));
    };
    for (let index = 0; index < 2000; index++) appendValue(`${index}`, 1000).catch(() => {});
    await appendValue("healthy", 40_000);
    delayMs = performance.now() - 42_000;
  });
  assert.ok(delayMs < 20_000, `the healthy stream's append has taken ${delayMs} ms after the outage`);
  // Lookups cannot share a request, so those of stalled groups would hold all connections.
  assert.equal(lookupCount, 0);
});

for (const [attemptMs, expectedCount] of [
  [0, 2],
  [20_000, 4],
]) {
  test(`a token that expires in an attempt of ${attemptMs} ms`, TEST_OPTIONS, async (context) => {
    let attemptCount = 0;
    context.mock.method(performance, "now", () => attemptCount * attemptMs);
    const fetch = async () => ++attemptCount && buildRefusal(401, "token_expired");
    const client = new Client({ endpoints, fetch, token: () => "token", retryTimeoutMs: 70_000 });
    await assert.rejects(client.getStream("a").getMetadata(), { code: "token_expired" });
    assert.equal(attemptCount, expectedCount);
  });
}

test("the retry timeouts of waiting appends do not add up on a dead link", TEST_OPTIONS, async () => {
  const { codes, timeMs } = await appendOverSharedLink(0, 200, 25_000);
  assert.deepEqual(codes, Array(200).fill("retry_timeout"));
  assert.ok(timeMs < 120_000, `the last append has failed after ${timeMs} ms of virtual time`);
});
