// The driver of the TypeScript client. ../driver_process.py defines the commands.

import { createInterface } from "node:readline";
import { Client } from "../../../clients/typescript/dist/index.js";

const [endpoint, name] = process.argv.slice(2);
const streamsByToken = {};
const handles = {};

async function executeCommand(command) {
  const { operation, token, retry_timeout_seconds, producer, epoch, values, mode, byte_count } = command;
  const options = { endpoints: [endpoint], token, retryTimeoutMs: 1000 * retry_timeout_seconds };
  streamsByToken[token] ??= new Client({ ...options, liveReadMode: mode }).getStream(name);
  const stream = streamsByToken[token];
  switch (operation) {
    case "open": {
      const controller = new AbortController();
      const identity = epoch === null ? undefined : { id: "shared", epoch };
      handles[producer] = {
        controller,
        producer: stream.createProducer({ identity, signal: controller.signal }),
      };
      return "";
    }
    case "append":
      for (const value of values) await handles[producer].producer.submit(value);
      return handles[producer].producer.flush();
    case "cancel":
      handles[producer].controller.abort();
      return "";
    case "fence":
      return stream.fenceAppends();
    case "read": {
      let text = "";
      for await (const { data } of stream.readText({ live: false })) text += data;
      return text;
    }
    case "follow": {
      let bytes = Buffer.alloc(0);
      for await (const { data } of stream.readBytes({ offset: "now", waitForCreation: true })) {
        bytes = Buffer.concat([bytes, data]);
        if (bytes.length >= byte_count) break;
      }
      return bytes.toString("hex");
    }
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  const printAnswer = (answer) => console.log(JSON.stringify({ id: command.id, ...answer }));
  executeCommand(command).then(
    (result) => printAnswer({ result }),
    (error) => printAnswer({ error: `${error}` }),
  );
}
