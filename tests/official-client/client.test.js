// The unmodified `@durable-streams/client` package against a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { DevCluster, TEST_OPTIONS, waitUntil } from "./dev-cluster.js";

const MODEL_OUTPUT = "Die Brücke 🌉 wurde 1894 eröffnet.\n\n  它连接了两座城市。 data: not an event ";
const TOKENS = MODEL_OUTPUT.split(/(?<= )/);

/** Returns a producer, and a function that appends `items` and fails if any batch failed. */
async function createProducer(url, contentType) {
  const errors = [];
  const handle = await DurableStream.create({ url, contentType });
  // Small batches make the client pipeline its requests.
  const options = { maxBatchBytes: 8, onError: (error) => errors.push(error) };
  const producer = new IdempotentProducer(handle, "model", options);
  const appendItems = async (items) => {
    for (const item of items) producer.append(item);
    await producer.flush();
    assert.deepEqual(errors, []);
  };
  return { producer, appendItems };
}

/** Tails `url`, and adds what arrives to `reader.text` and `reader.offset`. */
async function startTail(reader, url, live) {
  const response = await stream({ url, live, offset: reader.offset });
  response.subscribeText(({ text, offset, streamClosed }) => {
    Object.assign(reader, { text: reader.text + text, offset, isClosed: streamClosed });
  });
  return response;
}

async function assertReceives(reader, expectedText) {
  await waitUntil("the reader has all text", () => reader.text.length >= expectedText.length);
  assert.equal(reader.text, expectedText);
}

for (const live of ["sse", "long-poll"]) {
  test(`append, tail with ${live}, resume, tier and kill a node`, TEST_OPTIONS, async (context) => {
    const cluster = await DevCluster.start(context);
    const urls = [0, 1, 2].map((index) => cluster.getStreamUrl(index, "chat/42"));
    const readText = async (url) => (await stream({ url, live: false })).text();
    const { producer, appendItems } = await createProducer(urls[0], "text/plain");

    const reader = { text: "", offset: "-1", isClosed: false };
    const firstTail = await startTail(reader, urls[1], live);
    await appendItems(TOKENS);
    await assertReceives(reader, MODEL_OUTPUT);
    firstTail.cancel();

    await appendItems(TOKENS);
    const secondTail = await startTail(reader, urls[2], live);
    context.after(() => secondTail.cancel());
    await assertReceives(reader, MODEL_OUTPUT.repeat(2));

    await cluster.waitUntilTiered();
    assert.equal(await cluster.expectColdRead(() => readText(urls[1])), MODEL_OUTPUT.repeat(2));

    cluster.killNode(1);
    await appendItems(TOKENS);
    await producer.close();
    await waitUntil("the reader sees the closure", () => reader.isClosed);
    assert.equal(reader.text, MODEL_OUTPUT.repeat(3));
    assert.equal(await readText(urls[2]), MODEL_OUTPUT.repeat(3));
  });
}

test("tail JSON and binary streams, then delete them", TEST_OPTIONS, async (context) => {
  const cluster = await DevCluster.start(context);
  const openTail = (name) => stream({ url: cluster.getStreamUrl(1, name), live: "sse" });

  const messages = TOKENS.map((token, index) => ({ index, token }));
  const json = await createProducer(cluster.getStreamUrl(0, "json"), "application/json");
  const receivedMessages = [];
  (await openTail("json")).subscribeJson(({ items }) => void receivedMessages.push(...items));
  await json.appendItems(messages.map((message) => JSON.stringify(message)));
  await json.producer.close();
  await waitUntil("the reader has all messages", () => receivedMessages.length >= messages.length);
  assert.deepEqual(receivedMessages, messages);

  const bytes = Uint8Array.from({ length: 256 }, (_, index) => index);
  const binary = await createProducer(cluster.getStreamUrl(0, "binary"), "application/octet-stream");
  const receivedBytes = [];
  (await openTail("binary")).subscribeBytes(({ data }) => void receivedBytes.push(...data));
  await binary.appendItems([bytes.subarray(0, 100), bytes.subarray(100)]);
  await binary.producer.close();
  await waitUntil("the reader has all bytes", () => receivedBytes.length >= bytes.length);
  assert.deepEqual(receivedBytes, [...bytes]);

  for (const name of ["json", "binary"]) {
    const url = cluster.getStreamUrl(2, name);
    assert.equal((await DurableStream.head({ url })).streamClosed, true);
    await DurableStream.delete({ url });
    await assert.rejects(stream({ url, live: false }), { status: 404 });
  }
});
