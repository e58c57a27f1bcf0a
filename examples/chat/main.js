import { createServer } from "node:http";
import { startNotifier } from "./notifier.js";
import { generateResponse } from "./scripted-model.js";
import { createRequestHandler } from "./server.js";

const DEV_ENDPOINTS = "http://127.0.0.1:4437,http://127.0.0.1:4438,http://127.0.0.1:4439";
const endpoints = (process.env.TAILWATER_ENDPOINT ?? DEV_ENDPOINTS).split(",");
const port = Number(process.env.PORT ?? 3000);
const keysPath = process.env.KEYS_FILE;

createServer(createRequestHandler({ endpoints, generateResponse, keysPath })).listen(
  port,
  "127.0.0.1",
  () => {
    console.log(`Open http://127.0.0.1:${port}`);
    console.log(`The nodes need the setting http.cors_origins=http://127.0.0.1:${port}`);
  },
);

const { completion } = await startNotifier({ endpoints, keysPath }).catch((error) => {
  if (error.status !== 401) throw error;
  console.error(`Set KEYS_FILE to the cluster's auth.keys_file. The cluster has answered ${error.message}`);
  process.exit(1);
});
await completion;
