// Each kind of live read, catch-up reads and pages.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request as sendRequest } from "node:http";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { FaultProxy } from "./fault-proxy.js";
import {
  collectChunks,
  collectText,
  createRandom,
  createRecordingClient,
  readNextData,
  startCluster,
  TEST_OPTIONS,
  waitUntil,
} from "./support.js";

const JSON_OPTIONS = { contentType: "application/json" };
const collectMessages = async (reader) => (await collectChunks(reader)).flatMap(({ data }) => data);

/** Returns the URL of a proxy that forwards a response only when that has ended. */
async function startBufferingProxy(context, targetUrl) {
  const server = createServer((request, response) => {
    const { method, headers } = request;
    const upstream = sendRequest(targetUrl + request.url, { method, headers }, (answer) =>
      answer.toArray().then(
        (parts) => response.writeHead(answer.statusCode, answer.headers).end(Buffer.concat(parts)),
        () => response.destroy(),
      ),
    );
    request.pipe(upstream).on("error", () => response.destroy());
    response.on("close", () => upstream.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

test("readers", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const backendClient = new Client({ endpoints });
  const createStream = async (options, name = crypto.randomUUID()) => {
    const stream = backendClient.getStream(name);
    await stream.create(options);
    return stream;
  };

  await context.test("text pages have whole characters in a stream whose type is not text/*", async () => {
    const [options, text] = [{ contentType: "application/x-ndjson" }, "😀a€é😀😀b€"];
    const stream = await createStream(options);
    await stream.createProducer(options).append(text);
    for (let byteCount = 1; byteCount <= 7; byteCount++) {
      const earlierPages = [await stream.readTextPage({ tailBytes: byteCount })];
      while (earlierPages[0].hasEarlierData)
        earlierPages.unshift(
          await stream.readTextPage({ tailBytes: byteCount, before: earlierPages[0].firstOffset }),
        );
      const laterPages = [await stream.readTextPage({ maxBytes: byteCount })];
      while (laterPages.at(-1).data && !laterPages.at(-1).isUpToDate)
        laterPages.push(await stream.readTextPage({ maxBytes: byteCount, offset: laterPages.at(-1).offset }));
      for (const pages of [earlierPages, laterPages])
        assert.equal(pages.map(({ data }) => data).join(""), text);
    }
  });

  for (const liveReadMode of ["sse", "shared", "long-poll"]) {
    const client = new Client({ endpoints, liveReadMode });

    await context.test(
      `${liveReadMode}: readBytes delivers a last byte that may start a character`,
      async () => {
        const [stream, bytes] = [await createStream(), Buffer.from("café", "latin1")];
        await stream.createProducer().append(bytes);
        const reader = client.getStream(stream.name).readBytes();
        const data = await readNextData(reader).finally(() => reader.return());
        assert.deepEqual(Buffer.from(data), bytes);
      },
    );

    await context.test(`${liveReadMode}: reads each byte once across cut connections`, async (subtest) => {
      const proxy = await FaultProxy.start(subtest, endpoints[0]);
      const drawInteger = createRandom(11);
      proxy.getByteLimit = () => drawInteger(12_000);
      const cutClient = new Client({ endpoints: [proxy.url], liveReadMode });
      const text = Array.from({ length: 300 }, (_, index) => ` ${index}é€😀\r\n`).join("");
      const bytes = Buffer.concat([Buffer.from(text), Buffer.of(0xff, 0, 0xe2)]);
      const messages = Array.from({ length: 100 }, (_, index) => ({ index, text: "\r\n😀" }));
      const copyBytes = async (contentType) => {
        const stream = await createStream({ contentType });
        const reader = cutClient.getStream(stream.name);
        const results = Promise.all([collectText(reader.readText()), collectChunks(reader.readBytes())]);
        const producer = stream.createProducer({ contentType });
        for (let start = 0; start < bytes.length; start += 47)
          await producer.append(bytes.subarray(start, start + 47));
        const { offset } = await producer.close("failed");
        const [actualText, chunks] = await results;
        assert.equal(actualText, `${text}\ufffd\0\ufffd`);
        assert.deepEqual(Buffer.concat(chunks.map(({ data }) => data)), bytes);
        assert.deepEqual([chunks.at(-1).offset, chunks.at(-1).closeReason], [offset, "failed"]);
      };
      const copyMessages = async () => {
        const stream = await createStream(JSON_OPTIONS);
        const result = collectMessages(cutClient.getStream(stream.name).readMessages());
        const producer = stream.createMessageProducer();
        for (const message of messages) await producer.append(message);
        await producer.close();
        assert.deepEqual(await result, messages);
      };
      await Promise.all([copyBytes("text/plain"), copyBytes("application/octet-stream"), copyMessages()]);
      assert.ok(proxy.cutCount > 0);
    });

    await context.test(`${liveReadMode}: starts at the tail, and reads a large message`, async () => {
      const stream = await createStream(JSON_OPTIONS);
      const producer = stream.createMessageProducer();
      const offset = await producer.append("old");
      const reader = client.getStream(stream.name).readMessages({ offset: "now" });
      assert.deepEqual((await reader.next()).value, { data: [], offset, closeReason: undefined });
      const messages = ["a", "€".repeat(1_000_000), "b"];
      await producer.pipeFrom(messages);
      assert.ok(`${await collectMessages(reader)}` === `${messages}`);
    });

    await context.test(`${liveReadMode}: reports a missing, deleted or misread stream`, async () => {
      const stream = await createStream();
      await stream.createProducer().append("text");
      const readText = (offset, name = stream.name) =>
        collectText(client.getStream(name).readText({ offset }));
      const reader = client.getStream(stream.name).readText();
      await readNextData(reader);
      await Promise.all([
        assert.rejects(readText(0, "missing"), { code: "stream_not_found", status: 404 }),
        assert.rejects(readText(0, "a\nb"), { code: "invalid_name" }),
        assert.rejects(readText("first"), { code: "invalid_offset" }),
        assert.rejects(readText(5), { code: "offset_beyond_tail" }),
        assert.rejects(readNextData(client.getStream(stream.name).readMessages()), {
          code: "not_json_stream",
        }),
      ]);
      await stream.delete();
      await assert.rejects(collectText(reader), { code: "stream_not_found" });
    });

    await context.test(`${liveReadMode}: waits for a creation, but not after a deletion`, async () => {
      const { client, urls } = createRecordingClient({ endpoints, liveReadMode });
      const [stream, controller] = [client.getStream(crypto.randomUUID()), new AbortController()];
      const readers = [undefined, "now"].map((offset) => stream.readText({ offset, waitForCreation: true }));
      const results = Promise.all(readers.map(readNextData));
      const abortedText = collectText(stream.readText({ waitForCreation: true, signal: controller.signal }));
      await waitUntil("the readers poll", () => urls.length > 9);
      controller.abort();
      await assert.rejects(abortedText, { name: "AbortError" });
      const headers = { "Content-Type": "text/plain" };
      await fetch(`${endpoints[0]}/v1/stream/${stream.name}`, { method: "PUT", headers, body: "first" });
      assert.deepEqual(await results, ["first", "first"]);
      await stream.delete();
      for (const reader of readers) await assert.rejects(collectText(reader), { code: "stream_not_found" });
    });

    await context.test(
      `${liveReadMode}: does not wait for the deleted stream of a saved offset`,
      async () => {
        const { client, urls } = createRecordingClient({ endpoints, liveReadMode });
        const [stream, controller] = [await createStream(), new AbortController()];
        const { nextOffset: offset } = await stream.getMetadata();
        await stream.delete();
        const options = { offset, waitForCreation: true, signal: controller.signal };
        const result = collectText(client.getStream(stream.name).readText(options)).catch((error) => error);
        let hasEnded = false;
        void result.then(() => {
          hasEnded = true;
        });
        await waitUntil("the reader ends or polls", () => hasEnded || urls.length > 9);
        controller.abort();
        assert.equal((await result).code, "stream_not_found");
      },
    );
  }

  await context.test("a long-poll waits at the end of an incomplete character", async () => {
    const { client, urls } = createRecordingClient({ endpoints, liveReadMode: "long-poll" });
    const stream = await createStream();
    const producer = stream.createProducer();
    const text = collectText(client.getStream(stream.name).readText());
    for (const byte of Buffer.from("😀")) {
      const requestCount = urls.length;
      await producer.append(Uint8Array.of(byte));
      await waitUntil("the reader has sent its next request", () => urls.length > requestCount);
    }
    await producer.close();
    assert.equal(await text, "😀");
    assert.ok(urls.length <= 7, `${urls.length} requests`);
  });

  for (const liveReadMode of ["sse", "shared"]) {
    await context.test(
      `${liveReadMode} falls back to long-poll behind a buffering proxy`,
      async (subtest) => {
        const proxyUrl = await startBufferingProxy(subtest, endpoints[0]);
        const { client, urls } = createRecordingClient({ endpoints: [proxyUrl], liveReadMode });
        const stream = await createStream();
        const producer = stream.createProducer();
        await producer.append("history");
        const proxiedStream = client.getStream(stream.name);
        assert.equal(await collectText(proxiedStream.readText({ live: false })), "history");
        assert.ok(urls.every((url) => !url.includes("live=")));
        const reader = proxiedStream.readText();
        assert.equal(await readNextData(reader), "history");
        const nextData = readNextData(reader);
        await waitUntil("the reader polls", () => urls.at(-1).includes("long-poll"));
        await producer.append(" live");
        assert.equal(await nextData, " live");
        await reader.return();
        urls.length = 0;
        const text = collectText(proxiedStream.readText());
        await producer.pipeFrom([" end"]);
        assert.equal(await text, "history live end");
        assert.ok(urls.every((url) => !url.includes("live=sse")));
      },
    );
  }

  await context.test("a silent outage causes no fallback", async (subtest) => {
    const proxy = await FaultProxy.start(subtest, endpoints[0]);
    proxy.isSilencing = true;
    const onRetry = () => Object.assign(proxy, { isSilencing: false });
    const { client, urls } = createRecordingClient({ endpoints: [proxy.url], onRetry });
    const stream = await createStream();
    const texts = Promise.all([0, 1, 2].map(() => collectText(client.getStream(stream.name).readText())));
    await waitUntil(
      "the readers have reconnected",
      () => urls.filter((url) => url.includes("live=")).length >= 6,
    );
    await stream.close();
    await texts;
    assert.ok(urls.every((url) => !url.includes("long-poll")));
  });

  await context.test("a history is complete if no connection carries more than 20 KB", async (subtest) => {
    const proxy = await FaultProxy.start(subtest, endpoints[0]);
    proxy.getByteLimit = () => 20_000;
    const [stream, drawInteger] = [await createStream(), createRandom(3)];
    const expected = Array.from({ length: 20_000 }, () => drawInteger(1e9).toString(36)).join();
    await stream.createProducer().append(expected);
    const reader = new Client({ endpoints: [proxy.url] }).getStream(stream.name).readText({ live: false });
    assert.ok((await collectText(reader)) === expected);
  });

  await context.test("a body that a proxy has shortened is read again", async () => {
    const stream = await createStream();
    await stream.createProducer().append("complete");
    let requestCount = 0;
    const shortenBody = async (url, request) => {
      const response = await fetch(url, request);
      return requestCount++ % 2 ? response : new Response((await response.text()).slice(0, -1), response);
    };
    const proxiedStream = new Client({ endpoints, fetch: shortenBody }).getStream(stream.name);
    assert.equal(await collectText(proxiedStream.readText({ live: false })), "complete");
    assert.deepEqual([(await proxiedStream.readTextPage()).data, requestCount], ["complete", 4]);
  });

  await context.test("pages of messages go backward, and a reader continues after the last", async () => {
    const stream = await createStream(JSON_OPTIONS);
    assert.deepEqual((await stream.readMessagePage({ tailMessages: 7 })).data, []);
    const messages = Array.from({ length: 30 }, (_, index) => ({ index, text: "é".repeat(index * 20) }));
    const producer = stream.createMessageProducer();
    await Promise.all(messages.map((message) => producer.append(message)));
    const pages = [await stream.readMessagePage({ tailMessages: 7 })];
    await producer.pipeFrom(["later"]);
    while (pages[0].hasEarlierData)
      pages.unshift(await stream.readMessagePage({ tailMessages: 7, before: pages[0].firstOffset }));
    assert.deepEqual(
      pages.flatMap(({ data }) => data),
      messages,
    );
    assert.deepEqual(
      pages.map(({ data, isUpToDate }) => [data.length, isUpToDate]),
      [
        [2, false],
        [7, false],
        [7, false],
        [7, false],
        [7, true],
      ],
    );
    assert.deepEqual(await collectMessages(stream.readMessages({ offset: pages.at(-1).offset })), ["later"]);
    assert.deepEqual((await stream.readMessagePage({ maxBytes: 1 })).data, messages.slice(0, 1));
    assert.equal((await stream.readMessagePage({ tailMessages: 1 })).closeReason, "completed");
  });

  await context.test("pages of invalid UTF-8 concatenate to the text of the whole stream", async () => {
    const invalidCharacters = [[0xed, 0xa0, 0x80], [0xc0, 0x80], [0xff]];
    // Whole characters, their prefixes and their suffixes.
    const parts = [..."aé€😀", ...invalidCharacters]
      .map((character) => Buffer.from(character))
      .flatMap((data) => [...data.keys()].flatMap((end) => [data.subarray(0, end), data.subarray(end)]));
    for (let seed = 1; seed <= 12; seed++) {
      const [stream, drawInteger] = [await createStream(), createRandom(seed)];
      const drawnParts = Array.from({ length: 60 }, () => parts[drawInteger(parts.length)]);
      const content = Buffer.concat([Buffer.alloc(seed % 4, 0x80), ...drawnParts]);
      await stream.createProducer().pipeFrom([content]);

      const backwardPages = [await stream.readTextPage({ tailBytes: 3 })];
      while (backwardPages[0].hasEarlierData) {
        const options = { tailBytes: 1 + drawInteger(8), before: backwardPages[0].firstOffset };
        backwardPages.unshift(await stream.readTextPage(options));
      }
      const forwardPages = [await stream.readTextPage({ maxBytes: 3 })];
      while (!forwardPages.at(-1).isUpToDate && forwardPages.length <= content.length) {
        const options = { maxBytes: 1 + drawInteger(8), offset: forwardPages.at(-1).offset };
        forwardPages.push(await stream.readTextPage(options));
      }
      const dividedPages = [];
      for (let before = 1; before <= content.length; before++)
        dividedPages.push(await stream.readTextPage({ offset: dividedPages.at(-1)?.offset, before }));
      for (const pages of [backwardPages, forwardPages, dividedPages])
        assert.equal(pages.map(({ data }) => data).join(""), content.toString(), `seed ${seed}`);
    }
  });

  await context.test("pages of text and bytes have their bounds, and refuse bad ones", async () => {
    const stream = await createStream();
    await stream.createProducer().append(Buffer.from("a€€😀").subarray(0, -1));
    const page = await stream.readTextPage({ tailBytes: 7 });
    assert.deepEqual(
      [page.data, page.firstOffset.at(-1), page.offset.at(-1), page.hasEarlierData],
      ["€", "4", "7", true],
    );
    assert.deepEqual([...(await stream.readBytePage({ offset: 1, before: 4 })).data], [...Buffer.from("€")]);
    await assert.rejects(stream.readTextPage({ tailbytes: 1 }), /no option tailbytes/);
    for (const options of [
      { tailBytes: -1 },
      { tailBytes: 1, offset: 0 },
      { tailMessages: 1 },
      { maxBytes: 0.5 },
    ])
      await assert.rejects(stream.readTextPage(options), { status: 400 });
  });
});
