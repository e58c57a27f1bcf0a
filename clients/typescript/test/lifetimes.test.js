// The ends of producers, readers and processes: no value is lost silently, and no connection stays open.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { getEventListeners } from "node:events";
import { Readable } from "node:stream";
import { test } from "node:test";
import { promisify } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client } from "@tailwater/client";
import { LIVE_READ_MODES, MockNodes } from "./mock-nodes.js";
import { collectText, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc");

/** Each ends a reader while it waits for its next chunk. */
const CANCELLATIONS = {
  async return(reader) {
    const next = reader.next();
    return () => Promise.all([next, reader.return()]).then(([{ done }]) => assert.ok(done));
  },
  async throw(reader) {
    const next = reader.next();
    return () => Promise.all([next, assert.rejects(reader.throw(new RangeError()), RangeError)]);
  },
  async "ReadableStream.cancel"(reader) {
    const streamReader = ReadableStream.from(reader).getReader();
    void streamReader.read();
    return () => streamReader.cancel();
  },
  async "Readable.destroy"(reader) {
    const readable = Readable.from(reader).resume();
    return () => readable.destroy();
  },
};

for (const liveReadMode of LIVE_READ_MODES) {
  for (const [kind, startWait] of Object.entries(CANCELLATIONS)) {
    test(`${kind} releases the reader of an idle stream, with ${liveReadMode}`, TEST_OPTIONS, async () => {
      const [nodes, { signal }] = [new MockNodes(), new AbortController()];
      const reader = nodes.createClient({ liveReadMode }).getStream("idle").readText({ signal });
      await reader.next();
      const cancel = await startWait(reader);
      await waitUntil("the read is open", () => nodes.openReads.size === 1);
      await cancel();
      await waitUntil("the read has ended", () => nodes.openReads.size === 0);
      assert.deepEqual(getEventListeners(signal, "abort"), []);
    });
  }
}

for (const liveReadMode of ["sse", "shared"]) {
  test(
    `the collection of a dropped reader ends only its read, with ${liveReadMode}`,
    TEST_OPTIONS,
    async () => {
      const [nodes, { signal }] = [new MockNodes(), new AbortController()];
      const client = nodes.createClient({ liveReadMode, token: (name) => name });
      const startWait = (reader) => reader.next().then(() => reader.next());
      const next = startWait(client.getStream("awaited").readText());
      await client.getStream("dropped").readText({ signal }).next();
      assert.equal(nodes.openReads.size, 2);
      await waitUntil("one read has ended", () => collectGarbage() || nodes.openReads.size === 1);
      for (const read of nodes.openReads) read.sendByte();
      assert.equal((await next).value.data, "a");
      await waitUntil("both reads have ended", () => collectGarbage() || nodes.openReads.size === 0);
    },
  );
}

test("return ends a reader during an outage", TEST_OPTIONS, async () => {
  const nodes = new MockNodes();
  nodes.buildHeaders = () => assert.fail("connection refused");
  const client = nodes.createClient();
  const reader = client.getStream("chat").readText();
  void reader.next();
  await waitUntil("the client reconnects", () => client.connectionState === "reconnecting");
  await reader.return();
  assert.equal(client.connectionState, "disconnected");
});

test("each exit stores the submitted values or reports them", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const client = new Client({ endpoints });
  const EXITS = {
    "the end of the script": ["", /^$/, 50],
    "process.exit after flush": ["await producer.flush(); process.exit();", /^$/, 50],
    "process.exit after the client's flush": ["await client.flush(); process.exit();", /^$/, 50],
    "a failure that the client's flush reports": [
      "await client.flush().catch(({ code }) => console.error(code));",
      /^values_not_stored\n$/,
      0,
    ],
    "process.exit": ["process.exit();", /^tailwater: .* "process.exit", have unacknowledged values/],
    "an unobserved failure": ["", /^tailwater: .*"an unobserved failure" may be lost: .*stream_closed/, 0],
    "a failure that flush reports": ["await producer.flush().catch(() => {});", /^$/, 0],
    "a failure that a later call reports": [
      `await new Promise((resolve) => producer.signal.addEventListener("abort", resolve));
       await producer.submit("a").catch(() => {});`,
      /^$/,
      0,
    ],
    "an abort": ["controller.abort();", /^$/],
  };
  for (const [name, [ending, expectedLog, expectedCount]] of Object.entries(EXITS)) {
    await context.test(name, async () => {
      const stream = client.getStream(name);
      await stream.create();
      if (expectedCount === 0) await stream.close();
      const source = `
        import { Client } from ${JSON.stringify(import.meta.resolve("@tailwater/client"))};
        const controller = new AbortController();
        const client = new Client(${JSON.stringify({ endpoints })});
        const stream = client.getStream("${name}");
        const producer = stream.createProducer({ signal: controller.signal });
        for (let index = 0; index < 50; index++) await producer.submit("a");
        ${ending}`;
      const { stderr } = await promisify(execFile)(process.execPath, [
        "--input-type=module",
        "--eval",
        source,
      ]);
      assert.match(stderr, expectedLog);
      const text = await collectText(stream.readText({ live: false }));
      if (expectedCount !== undefined) assert.equal(text.length, expectedCount);
    });
  }
});
