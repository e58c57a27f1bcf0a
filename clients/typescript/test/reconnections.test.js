// What live readers do when their node fails or drains: resume tickets, delays and the choice of the next node.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client } from "@tailwater/client";
import { runInVirtualTime, sleep } from "./ai-sdk/simulation.js";
import { LIVE_READ_MODES, MockNodes, NODE_URLS, startReader } from "./mock-nodes.js";
import { collectText, generateKeys, readNextData, startCluster, TEST_OPTIONS, waitUntil } from "./support.js";

const TICKET_HEADER = "Stream-Resume-Ticket";

/** Returns the time from `endRead` to the next request, if the stream has been idle for `idleTimeMs` by then. */
async function measureReconnectionMs(
  liveReadMode,
  { idleTimeMs, endRead, readerCount = 1, hasAppend = true },
) {
  const nodes = new MockNodes();
  let delaysMs;
  await runInVirtualTime(async () => {
    const client = nodes.createClient({ liveReadMode });
    const stops = Array.from({ length: readerCount }, (_, index) => startReader(client, `${index}`));
    await sleep(15_000);
    if (hasAppend) for (const read of [...nodes.openReads]) read.sendByte();
    await sleep(idleTimeMs);
    const endTimeMs = performance.now();
    nodes.requests.length = 0;
    for (const read of [...nodes.openReads]) endRead(read, nodes);
    await sleep(4000);
    delaysMs = nodes.requests.map(({ timeMs }) => timeMs - endTimeMs);
    for (const stop of stops) stop();
  });
  return delaysMs;
}

const failRead = (read) => read.fail();

for (const mode of LIVE_READ_MODES) {
  test(`only an idle reader waits after a failure, with ${mode}`, TEST_OPTIONS, async (context) => {
    context.mock.method(Math, "random", () => 0.75);
    const measureFirstMs = async (options) => (await measureReconnectionMs(mode, options))[0];
    assert.equal(await measureFirstMs({ idleTimeMs: 10_000, endRead: failRead }), 2250);
    assert.equal(await measureFirstMs({ idleTimeMs: 0, endRead: failRead, hasAppend: false }), 2250);
    assert.equal(await measureFirstMs({ idleTimeMs: 20_000, endRead: failRead }), 3000);
    assert.equal(await measureFirstMs({ idleTimeMs: 9900, endRead: failRead }), 0);
    assert.equal(await measureFirstMs({ idleTimeMs: 10_000, endRead: (read) => read.end() }), 0);
    // The second node is unreachable too.
    const failTwice = (read, nodes) => {
      nodes.buildHeaders = () => assert.notEqual(nodes.requests.length, 1);
      read.fail();
    };
    const delaysMs = await measureReconnectionMs(mode, { idleTimeMs: 10_000, endRead: failTwice });
    assert.deepEqual(delaysMs.slice(0, 2), [2250, 2250]);
  });
}

test("a burst of readers opens in several iterations of the event loop", TEST_OPTIONS, async () => {
  const nodes = new MockNodes();
  const client = nodes.createClient({ liveReadMode: "sse" });
  const stops = Array.from({ length: 1000 }, (_, index) => startReader(client, `${index}`));
  await new Promise(setImmediate);
  const firstCount = nodes.listLiveRequests().length;
  await waitUntil("all reads are open", () => nodes.openReads.size === 1000);
  await Promise.all(stops.map((stop) => stop()));
  assert.ok(firstCount > 0 && firstCount <= 256, `${firstCount} requests in the first iteration`);
});

test("the readers of a shared response wait together, unless one is active", TEST_OPTIONS, async () => {
  const options = { endRead: failRead, readerCount: 5 };
  // A reader that joins replaces the response 20 ms after its start.
  const idleDelaysMs = await measureReconnectionMs("shared", { ...options, idleTimeMs: 10_000 });
  assert.ok(idleDelaysMs[0] > 0 && idleDelaysMs.at(-1) <= idleDelaysMs[0] + 21, `${idleDelaysMs}`);
  const activeDelaysMs = await measureReconnectionMs("shared", { ...options, idleTimeMs: 100 });
  assert.ok(activeDelaysMs.at(-1) <= 21, `${activeDelaysMs}`);
});

async function reopenReads(nodes, endRead = failRead) {
  await waitUntil("a read is open", () => nodes.openReads.size > 0);
  const requestCount = nodes.listLiveRequests().length;
  for (const read of [...nodes.openReads]) endRead(read);
  await waitUntil("the read is reopened", () => nodes.listLiveRequests().length > requestCount);
  return nodes.listLiveRequests().at(-1);
}

