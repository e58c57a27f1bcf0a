// The renewals of a producer that a successor has fenced.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { collectText, createGate, startCluster, TEST_OPTIONS } from "./support.js";

const todo = "journal/bugs/fenced-idle-producer-renews.md";

test("a fenced idle producer stops its renewals", { ...TEST_OPTIONS, todo }, async (context) => {
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });
  const [stream, abandonedStream] = ["fenced", "abandoned"].map((name) => client.getStream(name));
  await stream.create({ writerTimeoutSeconds: 4 });
  const controller = new AbortController();
  const producer = stream.createProducer({ identity: { id: "a", epoch: 0 }, signal: controller.signal });
  producer.keepAlive(createGate()).catch(() => {});
  await stream.createProducer({ identity: { id: "a", epoch: 1 } }).flush();
  await abandonedStream.create({ writerTimeoutSeconds: 14 });
  await collectText(abandonedStream.readText());
  controller.abort();
  assert.equal((await stream.getMetadata()).closeReason, "failed");
});
