// The client with the libraries from which React Native builds `fetch` and `AbortController`. That `fetch` returns a
// response only when it has ended, and those signals have no `reason`, `throwIfAborted` or `any`.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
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

  await context.test("takes no answer to a redirected write for its success", async () => {
    const stream = client.getStream("redirected");
    await stream.create();
    const followRedirect = (url, request) =>
      fetch(url, request.method === "POST" ? { ...request, method: "GET", body: null } : request);
    const redirectedStream = new Client({ endpoints, fetch: followRedirect, retryTimeoutMs: 1 }).getStream(
      stream.name,
    );
    for (const write of [
      () => redirectedStream.close(),
      () => redirectedStream.fenceAppends(),
      () => redirectedStream.createProducer().append("a"),
    ])
      await assert.rejects(write, /that of a GET/);
  });

  await context.test(
    "reads a message whose download outlasts idleTimeoutMs",
    { timeout: 60_000 },
    async (subtest) => {
      const offsets = {
        "Stream-First-Offset": "1_0".padEnd(18, "0"),
        "Stream-Start-Offset": "1_0".padEnd(18, "0"),
        "Stream-Next-Offset": `1_${"2".padStart(16, "0")}`,
      };
      const server = createServer(async (_, response) => {
        response.writeHead(200, {
          ...offsets,
          "Content-Type": "application/json",
          "Stream-Up-To-Date": "true",
        });
        response.write("[");
        await sleep(300);
        response.end("1]");
      }).listen(0, "127.0.0.1");
      subtest.after(() => server.close().closeAllConnections());
      await once(server, "listening");
      const options = {
        endpoints: [`http://127.0.0.1:${server.address().port}`],
        idleTimeoutMs: 50,
        retryTimeoutMs: 20_000,
      };
      const stream = new Client(options).getStream("slow");
      assert.deepEqual((await stream.readMessagePage()).data, [1]);
      assert.deepEqual(await readNextData(stream.readMessages({ live: false })), [1]);
    },
  );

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