for (const liveReadMode of LIVE_READ_MODES) {
  test(
    `a reader sends the latest ticket of its token, with ${liveReadMode}`,
    TEST_OPTIONS,
    async (context) => {
      const nodes = new MockNodes();
      const client = nodes.createClient({ liveReadMode, token: (name) => `token-${name[0]}` });
      context.after(startReader(client, "a1"));
      const getTicket = ({ headers }) => headers[TICKET_HEADER];
      assert.equal(getTicket(await reopenReads(nodes)), undefined);
      for (const ticket of ["first", "second"]) {
        nodes.buildHeaders = () => ({ [TICKET_HEADER]: ticket });
        await reopenReads(nodes, (read) => read.end());
        nodes.buildHeaders = () => ({});
        assert.equal(getTicket(await reopenReads(nodes, (read) => read.end())), ticket);
        assert.equal(getTicket(await reopenReads(nodes)), ticket);
      }
      nodes.requests.length = 0;
      await client.getStream("a2").readTextPage();
      await client.getStream("b1").readTextPage();
      await client.getStream("a2").createProducer().append("a");
      assert.deepEqual(nodes.requests.map(getTicket).slice(0, 2), ["second", undefined]);
      assert.equal(getTicket(nodes.requests.at(-1)), undefined);
    },
  );
}

test("each reader keeps its ticket among more tokens than the client remembers", TEST_OPTIONS, async () => {
  const nodes = new MockNodes();
  nodes.buildHeaders = ({ headers }) => ({ [TICKET_HEADER]: headers.Authorization.slice("Bearer ".length) });
  const client = nodes.createClient({ token: (name) => name });
  const stops = Array.from({ length: 300 }, (_, index) => startReader(client, `${index}`));
  await waitUntil("all reads are open", () => nodes.openReads.size === 300);
  for (const read of [...nodes.openReads]) read.fail();
  await waitUntil("all reads are reopened", () => nodes.requests.length === 600);
  for (const { path, headers } of nodes.requests.slice(300))
    assert.equal(`/v1/stream/${headers[TICKET_HEADER]}`, path);
  await Promise.all(stops.map((stop) => stop()));
});

/** Node 1 leads the only group, and node 2 is its only peer. */
const describeNode = (id, state) => ({
  id,
  url: NODE_URLS[id - 1],
  route: `n${id}`,
  peers: id === 1 ? [2] : [1],
  ready: true,
  ...state,
});
const DRAINING = { ready: false, draining: true };

/** Returns a client with two producers, whose batches make it poll `routeMap`. */
function createRoutedClient(liveReadMode) {
  const nodes = new MockNodes();
  const client = nodes.createClient({ liveReadMode });
  const producers = ["a", "b"].map((name) => client.getStream(name).createProducer());
  const findWriteNode = async () => {
    await Promise.all([...producers, ...producers].map((producer) => producer.append("a")));
    return nodes.requests.findLast(({ method }) => method === "POST").nodeId;
  };
  const findReadNode = async () => {
    const stop = startReader(client);
    await waitUntil("the read is open", () => nodes.openReads.size > 0);
    await stop();
    await waitUntil("the read has ended", () => nodes.openReads.size === 0);
    return nodes.listLiveRequests().at(-1).nodeId;
  };
  const expectNodes = async (answerRoutes, expected) => {
    let pollCount = 0;
    nodes.answerRoutes = (request) => ++pollCount && answerRoutes(request);
    await waitUntil(`the write and read nodes are ${expected}`, async () => {
      const isPolled = pollCount > 0;
      return `${[await findWriteNode(), await findReadNode()]}` === `${expected}` && isPolled;
    });
  };
  return { nodes, expectNodes };
}

const answerMap = (states, fields) => () =>
  Response.json(
    { group_count: 1, leaders: [1], nodes: [1, 2, 3].map((id) => describeNode(id, states[id])), ...fields },
    { headers: { ETag: "1" } },
  );
const answerChanges = (fields) => () =>
  Response.json({ changed_nodes: [], changed_leaders: [], ...fields }, { headers: { ETag: "2" } });

