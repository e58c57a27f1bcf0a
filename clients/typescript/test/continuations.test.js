// A restarted worker reads a stream and continues it, without asking for a barrier.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { collectText, createGate, createRecordingClient, startCluster, TEST_OPTIONS } from "./support.js";

const READS = {
  readText: (stream) => collectText(stream.readText({ live: false })),
  readTextPage: (stream) => stream.readTextPage(),
  getMetadata: (stream) => stream.getMetadata(),
  getEntry: (stream) => stream.getEntry(),
};

test("continuing after a read", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const client = new Client({ endpoints });

  /** Returns a stream, and a function that delivers the delayed append of a dead producer. */
  async function createStream(contentType = "text/plain") {
    const name = crypto.randomUUID();
    const url = `${endpoints[0]}/v1/stream/${name}`;
    const creation = await fetch(url, { method: "PUT", headers: { "Content-Type": contentType } });
    const headers = {
      "Content-Type": contentType,
      "Stream-Incarnation": creation.headers.get("Stream-Incarnation"),
    };
    const deliverAppend = async (body, barrierIndex = 0) => {
      headers["Stream-Barrier-Index"] = `${barrierIndex}`;
      return (await fetch(url, { method: "POST", headers, body })).ok;
    };
    return { stream: client.getStream(name), deliverAppend };
  }

  for (const [methodName, readStream] of Object.entries(READS)) {
    await context.test(`a producer after ${methodName} excludes the delayed append`, async () => {
      const { stream, deliverAppend } = await createStream();
      await readStream(stream);
      await client.getStream(stream.name).createProducer().append("one");
      assert.equal(await deliverAppend("one"), false);
      assert.equal(await READS.readText(stream), "one");
    });
  }

  for (const [storedText, value, isDuplicate] of [
    ["one", "one", true],
    ["one two", "one", true],
    ["one", "one two", true],
    ["other", "one", false],
  ]) {
    await context.test(`"${value}" follows "${storedText}", which the read has missed`, async () => {
      const { stream, deliverAppend } = await createStream();
      await READS.readText(stream);
      assert.ok(await deliverAppend(storedText));
      const result = await stream
        .createProducer()
        .append(value)
        .catch((error) => error);
      const expected = isDuplicate ? ["stale_read", storedText] : [undefined, storedText + value];
      assert.deepEqual([result.code, await READS.readText(stream)], expected);
      await stream.createProducer().append(value);
    });
  }

  for (const continuesPage of [true, false]) {
    await context.test(`a live read from the ${continuesPage ? "page's end" : "start"} follows`, async () => {
      const { stream, deliverAppend } = await createStream();
      const page = await stream.readTextPage();
      assert.ok(await deliverAppend("ok"));
      for await (const { data } of stream.readText({ offset: continuesPage ? page.offset : "-1" }))
        if (data) break;
      const result = await stream
        .createProducer()
        .append("ok, thanks")
        .catch((error) => error);
      const expected = continuesPage ? [undefined, "okok, thanks"] : ["stale_read", "ok"];
      assert.deepEqual([result.code, await READS.readText(stream)], expected);
    });
  }

  await context.test("many continuations stop raising the barrier index", async () => {
    const { stream, deliverAppend } = await createStream();
    for (let index = 0; index < 34; index++) {
      await READS.readText(stream);
      await stream.createProducer().append("a");
    }
    await READS.readText(stream);
    assert.deepEqual([await deliverAppend("b", 31), await deliverAppend("b", 32)], [false, true]);
    await assert.rejects(stream.createProducer().append("b"), { code: "stale_read" });
  });

  await context.test("each producer after an outdated read fails", async () => {
    const { stream, deliverAppend } = await createStream();
    await READS.readText(stream);
    assert.ok(await deliverAppend("one"));
    for (const _ of [1, 2])
      await assert.rejects(stream.createProducer().append("one"), { code: "stale_read" });
  });

  await context.test("a producer that its caller has stopped waiting for is not duplicated", async () => {
    const gate = createGate();
    const delayAppend = async (url, request) => {
      if (request.body) await gate;
      return fetch(url, request);
    };
    const { name } = (await createStream()).stream;
    const stream = new Client({ endpoints, fetch: delayAppend }).getStream(name);
    const slowAppend = stream.createProducer().append("one");
    const successor = client.getStream(name);
    assert.equal(await READS.readText(successor), "");
    const repetition = successor.createProducer().append("one");
    setTimeout(gate.resolve, 200);
    await Promise.all([slowAppend, assert.rejects(repetition, { code: "stale_read" })]);
    assert.equal(await READS.readText(successor), "one");
  });

  for (const [value, isDuplicate] of [
    [{ id: 2 }, false],
    [{ id: 1 }, true],
  ]) {
    await context.test(`a producer waits for an unsent value only if equal: ${isDuplicate}`, async () => {
      const [{ stream }, gate] = [await createStream("application/json"), createGate()];
      const delayBarrier = async (url, request) => {
        if (new Headers(request.headers).has("Stream-Barrier")) await gate;
        return fetch(url, request);
      };
      const otherStream = new Client({ endpoints, fetch: delayBarrier }).getStream(stream.name);
      await Promise.all([stream.readMessagePage(), otherStream.readMessagePage()]);
      const otherAppend = otherStream.createMessageProducer().append({ id: 1 });
      const append = stream.createMessageProducer().append(value);
      if (isDuplicate) setTimeout(gate.resolve, 200);
      await (isDuplicate ? assert.rejects(append, { code: "stale_read" }) : append);
      gate.resolve();
      await otherAppend;
      assert.deepEqual((await stream.readMessagePage()).data, isDuplicate ? [value] : [value, { id: 1 }]);
    });
  }

  await context.test("a producer does not wait for one of a deleted stream", async () => {
    const [{ stream }, gate] = [await createStream(), createGate()];
    const delayAppend = (url, request) =>
      (request.body ? gate : Promise.resolve()).then(() => fetch(url, request));
    const oldStream = new Client({ endpoints, fetch: delayAppend }).getStream(stream.name);
    const oldAppend = oldStream.createProducer().append("old");
    await oldStream.delete();
    await stream.create();
    await READS.readText(stream);
    await stream.createProducer().append("new");
    gate.resolve();
    await assert.rejects(oldAppend, { code: "stream_recreated" });
  });

  await context.test("only a whole message is a duplicate", async () => {
    for (const [body, value, expectedCode] of [
      ["[12,3]", 12, "stale_read"],
      ['{"a":1}', { a: 1 }, "stale_read"],
      ["12", 1, undefined],
      ["1", 12, undefined],
    ]) {
      const { stream, deliverAppend } = await createStream("application/json");
      await stream.readMessagePage();
      assert.ok(await deliverAppend(body));
      const result = await stream
        .createMessageProducer()
        .append(value)
        .catch((error) => error);
      assert.equal(result.code, expectedCode, body);
    }
  });

  await context.test("a producer without a read sends no barrier", async () => {
    const recording = createRecordingClient({ endpoints });
    const stream = recording.client.getStream(crypto.randomUUID());
    await stream.create();
    recording.urls.length = 0;
    await stream.createProducer().append("one");
    assert.equal(recording.urls.length, 1);
  });
});
