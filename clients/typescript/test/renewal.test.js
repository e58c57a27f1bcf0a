// The renewals of a producer that a successor has fenced.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { collectText, createGate, startCluster, TEST_OPTIONS } from "./support.js";

test("an idle producer renews until it is fenced", TEST_OPTIONS, async (context) => {
  const client = new Client({ endpoints: (await startCluster(context)).endpoints });
  const checkRenewals = async (value) => {
    const [stream, abandonedStream] = ["fenced", "abandoned"].map((name) => client.getStream(name + value));
    await stream.create({ writerTimeoutSeconds: 8 });
    const signal = AbortSignal.timeout(60_000);
    const producer = stream.createProducer({ identity: { id: "a", epoch: 0 }, signal });
    const failure = producer.keepAlive(createGate()).catch((error) => error);
    await producer.append(value);
    await abandonedStream.create({ writerTimeoutSeconds: 15 });
    await collectText(abandonedStream.readText());
    assert.equal((await stream.getMetadata()).closeReason, undefined);
    await stream.createProducer({ identity: { id: "a", epoch: 1 } }).flush();
    assert.equal((await failure).code, "stream_closed");
    assert.equal((await stream.getMetadata()).closeReason, "failed");
    assert.equal(await collectText(stream.readText()), value);
  };
  await Promise.all(["", "before"].map(checkRenewals));
});
