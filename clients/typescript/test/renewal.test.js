// The renewals of a producer with an explicit identity, before and after its fence.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { collectText, createGate, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

test("an idle producer with an explicit identity renews repeatedly", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  let renewalCount = 0;
  const countRenewal = async (url, request) => {
    const response = await fetch(url, request);
    if (response.ok && new Headers(request.headers).has("Stream-Keep-Alive")) renewalCount++;
    return response;
  };
  const stream = new Client({ endpoints, fetch: countRenewal }).getStream("explicit-identity");
  await stream.create({ writerTimeoutSeconds: 3600 });
  const producer = stream.createProducer({ identity: { id: "a", epoch: 0 } });
  await producer.keepAlive(waitUntil("two renewals have succeeded", () => renewalCount >= 2));
  await producer.pipeFrom(["after"]);
  assert.equal(await collectText(stream.readText()), "after");
});

test(
  "an idle producer with an explicit identity outlasts its writer timeout",
  TEST_OPTIONS,
  async (context) => {
    const client = new Client({ endpoints: (await startCluster(context)).endpoints });
    const checkRenewals = async (value) => {
      const [stream, abandonedStream] = ["renewed", "abandoned"].map((name) =>
        client.getStream(name + value),
      );
      await stream.create({ writerTimeoutSeconds: 8 });
      const producer = stream.createProducer({ identity: { id: "a", epoch: 0 } });
      await producer.keepAlive(producer.append(value));
      await producer.keepAlive(
        abandonedStream
          .create({ writerTimeoutSeconds: 15 })
          .then(() => collectText(abandonedStream.readText())),
      );
      assert.equal((await producer.keepAlive(stream.getMetadata())).closeReason, undefined);
      await stream.createProducer({ identity: { id: "a", epoch: 1 } }).flush();
      await assert.rejects(producer.append("late"), { code: "stale_epoch" });
      await stream.close();
      assert.equal(await collectText(stream.readText()), value);
    };
    await Promise.all(["", "before"].map(checkRenewals));
  },
);

test("a fenced idle producer stops its renewals", TEST_OPTIONS, async (context) => {
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });
  const fenceProducer = async (value) => {
    const [stream, abandonedStream] = ["fenced", "abandoned"].map((name) => client.getStream(name + value));
    await stream.create({ writerTimeoutSeconds: 4 });
    const controller = new AbortController();
    const producer = stream.createProducer({ identity: { id: "a", epoch: 0 }, signal: controller.signal });
    const failure = producer.keepAlive(createGate()).catch((error) => error);
    try {
      await producer.append(value);
      await stream.createProducer({ identity: { id: "a", epoch: 1 } }).flush();
      await abandonedStream.create({ writerTimeoutSeconds: 14 });
      await collectText(abandonedStream.readText());
    } finally {
      controller.abort();
    }
    return [(await stream.getMetadata()).closeReason, (await failure).code];
  };
  const results = await Promise.allSettled(["", "before"].map(fenceProducer));
  assert.deepEqual(results, Array(2).fill({ status: "fulfilled", value: ["failed", "stale_epoch"] }));
});
