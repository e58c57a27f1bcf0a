// The client with the libraries from which React Native builds `fetch` and `AbortController`. That `fetch` returns a
// response only when it has ended, and those signals have no `reason`, `throwIfAborted` or `any`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { AbortController, AbortSignal } from "abort-controller";
import XMLHttpRequest from "xhr2";
import { collectChunks, collectText, readNextData, startCluster, TEST_OPTIONS } from "./support.js";

test("the client in React Native", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const { fetch, Headers, Request, Response } = await import("whatwg-fetch");
  Object.assign(globalThis, {
    fetch,
    Headers,
    Request,
    Response,
    XMLHttpRequest,
    AbortController,
    AbortSignal,
  });
  delete process.getBuiltinModule;
  const { Client } = await import("@tailwater/client");
  const client = new Client({ endpoints });

  await context.test("writes, lists and follows streams", async () => {
    const streams = ["a", "b", "c"].map((name) => client.getStream(`text/${name}`));
    const copyText = async (stream) => {
      const reader = stream.readText({ waitForCreation: true });
      const firstData = readNextData(reader);
      await stream.create();
      const producer = stream.createProducer();
      await producer.append("é\r\n");
      assert.equal(await firstData, "é\r\n");
      assert.equal(await collectText(stream.readText({ live: false })), "é\r\n");
      const [text] = await Promise.all([collectText(reader), producer.pipeFrom(["😀", "end"])]);
      assert.deepEqual([text, (await stream.readTextPage({ tailBytes: 3 })).data], ["😀end", "end"]);
    };
    await Promise.all(streams.map(copyText));
    assert.equal((await collectChunks(client.listStreams({ prefix: "text/" }))).length, 3);
  });

  await context.test("reads messages, and reports refusals and aborts", async () => {
    const [stream, controller] = [client.getStream("json"), new AbortController()];
    await assert.rejects(stream.readMessages().next(), { code: "stream_not_found" });
    await stream.create({ contentType: "application/json" });
    const [producer, abortedProducer] = [{}, controller].map(({ signal }) =>
      stream.createMessageProducer({ signal }),
    );
    await abortedProducer.append({ text: "€" });
    const reader = stream.readMessages({ signal: controller.signal });
    assert.deepEqual(await readNextData(reader), [{ text: "€" }]);
    const nextChunk = reader.next();
    controller.abort();
    await assert.rejects(nextChunk, { name: "AbortError" });
    await assert.rejects(abortedProducer.append(1), { name: "AbortError" });
    await stream.close("cancelled");
    await assert.rejects(producer.append(1), { code: "stream_closed" });
    assert.equal(producer.signal.reason.code, "stream_closed");
  });
});
