// The producer's control flow, with a `fetch` that the test answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep, setImmediate as waitForImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client } from "@tailwater/client";
import { createGate, LOOKUP_HEADERS, TEST_OPTIONS, waitUntil } from "./support.js";

/** `answerRequest` receives all requests but lookups and barriers. */
function getStream(answerRequest) {
  const fetch = async (url, request) =>
    request.method === "HEAD" || request.headers["Stream-Barrier"]
      ? new Response(null, { status: 204, headers: { ...LOOKUP_HEADERS, "Stream-Next-Offset": "1_0" } })
      : answerRequest(url, request);
  return new Client({ endpoints: ["http://node.invalid"], fetch }).getStream("a");
}

/** Each request waits for `responseGate`, and then receives its status. */
function createProducer(options) {
  const responseGate = createGate();
  const requests = [];
  const fetch = async (_, request) => {
    requests.push(request);
    return new Response(null, { status: await responseGate, headers: { "Stream-Next-Offset": "1_1" } });
  };
  const stream = getStream(fetch);
  return { producer: stream.createProducer(options), responseGate, requests };
}

for (const kind of ["synchronous", "asynchronous"]) {
  test(`pipeFrom pauses a fast ${kind} source, and ends it after a failure`, TEST_OPTIONS, async () => {
    const { producer, responseGate } = createProducer();
    const sourceEnd = createGate();
    let valueCount = 0;
    function* generateValues() {
      try {
        for (;;) yield `${++valueCount}`.padEnd(1 << 20);
      } finally {
        sourceEnd.resolve();
      }
    }
    async function* generateAsynchronously() {
      yield* generateValues();
    }
    const result = producer.pipeFrom(kind === "synchronous" ? generateValues() : generateAsynchronously());
    await waitUntil("two appends wait behind the first", () => valueCount === 3);
    responseGate.resolve(403);
    await Promise.all([assert.rejects(result, { status: 403 }), sourceEnd]);
    assert.equal(valueCount, 3);
  });
}

test("pipeFrom closes the stream as failed if next throws synchronously", TEST_OPTIONS, async () => {
  const { producer, responseGate, requests } = createProducer();
  responseGate.resolve(200);
  const results = [{ value: "a" }];
  const next = () => results.pop() ?? assert.fail("source error");
  await assert.rejects(producer.pipeFrom({ [Symbol.asyncIterator]: () => ({ next }) }), /source error/);
  assert.deepEqual(
    requests.map(({ headers }) => headers["Stream-Close-Reason"]),
    [undefined, "failed"],
  );
});

test("the caller's signal ends every wait with its reason", TEST_OPTIONS, async () => {
  const controller = new AbortController();
  const { producer, requests } = createProducer({ signal: controller.signal });
  const results = [producer.append("a"), producer.append("b"), producer.keepAlive(createGate())];
  await waitUntil("the first append is sent", () => requests.length === 1);
  controller.abort("reason");
  results.push(producer.submit("c"), producer.flush(), producer.close());
  const reasons = (await Promise.allSettled(results)).map(({ reason }) => reason);
  assert.deepEqual(new Set([...reasons, producer.signal.reason]), new Set(["reason"]));
  assert.deepEqual(
    requests.map(({ signal }) => signal.aborted),
    [true],
  );
});

test("a value that follows a refused one without a wait fails the producer", TEST_OPTIONS, async () => {
  const { producer, responseGate, requests } = createProducer();
  responseGate.resolve(200);
  await producer.append("a");
  const results = await Promise.allSettled([producer.submit(5), producer.append("c"), producer.close()]);
  assert.deepEqual(
    results.map(({ reason }) => reason?.name),
    Array(3).fill("TypeError"),
  );
  assert.equal(requests.length, 1);
});

