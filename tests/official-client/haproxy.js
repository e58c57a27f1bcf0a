// Runs HAProxy with the configuration in deploy/haproxy.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";
import { reservePorts, waitUntil } from "./dev-cluster.js";

export const CONFIG_PATH = fileURLToPath(new URL("../../deploy/haproxy/haproxy.cfg", import.meta.url));

/** Returns the status of a GET request, or 0 if the connection fails. */
export function fetchStatus(url) {
  return fetch(url)
    .then((response) => response.text().then(() => response.status))
    .catch(() => 0);
}

/** Starts HAProxy in front of `cluster`. It stops when the test of `context` ends. */
export async function startHaproxy(context, cluster, configPath = CONFIG_PATH) {
  const { port, lock } = await reservePorts();
  context.after(() => lock.close());
  const env = { PATH: `${process.env.PATH}:/usr/sbin`, FRONTEND_ADDRESS: `127.0.0.1:${port}` };
  const tlsPort = port + 1;
  env.TLS_ADDRESS = `127.0.0.1:${tlsPort}`;
  for (const { id, url } of cluster.nodes) env[`NODE_${id}_ADDRESS`] = new URL(url).host;
  const child = spawn("haproxy", ["-db", "-n", "1000", "-f", configPath], {
    env,
    stdio: ["ignore", "ignore", "inherit"],
  });
  context.after(() => child.kill());
  await once(child, "spawn");
  const proxyUrl = `http://${env.FRONTEND_ADDRESS}`;
  await waitUntil("HAProxy forwards requests", async () => {
    assert.equal(child.exitCode, null, "haproxy exited");
    return (await fetchStatus(`${proxyUrl}/readyz`)) === 200;
  });
  return { proxyUrl, tlsPort };
}
