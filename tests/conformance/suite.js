// Runs the unmodified official suite against three nodes.

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll, vi } from "vitest";
import { DevCluster } from "../official-client/dev-cluster.js";

const LONG_POLL_TIMEOUT_MS = 2000;

/**
 * Starts a cluster and registers the suite. The nodes take turns serving its requests, except creations,
 * whose `Location` the suite compares with its base URL. `prepareRequest` runs before each request.
 */
export async function registerSuite({ groupCount, settings = [], prepareRequest = async () => {} }) {
  const cluster = await DevCluster.start(
    { after: afterAll },
    {
      groupCount,
      settings: ["node.threads=2", `http.long_poll_timeout=${LONG_POLL_TIMEOUT_MS}ms`, ...settings],
    },
  );
  const baseUrl = cluster.nodes[0].url;
  const sendRequest = globalThis.fetch;
  let requestCount = 0;
  vi.stubGlobal("fetch", async (target, options = {}) => {
    const url = `${target}`;
    if (!url.startsWith(`${baseUrl}/v1/stream/`)) {
      return sendRequest(target, options);
    }
    await prepareRequest(new URL(url), options);
    const nodeIndex = options.method === "PUT" ? 0 : requestCount++ % cluster.nodes.length;
    const response = await sendRequest(url.replace(baseUrl, cluster.nodes[nodeIndex].url), options);
    if (response.status >= 500) {
      // The suite reports only the status.
      console.error(`${options.method ?? "GET"} ${url}: ${await response.clone().text()}`);
    }
    return response;
  });
  runConformanceTests({ baseUrl, longPollTimeoutMs: LONG_POLL_TIMEOUT_MS });
  return cluster;
}