test("a retry allows an upload more time than idleTimeoutMs", TEST_OPTIONS, async () => {
  const fetch = async (_, { method }) => {
    if (method === "POST") await sleep(350);
    return new Response(null, { headers: { ...LOOKUP_HEADERS, "Stream-Next-Offset": "1_1" } });
  };
  let retryCount = 0;
  const onRetry = () => assert.ok(++retryCount < 10, "every attempt times out");
  const client = new Client({ endpoints: ["http://node.invalid"], fetch, idleTimeoutMs: 100, onRetry });
  await client
    .getStream("upload")
    .createProducer()
    .append(new Uint8Array(1 << 20));
});

test("results that arrive in reverse order settle the appends in sequence order", TEST_OPTIONS, async () => {
  const statusGates = [];
  const fetch = async (_, { headers }) => {
    const sequence = headers["Producer-Seq"];
    statusGates[sequence] = createGate();
    const status = await statusGates[sequence];
    return new Response(null, { status, headers: { "Stream-Next-Offset": `1_${sequence}` } });
  };
  const producer = getStream(fetch).createProducer();
  const firstResult = producer.append("a");
  await waitUntil("the first append is sent", () => statusGates.length === 1);
  statusGates[0].resolve(200);
  await firstResult;
  const results = Promise.allSettled(["b", "c", "d", "e", "f"].map((value) => producer.append(value)));
  await waitUntil("four appends are in flight", () => statusGates.length === 5);
  for (const sequence of [4, 3, 2, 1]) {
    assert.equal(producer.acknowledgedOffset, "1_0");
    statusGates[sequence].resolve(sequence === 3 ? 403 : 200);
    await waitForImmediate();
  }
  assert.deepEqual(
    (await results).map(({ value, reason }) => value ?? reason.status),
    ["1_1", "1_2", 403, 403, 403],
  );
  assert.deepEqual([producer.acknowledgedOffset, statusGates.length], ["1_2", 5]);
});

test("a retained offset does not retain the response to its batch", TEST_OPTIONS, async () => {
  setFlagsFromString("--expose-gc");
  const measureHeapBytes = () => runInNewContext("gc()") ?? process.memoryUsage().heapUsed;
  const offset = "0000000000000001_0000000000000001";
  const padding = " ".repeat(100_000);
  const fetch = async (_, { body }) => {
    const itemCount = body?.filter((byte) => byte === 10).length ?? 0;
    const buildLine = (_, index) =>
      `{"index":${index},"status":200,"stream-next-offset":"${offset}"${padding}}\n`;
    const text = Array.from({ length: itemCount }, buildLine).join("");
    return new Response(text, { headers: { "Stream-Next-Offset": offset } });
  };
  const stream = getStream(fetch);
  const producers = Array.from({ length: 6 }, () => stream.createProducer());
  const [initialBytes, offsets] = [measureHeapBytes(), []];
  while (offsets.length < 600)
    offsets.push(...(await Promise.all(producers.map((producer) => producer.append("a")))));
  const addedBytes = measureHeapBytes() - initialBytes;
  assert.ok(addedBytes < (offsets.length * padding.length) / 3, `the heap grew by ${addedBytes} bytes`);
  assert.deepEqual(new Set(offsets), new Set([offset]));
});

test("a message producer refuses the values that JSON would replace", TEST_OPTIONS, async () => {
  const bodies = [];
  const producer = getStream((_, { body }) => {
    bodies.push(Buffer.from(body).toString());
    return new Response(null, { headers: { "Stream-Next-Offset": "1_1" } });
  }).createMessageProducer();
  const values = [Number.NaN, { a: [1 / 0] }, new Date("never"), new Map([[1, 2]]), { a: new Set([1]) }];
  for (const value of [...values, { toJSON: () => Number.NaN }])
    await assert.rejects(producer.append(value), /has no JSON form/);
  await producer.append({ a: null, b: {}, c: undefined, d: new Date(0) });
  assert.deepEqual(bodies, ['[{"a":null,"b":{},"d":"1970-01-01T00:00:00.000Z"}]']);
});
