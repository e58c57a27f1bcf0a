import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, StreamClosedError } from "@tailwater/client";
import { collectChunks, collectText, createGate, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

const BALANCER_URL = "http://balancer.invalid";
const isBatch = (url) => new URL(url).pathname === "/v1/batch";

/** Returns the lines of a batch, each with its bytes as `text`. */
function parseBatch(body) {
  const items = [];
  for (let rest = Buffer.from(body); rest.length > 0; ) {
    const start = rest.indexOf("\n") + 1;
    const item = JSON.parse(rest.subarray(0, start));
    items.push({ ...item, text: `${rest.subarray(start, start + item.length)}` });
    rest = rest.subarray(start + item.length);
  }
  return items;
}

test("batching across streams", TEST_OPTIONS, async (context) => {
  const { cluster, endpoints } = await startCluster(context);
  const createProducers = async (prefix, length, options) => {
    const client = new Client({ endpoints, ...options });
    const streams = Array.from({ length }, (_, index) =>
      client.getStream(`${prefix}/é${index}${index % 2 ? "/~/a/~/b" : ""}`),
    );
    await Promise.all(streams.map((stream) => stream.create()));
    return { client, streams, producers: streams.map((stream) => stream.createProducer()) };
  };
  const appendToAll = (producers, value) => Promise.all(producers.map((producer) => producer.append(value)));
  const expectTexts = async (streams, expected) => {
    for (const stream of streams) assert.equal(await collectText(stream.readText({ live: false })), expected);
  };

  await context.test("bounds its requests, and merges only unsent values of a backlog", async () => {
    const gate = createGate();
    const counts = { active: 0, peak: 0, appendRequests: 0 };
    const items = [];
    const observeRequest = async (url, request) => {
      counts.peak = Math.max(counts.peak, ++counts.active);
      if (isBatch(url)) items.push(...parseBatch(request.body));
      if (request.method === "POST") await gate.then(() => counts.appendRequests++);
      return fetch(url, request).finally(() => counts.active--);
    };
    const options = { endpoints: [endpoints[0]], fetch: observeRequest };
    const { streams, producers } = await createProducers("backlog", 300, options);
    assert.equal(counts.peak, 64);
    for (const value of "a😀é\n€") await Promise.all(producers.map((producer) => producer.submit(value)));
    gate.resolve();
    await Promise.all(producers.map((producer) => producer.close()));
    const shapes = new Set(items.map((item) => `${item["producer-seq"]}:${item.text}`));
    assert.deepEqual(shapes, new Set(["0:a", "1:😀é\n€", "2:"]));
    assert.ok(counts.appendRequests < 300, `${counts.appendRequests} requests for 900 appends`);
    await expectTexts(streams, "a😀é\n€");
  });

  await context.test("sends a large backlog in batches that a node does not delay as bulk work", async () => {
    const byteCounts = [];
    const measureBatch = (url, request) => {
      if (isBatch(url)) byteCounts.push(request.body.length);
      return fetch(url, request);
    };
    const { streams, producers } = await createProducers("large", 40, { fetch: measureBatch });
    const values = ["a".repeat(30_000), "b".repeat(70_000)];
    for (const value of values) {
      await appendToAll(producers, value);
      const maxByteCount = Math.max(...byteCounts.splice(0));
      assert.ok(maxByteCount > 256 << 10 && maxByteCount <= 512 << 10, `a batch has ${maxByteCount} bytes`);
    }
    await expectTexts(streams, values.join(""));
  });

  await context.test("delays a small batch while the previous one is unfinished", async () => {
    const [gate, firstSend, sendTimes] = [createGate(), createGate(), []];
    let isGated = false;
    const delayBatch = async (url, request) => {
      if (isGated && isBatch(url)) {
        if (sendTimes.push(performance.now()) === 1) firstSend.resolve();
        await gate;
      }
      return fetch(url, request);
    };
    // No route map is available, so that all appends share one queue.
    const fetchUnrouted = (url, request) =>
      new URL(url).pathname === "/v1/routes" ? new Response("", { status: 404 }) : delayBatch(url, request);
    const options = { endpoints: [endpoints[0]], fetch: fetchUnrouted };
    const { streams, producers } = await createProducers("small", 8, options);
    await appendToAll(producers, "a");
    isGated = true;
    const startTime = performance.now();
    const firstAppends = appendToAll(producers.slice(0, 4), "b");
    await firstSend;
    const laterAppends = appendToAll(producers.slice(4), "b");
    await waitUntil("the second batch has left", () => sendTimes.length === 2);
    gate.resolve();
    await Promise.all([firstAppends, laterAppends]);
    assert.ok(sendTimes[1] - startTime >= 20, `the second batch left after ${sendTimes[1] - startTime} ms`);
    await expectTexts(streams, "ab");
  });

  await context.test("gives each item its own result", async () => {
    const { client, streams, producers } = await createProducers("results", 4);
    const jsonStream = client.getStream("results/json");
    await jsonStream.create({ contentType: "application/json" });
    await streams[2].close("cancelled");
    const results = await Promise.allSettled([
      ...producers.map((producer, index) => producer.append(index === 3 ? Buffer.from("€") : "€")),
      jsonStream.createMessageProducer({ identity: { id: "named", epoch: 3 } }).append(["é"]),
    ]);
    assert.deepEqual(
      results.map(({ reason }) => reason?.constructor),
      [undefined, undefined, StreamClosedError, undefined, undefined],
    );
    await expectTexts(streams.toSpliced(2, 1), "€");
    assert.deepEqual((await collectChunks(jsonStream.readMessages({ live: false })))[0].data, [["é"]]);
  });

  await context.test("stores each value once after cut, foreign and failed responses", async () => {
    const faults = [
      (text) => new Response(text.slice(0, text.length / 2)),
      () => new Response("<html>\n"),
      () => new Response("", { status: 520 }),
    ];
    const corruptResponse = async (url, request) => {
      const response = await fetch(url, request);
      return isBatch(url) && faults.length > 0 ? faults.shift()(await response.text()) : response;
    };
    const { streams, producers } = await createProducers("corrupt", 20, { fetch: corruptResponse });
    await Promise.all(producers.map((producer) => producer.pipeFrom("abc")));
    assert.equal(faults.length, 0);
    await expectTexts(streams, "abc");
  });

  await context.test("sends single appends if a proxy refuses batches", async () => {
    const refuseBatch = async (url, request) =>
      isBatch(url) ? new Response("", { status: 404 }) : fetch(url, request);
    const { streams, producers } = await createProducers("refusal", 20, { fetch: refuseBatch });
    await Promise.all(producers.map((producer) => producer.pipeFrom("abc")));
    await expectTexts(streams, "abc");
  });

  await context.test("sends each append with its stream's token", async () => {
    const token = (name) => `parity-${name.at(-1) % 2}`;
    const matches = new Set();
    const checkToken = (url, { headers: { Authorization, ...headers }, ...request }) => {
      for (const { stream } of isBatch(url) ? parseBatch(request.body) : []) {
        matches.add(Authorization === `Bearer ${token(stream)}`);
      }
      return fetch(url, { ...request, headers });
    };
    await appendToAll((await createProducers("tokens", 20, { token, fetch: checkToken })).producers, "a");
    assert.deepEqual(matches, new Set([true]));
  });

  for (const [name, options, getExpectedUrl] of [
    ["configured nodes", {}, (node) => `${node.url}/v1/batch`],
    [
      "allowed nodes",
      { endpoints: [BALANCER_URL], isNodeAllowed: () => true },
      (node) => `${node.url}/v1/batch`,
    ],
    [
      "a load balancer",
      { endpoints: [BALANCER_URL] },
      (node) => `${BALANCER_URL}/v1/batch?route=${node.route}`,
    ],
  ]) {
    await context.test(`batches by leader with ${name}`, async () => {
      const origins = new Set();
      const batchUrls = new Map();
      const observeRequest = (url, request) => {
        origins.add(new URL(url).origin);
        for (const { stream } of isBatch(url) ? parseBatch(request.body) : []) batchUrls.set(stream, url);
        return fetch(url.replace(BALANCER_URL, endpoints[0]), request);
      };
      const { producers } = await createProducers(name, 40, { ...options, fetch: observeRequest });
      await waitUntil("every batch is sent to its streams' leader", async () => {
        batchUrls.clear();
        await appendToAll(producers, "a");
        const { nodes } = await (await fetch(`${endpoints[0]}/v1/routes`)).json();
        for (const [streamName, url] of batchUrls) {
          const { leader } = await (await fetch(`${endpoints[0]}/v1/inspect/${streamName}`)).json();
          if (url !== getExpectedUrl(nodes.find(({ id }) => id === leader) ?? {})) return false;
        }
        return new Set(batchUrls.values()).size > 1;
      });
      if (name === "a load balancer") assert.deepEqual(origins, new Set([BALANCER_URL]));
    });
  }

  await context.test("takes a promise from isNodeAllowed for a refusal", async () => {
    const urls = [];
    const recordUrl = (url, request) =>
      urls.push(url) && fetch(url.replace(BALANCER_URL, endpoints[0]), request);
    const options = { endpoints: [BALANCER_URL], isNodeAllowed: async () => false, fetch: recordUrl };
    const { producers } = await createProducers("promise", 20, options);
    await waitUntil("the routes are polled three times", async () => {
      await appendToAll(producers, "a");
      return urls.filter((url) => url.startsWith(`${BALANCER_URL}/v1/routes`)).length >= 3;
    });
    assert.deepEqual(new Set(urls.map((url) => new URL(url).origin)), new Set([BALANCER_URL]));
  });

  await context.test("applies the changes of the route map", async () => {
    const whole = await (await fetch(`${endpoints[0]}/v1/routes`)).json();
    const [first, second] = whole.nodes;
    const leaders = whole.leaders.map(() => first.id);
    const changes = {
      changed_nodes: [second],
      changed_leaders: leaders.map((_, group) => [group, second.id]),
    };
    const routeKeys = [];
    const answerPolls = async (url, request) => {
      const { pathname, searchParams } = new URL(url);
      if (pathname !== "/v1/routes") {
        routeKeys.push(searchParams.get("route"));
        return fetch(url.replace(BALANCER_URL, endpoints[0]), request);
      }
      return searchParams.has("since")
        ? Response.json(changes, { headers: { ETag: '"2"' } })
        : Response.json({ ...whole, nodes: [first], leaders }, { headers: { ETag: '"1"' } });
    };
    const options = { endpoints: [BALANCER_URL], fetch: answerPolls };
    const { producers } = await createProducers("changes", 20, options);
    await waitUntil("appends go to the new leader", async () => {
      await appendToAll(producers, "a");
      return routeKeys.includes(second.route);
    });
  });

  await context.test("uses the leaders that results name while the route map is stale", async () => {
    const whole = await (await fetch(`${endpoints[0]}/v1/routes`)).json();
    const nodes = whole.nodes.map((node) => ({ ...node, ready: true }));
    const routeKeys = new Set();
    let staleMap = { ...whole, nodes, leaders: whole.leaders.map(() => nodes[0].id) };
    const answerPolls = async (url, request) => {
      const { pathname, searchParams } = new URL(url);
      if (pathname === "/v1/routes") {
        const body = staleMap ?? { changed_nodes: [], changed_leaders: [] };
        staleMap = undefined;
        return Response.json(body, { headers: { ETag: '"1"' } });
      }
      routeKeys.add(searchParams.get("route"));
      const response = await fetch(url.replace(BALANCER_URL, endpoints[0]), request);
      // Only the lines of a batch may name a leader.
      if (!isBatch(url) && request.method === "POST") {
        const headers = [...response.headers].filter(([name]) => name !== "stream-route");
        return new Response(response.body, { status: response.status, headers });
      }
      return response;
    };
    const { producers } = await createProducers("stale", 40, {
      endpoints: [BALANCER_URL],
      fetch: answerPolls,
    });
    await waitUntil("appends go to another node", async () => {
      await appendToAll(producers, "a");
      return routeKeys.has(nodes[1].route) || routeKeys.has(nodes[2].route);
    });
  });

  await context.test("falls back on a peer of an unready leader", async () => {
    const whole = await (await fetch(`${endpoints[0]}/v1/routes`)).json();
    const [first, second, third] = whole.nodes.map((node) => ({ ...node, ready: true }));
    const nodes = [{ ...first, ready: false, peers: [third.id] }, second, third];
    const routeKeys = new Set();
    const answerPolls = async (url, request) => {
      const { pathname, searchParams } = new URL(url);
      if (pathname === "/v1/routes") {
        return Response.json({ ...whole, nodes, leaders: whole.leaders.map(() => first.id) });
      }
      routeKeys.add(searchParams.get("route"));
      return fetch(url.replace(BALANCER_URL, endpoints[0]), request);
    };
    const options = { endpoints: [BALANCER_URL], fetch: answerPolls };
    const { producers } = await createProducers("peers", 20, options);
    await waitUntil("appends go to the peer", async () => {
      await appendToAll(producers, "a");
      return routeKeys.has(third.route);
    });
    assert.deepEqual(routeKeys, new Set([null, third.route]));
  });

  await context.test("sends no append to an allowed node that is unreachable", async () => {
    const directPaths = [];
    const reachOnlyBalancer = async (url, request) => {
      if (url.startsWith(BALANCER_URL)) return fetch(url.replace(BALANCER_URL, endpoints[0]), request);
      directPaths.push(new URL(url).pathname);
      throw new TypeError("fetch failed");
    };
    const options = { endpoints: [BALANCER_URL], isNodeAllowed: () => true, fetch: reachOnlyBalancer };
    const { producers } = await createProducers("unreachable", 20, options);
    await waitUntil("the nodes are probed twice", () =>
      appendToAll(producers, "a").then(() => directPaths.length > 3),
    );
    assert.deepEqual(new Set(directPaths), new Set(["/v1/routes"]));
  });

  await context.test("stores each value once across kill -9", async () => {
    const { streams, producers } = await createProducers("kill", 60);
    const values = Array.from({ length: 40 }, (_, index) => `${index} `);
    const appendValues = async (producer, producerIndex) => {
      for (const [index, value] of values.entries()) {
        if (producerIndex === 0 && index === 20) cluster.killNode(0);
        await producer.append(value);
      }
    };
    await Promise.all(producers.map(appendValues));
    await expectTexts(streams, values.join(""));
  });
});