test("routes during a drain", { ...TEST_OPTIONS, concurrency: true }, async (context) => {
  const testMode = async (mode) => {
    const { nodes, expectNodes } = createRoutedClient(mode);
    await expectNodes(answerMap({ 1: DRAINING }), [1, 2]);
    await expectNodes(answerChanges({ tail_nodes: [[0, 3]] }), [1, 3]);
    await expectNodes(() => new Response(null, { status: 304 }), [1, 3]);
    await expectNodes(answerChanges({}), [1, 2]);
    await expectNodes(answerMap({ 1: { ready: false } }), [2, 2]);
    await expectNodes(answerMap({ 3: DRAINING }, { tail_nodes: [[0, 3]] }), [1, 1]);
    nodes.buildHeaders = () => ({ "stream-route": "n2" });
    await expectNodes(answerChanges({ changed_nodes: [describeNode(3)], tail_nodes: [[0, 3]] }), [2, 3]);
  };
  const testProbe = async () => {
    const { nodes, expectNodes } = createRoutedClient("sse");
    await expectNodes(answerMap({ 1: DRAINING }), [1, 2]);
    const refuseFirstNode = (answer) => (request) => {
      if (request.nodeId === 1) throw new TypeError("fetch failed");
      return answer();
    };
    nodes.buildHeaders = refuseFirstNode(() => ({}));
    await expectNodes(refuseFirstNode(answerChanges({})), [2, 2]);
    nodes.buildHeaders = () => ({});
    const answerProbe = ({ nodeId }) =>
      nodeId === 1 ? new Response(null, { status: 503 }) : answerChanges({})();
    await expectNodes(answerProbe, [1, 2]);
  };
  await Promise.all([
    ...LIVE_READ_MODES.map((mode) => context.test(`with ${mode}`, () => testMode(mode))),
    context.test("any response to a probe shows that a draining node is alive", testProbe),
  ]);
});

test("a client with many readers follows the route map without appends", TEST_OPTIONS, async (context) => {
  const nodes = new MockNodes();
  nodes.answerRoutes = answerMap({ 1: DRAINING }, { tail_nodes: [[0, 3]] });
  const client = nodes.createClient({ endpoints: NODE_URLS.slice(0, 1) });
  for (let index = 0; index < 8; index++) context.after(startReader(client, `${index}`));
  await waitUntil("the routes are polled", () => nodes.requests.some(({ path }) => path === "/v1/routes"));
  await waitUntil("a read opens at the tail node", async () => {
    const { route } = await reopenReads(nodes, (read) => read.end());
    return route === "n3";
  });
});

test("a node verifies no signature for the readers of a killed node", TEST_OPTIONS, async (context) => {
  const keysPath = join(await generateKeys(context), "token-keys.json");
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const { keys } = JSON.parse(await readFile(keysPath));
  keys.push({ ...publicKey.export({ format: "jwk" }), alg: "EdDSA", kid: "issuer" });
  await writeFile(keysPath, JSON.stringify({ keys }));
  const encodePart = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
  const createToken = (sub, operations) => {
    const claims = { sub, exp: Math.ceil(Date.now() / 1000) + 3600, tailwater: [{ prefix: "", operations }] };
    const input = `${encodePart({ alg: "EdDSA", kid: "issuer" })}.${encodePart(claims)}`;
    return `${input}.${sign(null, Buffer.from(input), privateKey).toString("base64url")}`;
  };
  const { cluster, endpoints } = await startCluster(context, [`auth.keys_file=${keysPath}`]);
  const token = createToken("backend", ["write", "close", "metrics"]);
  const getCount = async (name) => {
    const response = await fetch(`${endpoints[1]}/metrics`, {
      headers: { Authorization: `Bearer ${token}` },
    });
    return Number(new RegExp(`^tailwater_${name}_total (\\d+)`, "m").exec(await response.text())[1]);
  };
  const stream = new Client({ endpoints: [endpoints[1]], token }).getStream("chat");
  await stream.create();
  const producer = stream.createProducer();
  await producer.append("one");
  // Each client starts at the first node.
  const random = context.mock.method(Math, "random", () => 0);
  const readers = LIVE_READ_MODES.map((liveReadMode) => {
    const options = {
      endpoints: endpoints.slice(0, 2),
      token: createToken(liveReadMode, ["read"]),
      liveReadMode,
    };
    return new Client(options).getStream("chat").readText();
  });
  random.mock.restore();
  assert.deepEqual(await Promise.all(readers.map(readNextData)), ["one", "one", "one"]);
  const signatureCount = await getCount("token_signatures");
  cluster.killNode(0);
  const texts = Promise.all(readers.map(collectText));
  await producer.append(" two");
  await producer.close();
  assert.deepEqual(await texts, [" two", " two", " two"]);
  await waitUntil("the tickets are counted", async () => (await getCount("resume_tickets_accepted")) >= 3);
  assert.equal(await getCount("token_signatures"), signatureCount);
});
