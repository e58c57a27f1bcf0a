// The example's entry point.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { generateKeys, startCluster, TEST_OPTIONS } from "../../../clients/typescript/test/support.js";

test("the server names KEYS_FILE if the cluster requires tokens", TEST_OPTIONS, async (context) => {
  const keysPath = `${await generateKeys(context)}/token-keys.json`;
  const { endpoints } = await startCluster(context, [`auth.keys_file=${keysPath}`]);
  const env = { PORT: "0", TAILWATER_ENDPOINT: endpoints.join() };
  const mainPath = fileURLToPath(new URL("../main.js", import.meta.url));
  await assert.rejects(promisify(execFile)(process.execPath, [mainPath], { env, signal: context.signal }), {
    code: 1,
    stderr: /^Set KEYS_FILE /,
  });
});
