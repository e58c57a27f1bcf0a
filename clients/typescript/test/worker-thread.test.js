// A thread trusts only the certificates of its process, so each test runs `worker-thread-backend.js` in a child.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client } from "@tailwater/client";
import { collectText, generateKeys, startCluster, TEST_OPTIONS } from "./support.js";

const BACKEND_PATH = fileURLToPath(new URL("worker-thread-backend.js", import.meta.url));

test("HTTP/2 in a worker thread", { ...TEST_OPTIONS, skip: !process.getBuiltinModule }, async (context) => {
  const keysDirectory = await generateKeys(context);
  const { endpoints } = await startCluster(context);
  const client = new Client({ endpoints });

  for (const fault of ["cut", "silence", "exit", "untrusted", "patch"]) {
    await context.test(
      `stores each value once and lets the process exit, with the fault ${fault}`,
      async () => {
        const env = fault === "untrusted" ? {} : { NODE_EXTRA_CA_CERTS: join(keysDirectory, "ca.pem") };
        const options = { env, signal: context.signal };
        await promisify(execFile)(
          process.execPath,
          [BACKEND_PATH, endpoints[0], keysDirectory, fault],
          options,
        );
        const texts = [];
        for await (const { name } of client.listStreams({ prefix: `${fault}/` })) {
          texts.push(await collectText(client.getStream(name).readText()));
        }
        assert.deepEqual(texts, Array(300).fill("aé😀"));
      },
    );
  }
});
