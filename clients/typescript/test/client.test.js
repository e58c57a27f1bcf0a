import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, FencedError, RetryTimeoutError, StreamClosedError } from "@tailwater/client";
import {
  collectChunks,
  collectText,
  createGate,
  LOOKUP_HEADERS,
  readNextData,
  startCluster,
  TEST_OPTIONS,
  waitUntil,
} from "./support.js";

test("client", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const client = new Client({ endpoints: endpoints.map((url) => `${url}/`) });
  const createStream = async (name, options) => {
    const stream = client.getStream(name);
    await stream.create(options);
    return stream;
  };

  await context.test("reads all byte values from any position", async () => {
    const contentType = "application/octet-stream";
    const stream = await createStream("bytes/ü ?#%", { contentType });
    const expected = Buffer.from(Array.from({ length: 7_000_000 }, (_, index) => index % 257));
    const producer = stream.createProducer({ contentType });
    const buffer = Buffer.alloc(100_000);
    for (let start = 0; start < expected.length; start += buffer.length) {
      expected.copy(buffer, 0, start);
      await producer.submit(buffer);
    }
    assert.match(await producer.flush(), /_0*7000000$/);
    for (const offset of [0, 1234, expected.length]) {
      const chunks = await collectChunks(stream.readBytes({ offset, live: false }));
      assert.ok(Buffer.concat(chunks.map(({ data }) => data)).equals(expected.subarray(offset)));
    }
  });

  await context.test("saves text offsets between characters", async () => {
    const stream = await createStream("text");
    const producer = stream.createProducer();
    const expected = "\ufeff a\r\né€😀\n\ndata: x";
    let text = "";
    let offset;
    for (const byte of Buffer.from(expected)) {
      await producer.append(Uint8Array.of(byte));
      for await (const chunk of stream.readText({ offset, live: false })) {
        text += chunk.data;
        offset = chunk.offset;
      }
    }
    assert.equal(text, expected);
    await producer.append(Uint8Array.of(0xe2));
    await producer.close();
    assert.equal(await collectText(stream.readText({ offset })), "\ufffd");
  });

  await context.test("starts at the tail", async () => {
    const stream = await createStream("now");
    const producer = stream.createProducer();
    const offset = await producer.append("old");
    const reader = stream.readText({ offset: "now" });
    assert.equal((await reader.next()).value.offset, offset);
    await producer.pipeFrom(["new"]);
    assert.equal(await collectText(reader), "new");
  });

  await context.test("keeps JSON messages whole, and closes as failed if the source throws", async () => {
    const stream = await createStream("json", { contentType: "application/json" });
    const expected = [{ text: "a\r\n😀" }, [1, [2]], [], null, ""];
    function* generateMessages() {
      yield* expected;
      throw new Error("source error");
    }
    await assert.rejects(stream.createMessageProducer().pipeFrom(generateMessages()), /source error/);
    const chunks = await collectChunks(stream.readMessages());
    assert.deepEqual(
      chunks.flatMap(({ data }) => data),
      expected,
    );
    assert.equal(chunks.at(-1).closeReason, "failed");
  });

  await context.test("reports closure by a reader", async () => {
    const stream = await createStream("closure");
    const producer = stream.createProducer();
    const offset = await producer.append("a");
    const closure = { offset, closeReason: "cancelled" };
    assert.deepEqual(await stream.close("cancelled"), closure);
    await producer.submit("b");
    await assert.rejects(producer.flush(), StreamClosedError);
    await assert.rejects(producer.close(), { closure });
    assert.equal(producer.acknowledgedOffset, offset);
    assert.ok(producer.signal.aborted);
    assert.deepEqual(await stream.close("completed"), closure);
  });

  await context.test("reports fencing and a reused epoch", async () => {
    const stream = await createStream("fencing");
    const createProducer = (epoch) => stream.createProducer({ identity: { id: "writer", epoch } });
    const oldProducer = createProducer(1);
    await oldProducer.append("a");
    await assert.rejects(createProducer(1).append("x"), { code: "epoch_in_use" });
    await assert.rejects(createProducer(1).close(), { code: "epoch_in_use" });
    await createProducer(2).append("b");
    await assert.rejects(oldProducer.append("y"), FencedError);
    await assert.rejects(oldProducer.close(), { currentEpoch: 2 });
    assert.equal(await collectText(stream.readText({ live: false })), "ab");
  });

  await context.test("does not continue in a recreated stream", async () => {
    const stream = await createStream("recreated");
    const producer = stream.createProducer();
    const offset = await producer.append("a");
    const reader = stream.readText();
    await readNextData(reader);
    await stream.delete();
    await stream.delete();
    await assert.rejects(collectText(reader), { code: "stream_not_found" });
    await stream.create();
    await assert.rejects(producer.append("b"), { code: "stream_recreated" });
    await assert.rejects(collectText(stream.readText({ offset })), { code: "stream_recreated" });
  });

  await context.test("resends appends that overtook a delayed one", async () => {
    let releaseAppend;
    const gapResponse = new Promise((resolve) => {
      releaseAppend = resolve;
    });
    const delayAppend = async (url, request) => {
      if (request.headers["Producer-Seq"] === "1") await gapResponse;
      const response = await fetch(url, request);
      if (response.status === 409) releaseAppend();
      return response;
    };
    const stream = new Client({ endpoints, fetch: delayAppend }).getStream("gap");
    await stream.create();
    const producer = stream.createProducer();
    await producer.append("0");
    await producer.pipeFrom("123456789");
    assert.equal(await collectText(stream.readText()), "0123456789");
  });

  await context.test("retries 503, 504 and a foreign 200 with the same tuple", async () => {
    const stream = await createStream("retries");
    const statuses = [503, 504, 200];
    const tuples = [];
    const replaceResponse = async (url, request) => {
      if (request.method === "HEAD") return fetch(url, request);
      tuples.push(JSON.stringify(request.headers));
      const status = statuses.shift();
      const response = status === 503 ? undefined : await fetch(url, request);
      return status ? new Response("", { status }) : response;
    };
    const producer = new Client({ endpoints, fetch: replaceResponse }).getStream("retries").createProducer();
    await producer.append("once");
    assert.deepEqual(tuples, Array(4).fill(tuples[0]));
    assert.equal(await collectText(stream.readText({ live: false })), "once");
  });

  await context.test("sends no retry before Retry-After", async () => {
    let requestCount = 0;
    const refuseRequest = async () => {
      requestCount++;
      return new Response("", { status: 503, headers: { "Retry-After": "3600" } });
    };
    const stream = new Client({ endpoints, fetch: refuseRequest }).getStream("refused");
    await assert.rejects(stream.createProducer().append("a"), RetryTimeoutError);
    assert.equal(requestCount, endpoints.length);
  });

  await context.test("prefers Retry-After-Ms to Retry-After", async () => {
    const refusals = [
      new Response("", { status: 503, headers: { "Retry-After": "3600", "Retry-After-Ms": "5" } }),
    ];
    const refuseOnce = async (url, request) => refusals.pop() ?? fetch(url, request);
    await new Client({ endpoints: [endpoints[0]], fetch: refuseOnce }).getStream("milliseconds").create();
    assert.equal(refusals.length, 0);
  });

  await context.test("retries a proxy's errors, but not storage_corrupt", async () => {
    for (const status of [500, 520, 521, 522, 524]) {
      let requestCount = 0;
      const failAlternately = async (url, request) =>
        requestCount++ % 2 === 0 ? new Response("<html>", { status }) : fetch(url, request);
      const stream = new Client({ endpoints, fetch: failAlternately }).getStream(`proxy/${status}`);
      await stream.create();
      await stream.createProducer().pipeFrom(["a", "b"]);
      assert.equal(await collectText(stream.readText()), "ab");
    }
    const headers = { "Content-Type": "application/problem+json" };
    const reportCorruption = async () => new Response('{"code":"storage_corrupt"}', { status: 500, headers });
    const reader = new Client({ endpoints, fetch: reportCorruption }).getStream("corrupt").readText();
    await assert.rejects(collectText(reader), { code: "storage_corrupt" });
  });

  await context.test("joins a surrogate pair that two values split", async () => {
    const stream = await createStream("surrogates");
    await stream.createProducer().pipeFrom(["Hi \ud83d", "", "\ude00\ud83d", "\ude01 \ud83d"]);
    const chunks = await collectChunks(stream.readText());
    assert.equal(chunks.map(({ data }) => data).join(""), "Hi 😀😁 \ufffd");
    assert.equal(chunks.at(-1).closeReason, "completed");
  });

  await context.test("aborts the signal of an idle producer after a closure", async () => {
    const stream = await createStream("idle");
    const { signal } = stream.createProducer();
    await stream.close("cancelled");
    await waitUntil("the signal is aborted", () => signal.aborted);
    assert.equal(signal.reason.closure.closeReason, "cancelled");
  });

  await context.test("only pipeFrom and keepAlive renew the writer timeout", async () => {
    const streams = await Promise.all(
      [0, 1, 2].map((index) => createStream(`renewal/${index}`, { writerTimeoutSeconds: 10 })),
    );
    const idleStream = await createStream("renewal/idle", { writerTimeoutSeconds: 17 });
    const { signal } = idleStream.createProducer();
    const toolCall = waitUntil("the idle stream is closed", () => signal.aborted).then(() => "result");
    const producers = streams.map((stream) => stream.createProducer());
    await Promise.all([
      producers[0].keepAlive(toolCall).then((result) => producers[0].pipeFrom([result])),
      ...producers.slice(1).map((producer) => producer.pipeFrom([toolCall])),
    ]);
    assert.equal(signal.reason.closure.closeReason, "failed");
    for (const stream of streams) assert.equal(await collectText(stream.readText()), "result");
  });

  await context.test("renews a writer timeout of 1 s before it expires", async ({ mock }) => {
    const renewal = createGate();
    const acknowledgeRequest = async (_, { headers }) => {
      if (headers["Stream-Keep-Alive"]) renewal.resolve();
      return new Response(null, { headers: { ...LOOKUP_HEADERS, "Stream-Next-Offset": "1_0" } });
    };
    const stream = new Client({ endpoints, fetch: acknowledgeRequest }).getStream("renewal/short");
    await stream.create({ writerTimeoutSeconds: 1 });
    const timerMock = mock.method(globalThis, "setTimeout").mock;
    const completion = stream.createProducer().keepAlive(renewal);
    const delayMs = timerMock.calls[0].arguments[1];
    assert.ok(delayMs <= 500, `the first renewal is due after ${delayMs} ms`);
    await completion;
  });

  await context.test("renews the writer timeout after a refused renewal", async () => {
    let renewalCount = 0;
    const refuseFirstRenewal = async (url, request) =>
      request.headers["Stream-Keep-Alive"] && ++renewalCount === 1
        ? new Response(null, { status: 400 })
        : fetch(url, request);
    const stream = new Client({ endpoints, fetch: refuseFirstRenewal }).getStream("renewal/refused");
    await stream.create();
    await stream.createProducer().keepAlive(waitUntil("a renewal follows", () => renewalCount > 1));
  });

  for (const status of [404, 409, 410]) {
    await context.test(`a proxy's ${status} for a renewal does not fail the producer`, async () => {
      let renewalCount = 0;
      const refuseFirstRenewal = async (url, request) =>
        request.headers["Stream-Keep-Alive"] && ++renewalCount === 1
          ? new Response(null, { status })
          : fetch(url, request);
      const stream = new Client({ endpoints, fetch: refuseFirstRenewal }).getStream(`renewal/${status}`);
      await stream.create();
      const producer = stream.createProducer();
      await producer.keepAlive(waitUntil("a renewal is refused", () => renewalCount > 0));
      await producer.append("text");
    });
  }

  await context.test("waits for a token if idleTimeoutMs is infinite", async () => {
    const token = () => new Promise((resolve) => setTimeout(resolve, 50, "token"));
    const options = { endpoints, token, idleTimeoutMs: Number.POSITIVE_INFINITY, retryTimeoutMs: 0 };
    assert.deepEqual(await collectChunks(new Client(options).listStreams({ prefix: "absent/" })), []);
  });

  await context.test("repeats no fence before its Retry-After", async ({ mock }) => {
    const refuseWrites = async (url, request) =>
      request.method === "POST"
        ? new Response(null, { status: 503, headers: { "Retry-After": "3600" } })
        : fetch(url, request);
    const stream = new Client({ endpoints: [endpoints[0]], fetch: refuseWrites }).getStream("late fence");
    await stream.create();
    const timerMock = mock.method(globalThis, "setTimeout").mock;
    await assert.rejects(stream.createProducer().append("text"), RetryTimeoutError);
    const findTimer = () => timerMock.calls.find((call) => /sendBackgroundBarriers/.test(call.arguments[0]));
    await waitUntil("the fence is scheduled", findTimer);
    assert.equal(findTimer().arguments[1], 3_600_000);
  });

  await context.test("renews the writer timeout during a slow append", async () => {
    const renewalGate = createGate();
    const delayAppend = async (url, request) => {
      if (request.headers["Stream-Keep-Alive"]) renewalGate.resolve();
      else if (request.headers["Producer-Id"]) await renewalGate;
      return fetch(url, request);
    };
    const stream = new Client({ endpoints, fetch: delayAppend }).getStream("slow append");
    await stream.create({ writerTimeoutSeconds: 8 });
    assert.equal((await stream.createProducer().pipeFrom(["slow"])).closeReason, "completed");
  });

  await context.test("forks, trims, and returns equal metadata from HEAD and from a listing", async () => {
    const source = await createStream("tree/ü %", { ttlSeconds: 600, writerTimeoutSeconds: 500 });
    await source.createProducer().pipeFrom(["Hello world"]);
    const fork = await source.fork("tree/fork", { offset: 3, subOffset: 2, ttlSeconds: 900 });
    const nextOffset = await fork.createProducer().append("!");
    const startOffset = await fork.trim(1);
    assert.equal(await collectText(fork.readText({ live: false })), "ello!");
    const expected = { name: fork.name, contentType: "text/plain", startOffset, nextOffset, ttlSeconds: 900 };
    const absentFields = { closeReason: undefined, expiresAt: undefined, writerTimeoutSeconds: undefined };
    assert.deepEqual(await fork.getMetadata(), { ...expected, ...absentFields });
    assert.match(await source.trim("now"), /_0*11$/);
    const metadata = [await fork.getMetadata(), await source.getMetadata()];
    assert.deepEqual([metadata[1].closeReason, metadata[1].writerTimeoutSeconds], ["completed", 500]);
    const listMetadata = async (options) =>
      (await collectChunks(client.listStreams({ prefix: "tree/", ...options }))).map(
        ({ updatedAt, attributes, metadataVersion, ...fields }) => fields,
      );
    assert.deepEqual(await listMetadata({ pageSize: 1 }), metadata);
    assert.deepEqual(await listMetadata({ after: fork.name }), [metadata[1]]);
    assert.equal(await client.getStream("tree/absent").getMetadata(), undefined);
    await assert.rejects(client.getStream("tree/absent").trim("now"), { code: "stream_not_found" });
  });

  await context.test("does not take a stall of its own process for a silent connection", async () => {
    const stallProcess = async () => {
      await Promise.resolve();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200);
      await new Promise((resolve) => setTimeout(resolve));
      return new Response(null, { status: 204, headers: LOOKUP_HEADERS });
    };
    const options = { endpoints, fetch: stallProcess, idleTimeoutMs: 100, retryTimeoutMs: 0 };
    await assert.doesNotReject(new Client(options).getStream("stall").delete());
  });

  await context.test("aborts a waiting reader", async () => {
    const controller = new AbortController();
    const reader = (await createStream("abort")).readText({ signal: controller.signal });
    await reader.next();
    const text = collectText(reader);
    controller.abort();
    await assert.rejects(text, { name: "AbortError" });
  });

  await context.test("refuses invalid arguments", async () => {
    assert.throws(() => new Client({ endpoints: ["localhost:4437"] }), /not an HTTP URL/);
    assert.throws(() => client.getStream(".."), /dot segment/);
    const stream = await createStream("arguments");
    const producer = stream.createProducer();
    await assert.rejects(producer.append("\ud83d"), /surrogate/);
    await assert.rejects(producer.append(new Uint8Array(9 << 20)), RangeError);
    await producer.pipeFrom(["", "valid"]);
    await assert.rejects(producer.append("late"), { code: "producer_closed" });
    await assert.rejects(collectChunks(stream.readMessages()), { code: "not_json_stream" });
    assert.equal(await collectText(stream.readText()), "valid");
  });
});
