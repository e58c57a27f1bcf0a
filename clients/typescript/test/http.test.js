import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client } from "@tailwater/client";
import { FaultProxy } from "./fault-proxy.js";
import { collectText, generateKeys, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";
import { startTlsProxy, trustKeys } from "./tls-proxy.js";

test("HTTP modules of Node.js", { ...TEST_OPTIONS, skip: !process.getBuiltinModule }, async (context) => {
  const { endpoints } = await startCluster(context);
  const proxy = await FaultProxy.start(context, endpoints[0]);
  const client = new Client({ endpoints: [proxy.url] });
  const streams = Array.from({ length: 10 }, (_, index) => client.getStream(`http/${index}`));
  for (const stream of streams) await stream.create();
  const producers = streams.map((stream) => stream.createProducer());
  let requestCount = 0;
  subscribe("http.client.request.start", () => requestCount++);
  const countModuleRequests = async (value) => {
    requestCount = 0;
    await Promise.all(producers.map((producer) => producer.append(value)));
    return requestCount;
  };

  await context.test("do not bypass a replaced fetch", async ({ mock }) => {
    mock.method(globalThis, "fetch");
    assert.equal(await countModuleRequests("a"), 0);
  });

  await context.test("do not bypass a replaced dispatcher", async (subtest) => {
    const keys = Object.getOwnPropertySymbols(globalThis).filter((key) =>
      /globalDispatcher/.test(key.description),
    );
    for (const key of keys) {
      const agent = globalThis[key];
      globalThis[key] = { dispatch: (...parameters) => agent.dispatch(...parameters) };
      subtest.after(() => Object.assign(globalThis, { [key]: agent }));
    }
    assert.equal(await countModuleRequests("b"), 0);
  });

  await context.test("carry batches by default, also after silent connections", async () => {
    assert.ok((await countModuleRequests("c")) > 0);
    proxy.silenceConnections();
    assert.ok((await countModuleRequests("d")) > 0);
    for (const stream of streams) assert.equal(await collectText(stream.readText({ live: false })), "abcd");
  });

  await context.test("accept the same header values as fetch", async () => {
    const onRetry = (error) => assert.notEqual(error.code, "ERR_INVALID_CHAR");
    const stream = new Client({ endpoints, token: "from-a-file\r\n", onRetry }).getStream(streams[0].name);
    await Promise.all(streams.map(() => stream.getMetadata()));
    assert.throws(() => stream.createProducer({ identity: { id: "€", epoch: 0 } }), {
      code: "invalid_header_value",
    });
  });

  await context.test("raise no socket error if a read is aborted at the end of its response", async () => {
    await Promise.all(producers.map((producer) => producer.close()));
    for (let roundIndex = 0; roundIndex < 20; roundIndex++) {
      const texts = await Promise.all(streams.map((stream) => collectText(stream.readText())));
      assert.deepEqual(new Set(texts), new Set(["abcd"]));
    }
  });
});

test("TLS with the modules of Node.js", {
  ...TEST_OPTIONS,
  skip: !process.getBuiltinModule,
}, async (context) => {
  const keysDirectory = await generateKeys(context);
  trustKeys(context, keysDirectory);
  const { endpoints } = await startCluster(context);
  const proxy = await FaultProxy.start(context, endpoints[0]);

  for (const protocol of ["h2", "http/1.1", undefined]) {
    await context.test(
      `survives cut and silent connections with the ALPN protocol ${protocol}`,
      async (subtest) => {
        const tlsProxy = await startTlsProxy(subtest, proxy.url, keysDirectory, protocol);
        const client = new Client({ endpoints: [tlsProxy.url] });
        const streams = Array.from({ length: 10 }, (_, index) => client.getStream(`${protocol}/${index}`));
        for (const stream of streams) await stream.create();
        const producers = streams.map((stream) => stream.createProducer());
        const values = ["a", "b", "c", "d".repeat(1_500_000)];
        for (const value of values) {
          if (value === "b") proxy.cutConnections();
          if (value === "c") proxy.silenceConnections();
          await Promise.all(producers.map((producer) => producer.append(value)));
        }
        assert.equal(tlsProxy.sessionCount >= 3, protocol === "h2");
        await streams[0].close("cancelled");
        await assert.rejects(producers[0].append("e"), { code: "stream_closed" });
        assert.equal((await streams[0].getMetadata()).closeReason, "cancelled");
        assert.ok((await collectText(streams[0].readText())) === values.join(""));
        await streams[0].delete();
        assert.equal(await streams[0].getMetadata(), undefined);
      },
    );
  }
});

test("an ended request closes its connection after a garbage collection", TEST_OPTIONS, async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = async () => {
    for (let index = 0; index < 3; index++) await sleep(1).then(runInNewContext("gc"));
  };
  const server = createServer().listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const stream = new Client({ endpoints: [`http://127.0.0.1:${server.address().port}`] }).getStream("open");
  for (const sendsHeaders of [false, true]) {
    const controller = new AbortController();
    const reader = stream.readText({ signal: controller.signal });
    const firstChunk = reader.next().catch(() => {});
    const [, response] = await once(server, "request");
    if (sendsHeaders) {
      response.writeHead(200, { "Content-Type": "text/event-stream" });
      response.write('event:control\ndata:{"streamNextOffset":"0_0"}\n\n');
      await firstChunk;
    }
    await collectGarbage();
    controller.abort();
    await reader.return();
    await waitUntil(`the connection is closed, sendsHeaders = ${sendsHeaders}`, () => response.closed);
  }
});
