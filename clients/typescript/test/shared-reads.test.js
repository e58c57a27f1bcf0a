// Live readers that share the response to POST /v1/read.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@tailwater/client";
import { FaultProxy } from "./fault-proxy.js";
import {
  collectChunks,
  collectText,
  createRandom,
  createRecordingClient,
  generateKeys,
  PROGRAM,
  readNextData,
  startCluster,
  TEST_OPTIONS,
  waitUntil,
} from "./support.js";

const liveReadMode = "shared";
const countSharedRequests = (urls) => urls.filter((url) => url.includes("/v1/read?")).length;

function createStreams(client, streamCount, prefix = crypto.randomUUID()) {
  const streams = Array.from({ length: streamCount }, (_, index) => client.getStream(`${prefix}/${index}`));
  return Promise.all(streams.map((stream) => stream.create().then(() => stream)));
}

test("shared reads", TEST_OPTIONS, async (context) => {
  const { cluster, endpoints } = await startCluster(context);
  const backendClient = new Client({ endpoints });

  await context.test("1,001 readers exceed one request", async () => {
    const streams = await createStreams(backendClient, 1001);
    const { client, urls } = createRecordingClient({ endpoints, liveReadMode, idleTimeoutMs: 600_000 });
    const readers = streams.map(({ name }) => client.getStream(name).readText());
    await Promise.all(readers.map((reader) => reader.next()));
    await Promise.all(streams.map((stream) => stream.createProducer().pipeFrom([stream.name])));
    assert.deepEqual(
      await Promise.all(readers.map(collectText)),
      streams.map(({ name }) => name),
    );
    assert.ok(
      countSharedRequests(urls) >= 2 &&
        urls.every((url) => !url.includes("/v1/stream/") || !url.includes("live=")),
    );
  });

  await context.test("a stalled consumer leaves the response, and an aborted reader ends it", async () => {
    const [large, small] = await createStreams(backendClient, 2);
    const requests = [];
    const recordRequest = (url, request) => requests.push(request) && fetch(url, request);
    const [client, controller] = [
      new Client({ endpoints, liveReadMode, fetch: recordRequest }),
      new AbortController(),
    ];
    const [largeReader, smallReader] = [large, small].map(({ name }) =>
      client.getStream(name).readText(controller),
    );
    await Promise.all([largeReader.next(), smallReader.next()]);
    const values = [..."abcdefghij"].map((letter) => letter.repeat(1_000_000));
    await large.createProducer().pipeFrom(values);
    await waitUntil(
      "a request lacks the large stream",
      () => !`${Buffer.from(requests.at(-1).body ?? large.name)}`.includes(large.name),
    );
    await small.createProducer().append("small");
    assert.equal(await readNextData(smallReader), "small");
    assert.ok((await collectText(largeReader)) === values.join(""));
    controller.abort();
    await waitUntil("no response is open", () => requests.at(-1).signal.aborted);
  });

  await context.test(
    "a message that is longer than any response arrives",
    { timeout: 120_000 },
    async (subtest) => {
      const stream = backendClient.getStream(crypto.randomUUID());
      await stream.create({ contentType: "application/json" });
      const messages = [1, { text: "é".repeat(300_000) }, "x".repeat(200_000), 2];
      await stream.createMessageProducer().pipeFrom(messages);
      const [proxy, drawInteger] = [await FaultProxy.start(subtest, endpoints[0]), createRandom(1)];
      proxy.getByteLimit = () => 100_000 + drawInteger(100_000);
      const proxiedStream = new Client({ endpoints: [proxy.url], liveReadMode }).getStream(stream.name);
      const chunks = await collectChunks(proxiedStream.readMessages({ signal: subtest.signal }));
      assert.deepEqual([chunks.flatMap(({ data }) => data), proxy.cutCount >= 4], [messages, true]);
    },
  );

  await context.test("the retries of one stream do not replace the response of the others", async () => {
    const [failing, healthy] = await createStreams(backendClient, 2);
    const problem = { code: "no_leader", detail: "the group has no leader" };
    let [isFailing, refusalCount] = [true, 0];
    const failStream = async (url, request) => {
      if (isFailing && url.includes(failing.name)) {
        refusalCount++;
        return new Response(null, { status: 503 });
      }
      const response = await fetch(url, request);
      if (!isFailing || !request.body) return response;
      const start = (controller) =>
        controller.enqueue(Buffer.from(`data:${JSON.stringify({ index: 0, status: 503, problem })}\n\n`));
      return new Response(response.body.pipeThrough(new TransformStream({ start })), response);
    };
    const { client, urls } = createRecordingClient({ endpoints, liveReadMode, fetch: failStream });
    const texts = Promise.all(
      [failing, healthy].map(({ name }) => collectText(client.getStream(name).readText())),
    );
    await waitUntil("the reader has retried", () => refusalCount >= 9);
    assert.ok(countSharedRequests(urls) <= 3);
    isFailing = false;
    for (const stream of [failing, healthy]) await stream.createProducer().pipeFrom(["text"]);
    assert.deepEqual(await texts, ["text", "text"]);
  });

  await context.test("readers use their own responses if a proxy refuses the path", async () => {
    const [stream] = await createStreams(backendClient, 1);
    const refusePath = async (url, request) =>
      url.includes("/v1/read") ? new Response("", { status: 404 }) : fetch(url, request);
    const reader = new Client({ endpoints, liveReadMode, fetch: refusePath })
      .getStream(stream.name)
      .readText();
    await stream.createProducer().pipeFrom(["text"]);
    assert.equal(await collectText(reader), "text");
  });

  await context.test(
    "200 readers that join and leave get each byte once across cuts and kill -9",
    async (subtest) => {
      const proxies = await Promise.all(endpoints.map((url) => FaultProxy.start(subtest, url)));
      const drawInteger = createRandom(5);
      for (const proxy of proxies) proxy.getByteLimit = () => drawInteger(200_000);
      const { client, urls } = createRecordingClient({
        endpoints: proxies.map(({ url }) => url),
        liveReadMode,
      });
      const copyText = async (stream, streamIndex) => {
        const values = Array.from({ length: 30 }, (_, index) => `${streamIndex}:${index}😀\r\n`);
        const writeValues = async () => {
          const producer = stream.createProducer();
          for (const [index, value] of values.entries()) {
            await sleep(drawInteger(100));
            await producer.append(value);
            if (streamIndex === 0 && index === 10) cluster.killNode(0);
          }
          await producer.close();
        };
        const readValues = async () => {
          let [text, offset, closeReason] = [""];
          while (!closeReason) {
            await sleep(drawInteger(500));
            for await (const chunk of client.getStream(stream.name).readText({ offset })) {
              [text, offset, closeReason] = [text + chunk.data, chunk.offset, chunk.closeReason];
              if (drawInteger(20) === 0) break;
            }
          }
          assert.equal(text, values.join(""));
        };
        await Promise.all([writeValues(), readValues()]);
      };
      await Promise.all((await createStreams(backendClient, 200)).map(copyText));
      assert.ok(countSharedRequests(urls) > 2 && !urls.some((url) => /\/v1\/stream\/.*live=sse/.test(url)));
    },
  );
});

