// The suite reads right after it writes, so short intervals alone would leave almost every read hot.
// Here each test's first catch-up read, and its first fork, wait until their bytes are only in the bucket.

import { afterAll, beforeEach, expect } from "vitest";
import { waitUntil } from "../official-client/dev-cluster.js";
import { registerSuite } from "./suite.js";

const MIN_COLD_REQUEST_COUNT = 100;

const tieredKinds = new Set();
let coldRequestCount = 0;

/** Returns whether the stream has bytes to move. Tests of expiry measure time, so they are not delayed. */
async function waitUntilCold(origin, streamPath) {
  let hasBytes = false;
  await waitUntil(`${streamPath} is cold`, async () => {
    const response = await fetch(origin + streamPath.replace("/v1/stream/", "/v1/inspect/"));
    const { stream, hot_range, cold_range } = await response.json();
    if (!response.ok || stream.ttl_seconds !== null || stream.expires_at !== null) {
      return true;
    }
    hasBytes = cold_range.start < cold_range.end;
    return hot_range.start === hot_range.end;
  });
  return hasBytes;
}

async function prepareRequest(url, { method = "GET", headers }) {
  const sourcePath = new Headers(headers).get("Stream-Forked-From");
  const isCatchUp = method === "GET" && !url.searchParams.has("live");
  const kind = sourcePath ? "fork" : "read";
  if ((sourcePath || isCatchUp) && !tieredKinds.has(kind)) {
    tieredKinds.add(kind);
    coldRequestCount += Number(await waitUntilCold(url.origin, sourcePath ?? url.pathname));
  }
}

beforeEach(() => tieredKinds.clear());

const cluster = await registerSuite({
  groupCount: 24,
  settings: [
    "tiering.flush_interval=100ms",
    "tiering.hot_retention=0s",
    "tiering.compaction_interval=1s",
    "tiering.gc_grace=0s",
    "tiering.gc_interval=1s",
  ],
  prepareRequest,
});

// Hooks run in reverse order, so the cluster is still up.
afterAll(async () => {
  const { get_count } = await (await fetch(`${cluster.storeUrl}/_stats`)).json();
  console.log(`${coldRequestCount} reads and forks of cold bytes; ${get_count} GET requests to the bucket`);
  expect(coldRequestCount).toBeGreaterThanOrEqual(MIN_COLD_REQUEST_COUNT);
  expect(get_count).toBeGreaterThan(0);
});
