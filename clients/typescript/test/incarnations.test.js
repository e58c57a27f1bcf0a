// Attempts that a node executes after the client has abandoned them, and names that are used again.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { Client, FencedError, RetryTimeoutError, StreamClosedError } from "@tailwater/client";
import { collectChunks, collectText, createGate, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

function buildRefusal(status, code) {
  return new Response(null, { status, headers: { "Stream-Error-Code": code } });
}

/** Fails the next `delayCount` writes, and keeps them for `deliverFirstRequest`. */
class DelayingNetwork {
  delayCount = 0;
  delayedRequests = [];
  /** The arguments of `buildRefusal`, for the answer to a copy of each delayed request. */
  refusal = undefined;

  fetch = async (url, request) => {
    if (this.delayCount === 0 || ["GET", "HEAD"].includes(request.method)) return fetch(url, request);
    this.delayCount--;
    this.delayedRequests.push([url, { ...request, signal: null }]);
    if (this.refusal) return buildRefusal(...this.refusal);
    throw new TypeError("the request is delayed");
  };

  async deliverFirstRequest() {
    await (await fetch(...this.delayedRequests[0])).text();
  }

  waitForDelayedRequest() {
    return waitUntil("a request is delayed", () => this.delayedRequests.length > 0);
  }
}

async function replaceStream(stream) {
  await stream.delete();
  await stream.create();
  await stream.createProducer().append("new text");
}

async function readState(stream) {
  const metadata = await stream.getMetadata();
  return (
    metadata && `${await collectText(stream.readText({ live: false }))}: ${metadata.closeReason ?? "open"}`
  );
}

const WRITES = [
  ["deletion", (stream) => stream.delete(), undefined],
  ["trim", (stream) => stream.trim(4), "text: open"],
  ["closure", (stream) => stream.close("cancelled"), "new text: cancelled"],
  ["append", (stream) => stream.createProducer().append("!"), "new text!: open"],
  ["producer's closure", (stream) => stream.createProducer().close(), "new text: completed"],
];

test("incarnations", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const otherClient = new Client({ endpoints });

  /** `runTest` receives two handles to a stream. Only the writes of `stream` can be delayed. */
  const testStream = (name, runTest) =>
    context.test(name, async () => {
      const network = new DelayingNetwork();
      const options = { endpoints, fetch: network.fetch };
      const client = new Client(options);
      const stream = client.getStream(name);
      await stream.create();
      await stream.createProducer().append("old text");
      await runTest({ network, options, client, stream, otherStream: otherClient.getStream(name) });
    });

  for (const [kind, sendWrite, expectedState] of WRITES) {
    await testStream(`a late ${kind} does not change the next incarnation`, async ({ network, stream }) => {
      network.delayCount = 1;
      await sendWrite(stream);
      await replaceStream(stream);
      await network.deliverFirstRequest();
      assert.equal(await readState(stream), "new text: open");
    });

    await testStream(`${kind} after another handle's replacement`, async ({ stream, otherStream }) => {
      await replaceStream(otherStream);
      await sendWrite(stream);
      assert.equal(await readState(otherStream), expectedState);
    });
  }

  await testStream("a late batch does not change the next incarnation", async ({ network, stream }) => {
    const producers = Array.from({ length: 4 }, () => stream.createProducer());
    // A deletion waits until the producers have their incarnation.
    await stream.delete();
    network.delayCount = Number.POSITIVE_INFINITY;
    const results = Promise.allSettled(producers.map((producer) => producer.append("old")));
    const isBatch = ([url]) => url.includes("/v1/batch");
    await waitUntil("a batch is delayed", () => network.delayedRequests.some(isBatch));
    network.delayCount = 0;
    await results;
    await replaceStream(stream);
    network.delayedRequests = network.delayedRequests.filter(isBatch);
    await network.deliverFirstRequest();
    assert.equal(await readState(stream), "new text: open");
  });

  for (const kind of ["creation", "fork"]) {
    await testStream(`a late ${kind} does not revive a stream`, async ({ network, client, stream }) => {
      const newStream = client.getStream(`${stream.name}/new`);
      network.delayCount = 1;
      await (kind === "fork" ? stream.fork(newStream.name) : newStream.create());
      await newStream.delete();
      await network.deliverFirstRequest();
      assert.equal(await newStream.getMetadata(), undefined);
    });
  }

  for (const isCached of [false, true]) {
    await testStream(
      `a retried deletion, isCached = ${isCached}`,
      async ({ network, client, stream, otherStream }) => {
        network.delayCount = Number.POSITIVE_INFINITY;
        const deletion = (isCached ? stream : client.getStream(stream.name)).delete();
        await network.waitForDelayedRequest();
        await network.deliverFirstRequest();
        await replaceStream(otherStream);
        network.delayCount = 0;
        await deletion;
        assert.equal(await readState(otherStream), "new text: open");
      },
    );
  }

  await testStream("producers without values fail at the next incarnation", async ({ stream }) => {
    const [producer, renewer, watcher] = [0, 1, 2].map(() => stream.createProducer());
    await replaceStream(stream);
    await assert.rejects(producer.append("old"), { code: "stream_recreated" });
    await assert.rejects(renewer.keepAlive(createGate()), { code: "stream_recreated" });
    await waitUntil("the signal is aborted", () => watcher.signal.aborted);
    assert.equal(await readState(stream), "new text: open");
  });

  await context.test("a producer can precede the creation of its stream", async () => {
    const stream = otherClient.getStream("created later");
    const producer = stream.createProducer();
    await stream.create();
    await producer.append("text");
    assert.equal(await readState(stream), "text: open");
  });

  for (const cause of ["timeout", "signal"]) {
    for (const replacesClient of [false, true]) {
      const name = `a read fences a producer after its ${cause}, replacesClient = ${replacesClient}`;
      await testStream(name, async ({ network, options, stream, otherStream }) => {
        const controller = new AbortController();
        const producer = stream.createProducer({ signal: controller.signal });
        await producer.append(" one");
        network.delayCount = Number.POSITIVE_INFINITY;
        if (cause === "timeout") options.retryTimeoutMs = 0;
        else network.waitForDelayedRequest().then(() => controller.abort());
        await assert.rejects(
          producer.append(" two"),
          cause === "timeout" ? RetryTimeoutError : { name: "AbortError" },
        );
        delete options.retryTimeoutMs;
        if (!replacesClient) network.delayCount = 0;
        const nextStream = replacesClient ? otherStream : stream;
        assert.equal(await collectText(nextStream.readText({ live: false })), "old text one");
        await network.deliverFirstRequest();
        await nextStream.createProducer().append(" two");
        assert.equal(await readState(nextStream), "old text one two: open");
      });
    }
  }

  await testStream("a read through other endpoints fences a producer", async ({ network, stream }) => {
    const options = { endpoints: endpoints.slice(0, 1), fetch: network.fetch };
    const producer = new Client(options).getStream(stream.name).createProducer();
    await producer.append(" one");
    [network.delayCount, options.retryTimeoutMs] = [Number.POSITIVE_INFINITY, 0];
    await assert.rejects(producer.append(" two"), RetryTimeoutError);
    const nextStream = new Client({ endpoints: endpoints.slice(1) }).getStream(stream.name);
    assert.equal(await readState(nextStream), "old text one: open");
    await network.deliverFirstRequest();
    assert.equal(await readState(nextStream), "old text one: open");
    network.delayCount = 0;
  });

  /** Fails a producer. `network` then delays its background fence too. */
  async function failAppend(network, name, refusal) {
    const options = { endpoints, fetch: network.fetch };
    const producer = new Client(options).getStream(name).createProducer();
    await producer.append(" one");
    Object.assign(network, { delayCount: Number.POSITIVE_INFINITY, refusal });
    options.retryTimeoutMs = 0;
    await assert.rejects(producer.append(" two"));
  }

  for (const refusal of [
    [503, "no_leader"],
    [401, "token_expired"],
  ]) {
    await testStream(
      `a read fences an append whose copy got ${refusal[1]}`,
      async ({ network, otherStream }) => {
        await failAppend(network, otherStream.name, refusal);
        assert.equal(await readState(otherStream), "old text one: open");
        await network.deliverFirstRequest();
        assert.equal(await readState(otherStream), "old text one: open");
      },
    );
  }

  for (const isCopyEarly of [false, true]) {
    const name = `reads and producers fail until a refused copy is fenced, isCopyEarly = ${isCopyEarly}`;
    await testStream(name, async ({ network, stream, otherStream }) => {
      await failAppend(network, stream.name, [401, "token_expired"]);
      await assert.rejects(readState(stream), { code: "fence_unauthorized" });
      await assert.rejects(stream.createProducer().append(" two"), { code: "fence_unauthorized" });
      if (isCopyEarly) await network.deliverFirstRequest();
      await otherStream.fenceAppends();
      const { length } = await collectText(stream.readText({ live: false }));
      await network.deliverFirstRequest();
      await otherStream.createProducer().append("old text one two three".slice(length));
      assert.equal(await readState(stream), "old text one two three: open");
    });
  }

  await testStream("no producer follows a barrier that a proxy refuses", async ({ network, stream }) => {
    await failAppend(network, stream.name, [401, "token_expired"]);
    const refuseBarrier = async (url, request) =>
      request.headers["Stream-Barrier"] ? new Response(null, { status: 403 }) : fetch(url, request);
    const producer = new Client({ endpoints, fetch: refuseBarrier }).getStream(stream.name).createProducer();
    await assert.rejects(producer.append(" two"), { status: 403 });
  });

  await testStream("a producer whose token may not write blocks no read", async ({ network, stream }) => {
    await failAppend(network, stream.name, [401, "token_insufficient"]);
    assert.equal(await readState(stream), "old text one: open");
  });

  for (const headerName of ["Stream-Barrier-Index", "Stream-Creation-Token"]) {
    await testStream(`no write follows a lookup without ${headerName}`, async ({ otherStream }) => {
      const removeHeader = async (url, request) => {
        const response = await fetch(url, request);
        const headers = new Headers(response.headers);
        headers.delete(headerName);
        // Like the answer to a plain `HEAD` or `GET`.
        headers.set("Stream-Next-Offset", "1_1");
        return new Response(response.body, { status: response.status, headers });
      };
      const stream = new Client({ endpoints, fetch: removeHeader }).getStream(otherStream.name);
      for (const [, sendWrite] of WRITES)
        await assert.rejects(sendWrite(stream), { code: "unsupported_node" });
      assert.equal(await readState(otherStream), "old text: open");
    });
  }

  await testStream("a listing fences a producer", async ({ network, stream }) => {
    await failAppend(network, stream.name);
    const listStreams = () =>
      collectChunks(new Client({ endpoints }).listStreams({ prefix: "a listing fences" }));
    const streams = await listStreams();
    await network.deliverFirstRequest();
    assert.deepEqual(await listStreams(), streams);
  });

  await testStream("a token is refreshed again after a sequence gap", async ({ stream }) => {
    const gapGate = createGate();
    const refusals = ["token_expired", "producer_seq_gap", "token_expired"];
    const refuseOvertakingAppend = async (url, request) => {
      const sequence = request.headers["Producer-Seq"];
      if (sequence === "1") await gapGate;
      const code = sequence === "2" && refusals.shift();
      if (code === "producer_seq_gap") gapGate.resolve();
      return code ? buildRefusal(code === "token_expired" ? 401 : 409, code) : fetch(url, request);
    };
    const client = new Client({ endpoints, fetch: refuseOvertakingAppend, token: async () => "token" });
    const producer = client.getStream(stream.name).createProducer();
    await producer.append(" one");
    await Promise.all([producer.append(" two"), producer.append(" three")]);
    assert.deepEqual([await readState(stream), refusals], ["old text one two three: open", []]);
  });

  await testStream("a reader that cannot send a fence waits for it", async ({ network, stream }) => {
    const options = { endpoints: endpoints.slice(0, 1), fetch: network.fetch };
    const producer = new Client(options).getStream(stream.name).createProducer();
    await producer.append(" one");
    [network.delayCount, options.retryTimeoutMs] = [Number.POSITIVE_INFINITY, 0];
    await assert.rejects(producer.append(" two"), RetryTimeoutError);
    const refuseWrites = async (url, request) =>
      request.method === "POST" ? new Response(null, { status: 401 }) : fetch(url, request);
    const reader = new Client({ endpoints: endpoints.slice(1), fetch: refuseWrites }).getStream(stream.name);
    await assert.rejects(readState(reader), RetryTimeoutError);

    // A client of another cluster neither waits for the fence nor sends it.
    const otherEndpoints = (await startCluster(context)).endpoints;
    const rejectWrites = (url, request) => {
      assert.notEqual(request.method, "POST");
      return fetch(url, request);
    };
    const mirrorClient = new Client({ endpoints: otherEndpoints, fetch: rejectWrites });
    assert.equal(await readState(mirrorClient.getStream(stream.name)), undefined);

    network.delayCount = 0;
    delete options.retryTimeoutMs;
    assert.equal(await readState(reader), "old text one: open");
  });

  for (const [status, expectedCode] of [
    [401, "fence_unauthorized"],
    [404, "http_error"],
  ]) {
    const name = `a read of an open stream fails if its fence gets status ${status} from every sender`;
    await testStream(name, async ({ network, otherStream }) => {
      const refuseLaterWrites = async (url, request) =>
        request.method === "POST" && network.delayedRequests.length > 0
          ? new Response(null, { status })
          : network.fetch(url, request);
      const stream = new Client({ endpoints, fetch: refuseLaterWrites }).getStream(otherStream.name);
      network.delayCount = 1;
      await assert.rejects(stream.createProducer().append(" two"), { status });
      await assert.rejects(readState(stream), { code: expectedCode });
      if (status !== 401) return;
      await network.deliverFirstRequest();
      await fetch(network.delayedRequests[0][0], { method: "POST", headers: { "Stream-Closed": "true" } });
      assert.equal(await readState(stream), "old text two: completed");
    });
  }

  await testStream("a wrong path or a proxy's 404 is not a missing stream", async ({ stream }) => {
    const answerNotFound = async () => new Response(null, { status: 404 });
    for (const options of [{ endpoints: [`${endpoints[0]}/v1`] }, { endpoints, fetch: answerNotFound }]) {
      const misroutedStream = new Client(options).getStream(stream.name);
      await assert.rejects(misroutedStream.delete(), { status: 404 });
      await assert.rejects(misroutedStream.getMetadata(), { status: 404 });
    }
  });

  await testStream("a refused connection needs no fence", async ({ stream }) => {
    const proxy = createServer(async (request, response) => {
      const { status, headers } = await fetch(endpoints[0] + request.url, { method: "HEAD" });
      // This acknowledges an append without storing it.
      response.writeHead(status, { ...Object.fromEntries(headers), connection: "close" }).end();
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    const options = { endpoints: [`http://127.0.0.1:${proxy.address().port}`] };
    const proxiedStream = new Client(options).getStream(stream.name);
    const producer = proxiedStream.createProducer();
    await producer.append(" one");
    await once(proxy.close(), "close");
    options.retryTimeoutMs = 0;
    await assert.rejects(producer.append(" two"), RetryTimeoutError);
    const refuseWrites = async (url, request) =>
      request.method === "POST" ? new Response(null, { status: 401 }) : fetch(url, request);
    const reader = new Client({ endpoints, fetch: refuseWrites }).getStream(stream.name);
    assert.equal(await readState(reader), "old text: open");
  });

  /** Returns a handle whose first write is sent twice, as by a browser, with `runBetween` in between. */
  function createResendingHandle(name, runBetween) {
    let isRepeated = false;
    const repeatWrite = async (url, request) => {
      if (request.method !== "HEAD" && !isRepeated) {
        isRepeated = true;
        await (await fetch(url, request)).text();
        await runBetween();
      }
      return fetch(url, request);
    };
    return new Client({ endpoints, fetch: repeatWrite }).getStream(name);
  }

  for (const [kind, sendWrite] of WRITES) {
    await testStream(`${kind} with a hidden copy changes one incarnation`, async ({ otherStream }) => {
      const stream = createResendingHandle(otherStream.name, () => replaceStream(otherStream));
      await stream.getMetadata();
      await sendWrite(stream).catch((error) => assert.equal(error.code, "stream_recreated"));
      assert.equal(await readState(otherStream), "new text: open");
    });
  }

  await context.test("a hidden copy of a creation revives no stream", async () => {
    const otherStream = otherClient.getStream("hidden creation");
    const stream = createResendingHandle(otherStream.name, () => otherStream.delete());
    await assert.rejects(stream.create(), { code: "stale_creation_token" });
    assert.equal(await otherStream.getMetadata(), undefined);
  });

  await testStream(
    "a creation succeeds after its predecessor's removal",
    async ({ network, stream, otherStream }) => {
      network.delayCount = Number.POSITIVE_INFINITY;
      const creation = stream.create();
      await network.waitForDelayedRequest();
      await otherStream.delete();
      network.delayCount = 0;
      await creation;
      assert.equal(await readState(otherStream), ": open");
    },
  );

  await testStream("the first producer keeps the created incarnation", async ({ stream, otherStream }) => {
    await stream.create();
    await replaceStream(otherStream);
    await assert.rejects(stream.createProducer().append("old"), { code: "stream_recreated" });
    await stream.createProducer().append("!");
    assert.equal(await readState(stream), "new text!: open");
  });

  await testStream("a deletion does not wait for a producer's first append", async ({ stream }) => {
    const appendGate = createGate();
    const delayAppend = async (url, request) => {
      if (request.method === "POST") await appendGate;
      return fetch(url, request);
    };
    const slowStream = new Client({ endpoints, fetch: delayAppend }).getStream(stream.name);
    await slowStream.getMetadata();
    const refusal = assert.rejects(slowStream.createProducer().append("old"), { code: "stream_recreated" });
    const deletion = slowStream.delete();
    await waitUntil("the stream is deleted", async () => !(await stream.getMetadata()));
    await deletion;
    await replaceStream(stream);
    appendGate.resolve();
    await refusal;
  });

  await testStream("flush fences the earlier epochs", async ({ network, stream, otherStream }) => {
    const producer = stream.createProducer({ identity: { id: "job", epoch: 0 } });
    await producer.append(" one");
    // This producer has not failed, so only its successor can fence it.
    network.delayCount = Number.POSITIVE_INFINITY;
    const refusal = assert.rejects(producer.append(" two"), FencedError);
    await network.waitForDelayedRequest();
    const successor = otherStream.createProducer({ identity: { id: "job", epoch: 1 } });
    await successor.flush();
    assert.equal(await readState(otherStream), "old text one: open");
    network.delayCount = 0;
    await refusal;
    await successor.append(" two");
    assert.equal(await readState(otherStream), "old text one two: open");
  });

  await testStream("close returns no earlier offset as final", async ({ stream }) => {
    const identity = { id: "job", epoch: 0 };
    await stream.createProducer({ identity }).pipeFrom(["one", "two"]);
    await assert.rejects(stream.createProducer({ identity }).close(), StreamClosedError);
  });

  await context.test("a listed name with a trailing slash addresses the listed stream", async () => {
    for (const name of ["user/7", "user/7//"]) await otherClient.getStream(name).create();
    for await (const { name } of otherClient.listStreams({ prefix: "user/7/" }))
      await otherClient.getStream(name).delete();
    const remainingStreams = await collectChunks(otherClient.listStreams({ prefix: "user/7" }));
    assert.deepEqual(
      remainingStreams.map(({ name }) => name),
      ["user/7"],
    );
  });
});

test("a name is refused if a proxy has merged its slashes", TEST_OPTIONS, async (context) => {
  const { endpoints } = await startCluster(context);
  const mergeSlashes = (url, options) => fetch(`${url}`.replace(/([^:])\/\//, "$1/"), options);
  for (const name of ["merged//name", "/merged", "merged//"]) {
    const stream = new Client({ endpoints }).getStream(name);
    await stream.create();
    await stream.createProducer().append("text");
    const proxied = new Client({ endpoints, fetch: mergeSlashes }).getStream(name);
    for (const sendRequest of [
      () => proxied.create(),
      () => proxied.createProducer().append("other"),
      () => collectText(proxied.readText({ live: false })),
      () => proxied.delete(),
    ])
      await assert.rejects(sendRequest, { code: "name_changed_by_proxy" });
    assert.equal(await collectText(stream.readText({ live: false })), "text");
  }
});