test(
  "shared reads renew their token, and refuse only the streams outside it",
  TEST_OPTIONS,
  async (context) => {
    const keysPath = join(await generateKeys(context), "token-keys.json");
    const signToken = (...options) =>
      `${execFileSync(PROGRAM, ["token", "--keys", keysPath, ...options])}`.trim();
    const { endpoints } = await startCluster(context, [`auth.keys_file=${keysPath}`]);
    const backendClient = new Client({ endpoints, token: signToken("--all", "--allow", "write,close") });
    const [streams, [foreignStream]] = await Promise.all([
      createStreams(backendClient, 20, "own"),
      createStreams(backendClient, 1, "foreign"),
    ]);
    let token = signToken("--prefix", "own/", "--allow", "read", "--ttl", "10s");
    const { client, urls } = createRecordingClient({ endpoints, liveReadMode, token: () => token });
    const readers = streams.map(({ name }) => client.getStream(name).readText());
    await Promise.all(readers.map((reader) => reader.next()));
    token = signToken("--prefix", "own/", "--allow", "read");
    await assert.rejects(client.getStream(foreignStream.name).readText().next(), {
      code: "token_insufficient",
    });
    const [texts, requestCount] = [Promise.all(readers.map(collectText)), urls.length];
    await waitUntil("the first token has expired", () => urls.length >= requestCount + 2);
    await Promise.all(streams.map((stream) => stream.createProducer().pipeFrom(["text"])));
    assert.deepEqual(await texts, Array(20).fill("text"));
  },
);
