// A Cloudflare worker with one client for all of its requests.

import { Client } from "./index.js";

const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
let client;
let logStream;

async function* generateValues(values, pauseMs) {
  for (const value of values) {
    yield value;
    await sleep(pauseMs);
  }
}

const HANDLERS = {
  /** Answers before the stream is complete, as a chat's route does. */
  async write({ name, values, pauseMs, writerTimeoutSeconds }, context) {
    const stream = client.getStream(name);
    await stream.create({ writerTimeoutSeconds });
    context.waitUntil(stream.createProducer().pipeFrom(generateValues(values, pauseMs)));
    await logStream.createProducer().append("x");
  },

  /** The runtime cancels these calls when the request ends, and never settles their promises. */
  abandon({ name }) {
    for (let index = 0; index < 100; index++) void client.getStream(name).createProducer().append("lost");
    void logStream.getMetadata();
  },

  delete: ({ name }) => client.getStream(name).delete(),

  async readHistory({ name }) {
    const stream = client.getStream(name);
    let text = "";
    for await (const { data } of stream.readText({ live: false })) text += data;
    return `${text} ${(await stream.readTextPage({ tailBytes: 3 })).data}`;
  },

  async read({ name }) {
    let text = "";
    for await (const { data, closeReason = "" } of client.getStream(name).readText({ waitForCreation: true }))
      text += data + closeReason;
    return text;
  },
};

export default {
  async fetch(request, { ENDPOINT }, context) {
    const token = (name) => (name === "log" ? sleep(20).then(() => "unused") : "unused");
    client ??= new Client({ endpoints: [ENDPOINT], token });
    logStream ??= client.getStream("log");
    const { handler, ...parameters } = await request.json();
    return new Response(await HANDLERS[handler](parameters, context));
  },
};
