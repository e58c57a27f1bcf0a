// The client among frameworks that replace `fetch`, proxy settings, and models that truncate characters.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { LIVE_READ_MODES, MockNodes } from "./mock-nodes.js";
import { collectText, LOOKUP_HEADERS, startCluster, TEST_OPTIONS } from "./support.js";

test("no request can be cached by a framework's fetch", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const requests = new Set();
  const recordRequest = (url, options) => {
    requests.add(`${options.method} ${new URL(url).pathname.split("/")[2]} ${options.cache}`);
    return fetch(url, options);
  };
  const client = new Client({ endpoints, fetch: recordRequest, liveReadMode: "shared" });
  const stream = client.getStream("user/~/chat");
  await stream.create();
  await Promise.all([..."aa"].map((value) => stream.createProducer().append(value)));
  await stream.updateMetadata({ attributes: { title: "Title" } });
  await Promise.all([stream.getMetadata(), stream.getEntry(), stream.readTextPage(), client.listFeeds()]);
  await Promise.all([stream.trim(1), stream.close(), client.listNewestStreams("user/~/")]);
  await collectText(stream.readText({ offset: 1 }));
  await client.purgePrefix("user/~/");
  assert.ok(requests.size >= 11, [...requests].join());
  assert.deepEqual(
    [...requests].filter((request) => !request.endsWith(" no-store")),
    [],
  );
});

test("a framework gets back what it throws to end a prerendering", TEST_OPTIONS, async () => {
  const signals = [
    Object.assign(new Error("Dynamic server usage"), { digest: "DYNAMIC_SERVER_USAGE" }),
    { $$typeof: Symbol.for("react.postpone") },
  ];
  for (const signal of signals) {
    for (const optionName of ["fetch", "token"]) {
      const options = { [optionName]: () => Promise.reject(signal), onRetry: assert.fail };
      const stream = new MockNodes().createClient(options).getStream("chat");
      for (const call of [() => stream.getMetadata(), () => stream.readText().next(), () => stream.create()])
        await assert.rejects(call(), (error) => error === signal);
    }
  }
});

test("an address range in NO_PROXY bypasses the proxy of Node.js", TEST_OPTIONS, async (context) => {
  const offsets = { "Stream-Start-Offset": "1_0", "Stream-Next-Offset": "1_0" };
  const server = createServer((_, response) =>
    response.writeHead(200, { ...LOOKUP_HEADERS, ...offsets }).end(),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const endpoint = `http://127.0.0.1:${server.address().port}`;
  // This installs the default dispatcher. Node.js 20 lacks the one that NODE_USE_ENV_PROXY selects.
  await fetch(endpoint);
  class EnvHttpProxyAgent {
    dispatch() {
      throw new Error("the proxy has received the request");
    }
  }
  for (const key of [1, 2].map((version) => Symbol.for(`undici.globalDispatcher.${version}`))) {
    const dispatcher = globalThis[key];
    globalThis[key] = new EnvHttpProxyAgent();
    context.after(() => Object.assign(globalThis, { [key]: dispatcher }));
  }
  const isDirect = (noProxy) => {
    process.env.no_proxy = noProxy;
    const stream = new Client({ endpoints: [endpoint], retryTimeoutMs: 0 }).getStream("chat");
    return stream.getMetadata().then(Boolean, () => false);
  };
  for (const noProxy of ["127.0.0.0/8", ".svc, 10.0.0.0/99,fd00::/8 127.0.0.1/32"])
    assert.equal(await isDirect(noProxy), true, noProxy);
  for (const noProxy of ["", "127.0.1.0/24,::/127"]) assert.equal(await isDirect(noProxy), false, noProxy);
});

test("text after a truncated character is the same in each kind of read", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const stream = new Client({ endpoints }).getStream("chat");
  await stream.create();
  const texts = LIVE_READ_MODES.map((liveReadMode) =>
    collectText(new Client({ endpoints, liveReadMode }).getStream(stream.name).readText()),
  );
  const producer = stream.createProducer();
  for (const value of ["\ufeffOne ", Uint8Array.of(0xf0, 0x9f), "\r\nTwo", Uint8Array.of(0xe2)])
    await producer.append(value);
  await producer.close();
  texts.push(
    collectText(stream.readText({ live: false })),
    stream.readTextPage().then(({ data }) => data),
  );
  assert.deepEqual(new Set(await Promise.all(texts)), new Set(["\ufeffOne \ufffd\r\nTwo\ufffd"]));
});
