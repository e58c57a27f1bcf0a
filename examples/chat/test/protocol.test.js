// Pages that use the HTTP API without the client library.

import assert from "node:assert/strict";
import { Client } from "@tailwater/client";
import { FaultProxy } from "../../../clients/typescript/test/fault-proxy.js";
import { waitUntil } from "../../../clients/typescript/test/support.js";
import { testInBrowsers } from "./browser.js";

testInBrowsers("plain HTTP API", async (context, { cluster, endpoints, server, openPage }) => {
  server.on("request", (_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end());
  const page = await openPage();
  const stream = new Client({ endpoints }).getStream("plain");
  await stream.create();
  const producer = stream.createProducer();
  await producer.append("before");
  const url = cluster.getStreamUrl(0, stream.name);
  /** Returns `null` if the node is down or the browser blocks the response. */
  const fetchStatus = (headers = {}) =>
    page.evaluate(
      async (url, headers) => (await fetch(url, { headers }).catch(() => null))?.status ?? null,
      url,
      headers,
    );

  await context.test("a request with trace context passes the preflight", async () => {
    const traceparent = `00-${"1".repeat(32)}-${"2".repeat(16)}-01`;
    assert.equal(await fetchStatus({ traceparent, tracestate: "a=1", baggage: "b=2" }), 200);
  });

  const openTail = (sourceUrl) =>
    page.evaluate((url) => {
      window.source?.close();
      window.source = new EventSource(`${url}?offset=-1&live=sse`);
      window.tail = { text: "", errorCount: 0, isEnded: false };
      source.addEventListener("data", ({ data }) => Object.assign(tail, { text: tail.text + data }));
      source.onerror = () =>
        Object.assign(tail, {
          errorCount: tail.errorCount + 1,
          isEnded: source.readyState === source.CLOSED,
        });
    }, sourceUrl);
  const waitForTail = (description, isSatisfied) =>
    waitUntil(description, async () => {
      const state = await page.evaluate(() => tail);
      assert.ok(!state.isEnded, "the EventSource has stopped reconnecting");
      return isSatisfied(state);
    });

  await context.test("EventSource resumes after its node starts without a quorum", async () => {
    await openTail(url);
    await waitForTail("the first text arrives", ({ text }) => text === "before");
    for (const nodeIndex of [0, 1, 2]) cluster.killNode(nodeIndex);
    await cluster.restartNode(0);
    await waitUntil("the page can read the 503", async () => (await fetchStatus()) === 503);
    const initialCount = await page.evaluate(() => tail.errorCount);
    await waitForTail("another attempt ends", ({ errorCount }) => errorCount > initialCount);
    for (const nodeIndex of [1, 2]) await cluster.restartNode(nodeIndex);
    await producer.append(" after");
    await waitForTail("the second text arrives", ({ text }) => text === "before after");
  });

  await context.test("EventSource resumes after it has reconnected during a loss of quorum", async () => {
    const proxy = await FaultProxy.start(context, endpoints[0]);
    await openTail(url.replace(endpoints[0], proxy.url));
    await waitForTail("the stored text arrives", ({ text }) => text === "before after");
    for (const nodeIndex of [1, 2]) cluster.killNode(nodeIndex);
    await waitUntil("the node refuses reads", async () => (await fetchStatus()) === 503);
    const initialCount = await page.evaluate(() => tail.errorCount);
    proxy.cutConnections();
    await waitForTail("the cut and a reconnection fail", ({ errorCount }) => errorCount >= initialCount + 2);
    for (const nodeIndex of [1, 2]) await cluster.restartNode(nodeIndex);
    await producer.append(" again");
    await waitForTail("the third text arrives", ({ text }) => text === "before after again");
  });
});
