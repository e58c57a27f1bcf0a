import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { Client, RetryTimeoutError } from "@tailwater/client";
import { FaultProxy } from "./fault-proxy.js";
import {
  collectChunks,
  collectText,
  createRandom,
  generateKeys,
  PROGRAM,
  readNextData,
  startCluster,
  TEST_OPTIONS,
  waitUntil,
} from "./support.js";

test("stores and reads each byte once across cut sockets and kill -9", TEST_OPTIONS, async (context) => {
  const { cluster, endpoints } = await startCluster(context);
  const proxies = await Promise.all(endpoints.map((url) => FaultProxy.start(context, url)));
  const drawInteger = createRandom(7);
  for (const proxy of proxies) proxy.getByteLimit = () => drawInteger(4000);
  const client = new Client({ endpoints: proxies.map(({ url }) => url) });
  const expected = Array.from({ length: 60 }, (_, index) => ` ${index}é€😀\r\n`).join("");
  const bytes = Buffer.from(expected);

  // Eight streams, so that the killed node leads some of their groups.
  const copyText = async (streamIndex) => {
    const stream = client.getStream(`cut/${streamIndex}`);
    await stream.create();
    const chunks = collectChunks(stream.readText());
    const producer = stream.createProducer();
    for (let start = 0; start < bytes.length; start += 5) {
      await producer.submit(bytes.subarray(start, start + 5));
      if (streamIndex === 0 && start === 400) cluster.killNode(0);
      if (start % 30 === 0) await producer.flush();
    }
    const { offset } = await producer.close();
    assert.equal((await chunks).map(({ data }) => data).join(""), expected);
    assert.equal((await chunks).at(-1).offset, offset);
  };
  await Promise.all(Array.from({ length: 8 }, (_, streamIndex) => copyText(streamIndex)));
  assert.ok(proxies[1].cutCount > 0 && proxies[2].cutCount > 0);

  await context.test("reports no success without a quorum", async () => {
    const stream = new Client({ endpoints, retryTimeoutMs: 2000, idleTimeoutMs: 1000 }).getStream("quorum");
    await new Client({ endpoints }).getStream("quorum").create();
    cluster.killNode(1);
    const producer = stream.createProducer();
    await producer.submit("a");
    await assert.rejects(producer.flush(), RetryTimeoutError);
    await assert.rejects(producer.close(), RetryTimeoutError);
    assert.equal(producer.acknowledgedOffset, undefined);
  });
});

test("replaces silent connections", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const proxy = await FaultProxy.start(context, endpoints[0]);
  const stream = new Client({ endpoints: [proxy.url], idleTimeoutMs: 1000 }).getStream("silent");
  await stream.create();
  const producer = stream.createProducer();
  const reader = stream.readText();
  await reader.next();
  await producer.append("before");
  assert.equal(await readNextData(reader), "before");
  proxy.silenceConnections();
  await producer.pipeFrom([" after"]);
  assert.equal(await collectText(reader), " after");
});

test(
  "detects silent connections within seconds by default, and reports its state",
  TEST_OPTIONS,
  async (context) => {
    const { endpoints } = await startCluster(context);
    const proxy = await FaultProxy.start(context, endpoints[0]);
    const [writer, reader] = [0, 1].map(() => {
      const observed = { errors: [], states: [] };
      const client = new Client({
        endpoints: [proxy.url],
        // Far above the test's timeout, so that only the default detection can end a silent wait.
        idleTimeoutMs: 3_600_000,
        onRetry: (error) => observed.errors.push(error.name),
        onConnectionStateChange: (state) => observed.states.push(state),
      });
      assert.equal(client.connectionState, "connecting");
      return { ...observed, stream: client.getStream("state") };
    });
    await writer.stream.create();
    const chunks = reader.stream.readText();
    await chunks.next();
    proxy.isSilencing = true;
    proxy.silenceConnections();
    const results = Promise.all([collectText(chunks), writer.stream.createProducer().pipeFrom(["text"])]);
    await waitUntil("both reconnect", () =>
      [writer, reader].every(({ states }) => states.at(-1) === "reconnecting"),
    );
    proxy.isSilencing = false;
    assert.equal((await results)[0], "text");
    for (const { errors, states } of [writer, reader]) {
      assert.ok(errors.includes("IdleTimeoutError"));
      assert.deepEqual(states.slice(-3), ["connected", "reconnecting", "connected"]);
    }
  },
);

test("refreshes expired tokens", TEST_OPTIONS, async (context) => {
  const keysPath = join(await generateKeys(context), "token-keys.json");
  const signToken = (name, operations) => {
    const options = ["--keys", keysPath, "--stream", name, "--allow", operations, "--ttl", "4s"];
    return execFileSync(PROGRAM, ["token", ...options], { encoding: "utf8" }).trim();
  };
  const { endpoints } = await startCluster(context, [`auth.keys_file=${keysPath}`]);
  let readTokenCount = 0;
  const getReadToken = (name) => {
    if (++readTokenCount === 2) throw new Error("the token service is unreachable");
    return signToken(name, "read");
  };
  const writable = new Client({ endpoints, token: (name) => signToken(name, "write,close") }).getStream("a");
  const readable = new Client({ endpoints, token: getReadToken }).getStream("a");
  await writable.create();
  const producer = writable.createProducer();
  await producer.append("before");
  const text = collectText(readable.readText());
  await waitUntil("the read token is refreshed", () => readTokenCount >= 3);
  await producer.pipeFrom([" after"]);
  assert.equal(await text, "before after");
  await assert.rejects(readable.delete(), { code: "token_insufficient" });
});
