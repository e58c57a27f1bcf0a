// The schedule and the text of every conversation, which producers and readers compute independently.

import { createRandom } from "../test/support.js";

export const TOKEN_INTERVAL_MS = 50;
/** Conversations start during the first two thirds of this time, which is not measured. */
export const WARM_UP_MS = 15_000;
const MAX_TOKEN_LENGTH = 600;

const drawCorpusInteger = createRandom(1);
const WORDS = Array.from({ length: 2000 }, () =>
  drawCorpusInteger(36 ** (2 + drawCorpusInteger(5))).toString(36),
);
const CORPUS = Array.from(
  { length: 50_000 },
  () => WORDS[drawCorpusInteger(1 + drawCorpusInteger(2000))],
).join(" ");

/** Texts of 1 to 600 bytes. A response consists of consecutive ones. */
export const TOKENS = Array.from({ length: 4099 }, () => {
  const start = drawCorpusInteger(CORPUS.length - MAX_TOKEN_LENGTH);
  return CORPUS.slice(start, start + 1 + drawCorpusInteger(MAX_TOKEN_LENGTH));
});

export function getToken({ seed }, tokenIndex) {
  return TOKENS[(seed + tokenIndex) % TOKENS.length];
}

/** Yields consecutive responses of 20 to 500 tokens. Each has its own stream. */
export function* generateResponses(conversationIndex, { durationMs }) {
  const drawInteger = createRandom(1 + (Math.imul(conversationIndex + 1, 0x85ebca6b) >>> 2));
  const endTime = WARM_UP_MS + durationMs;
  for (let startTime = 1000 + drawInteger((WARM_UP_MS * 2) / 3 - 1000); startTime < endTime; ) {
    const tokenCount = Math.min(
      20 + drawInteger(481),
      Math.ceil((endTime - startTime) / TOKEN_INTERVAL_MS) + drawInteger(60),
    );
    yield {
      name: `chat/${conversationIndex}/${startTime}`,
      seed: drawInteger(2 ** 30),
      startTime,
      tokenCount,
    };
    startTime += tokenCount * TOKEN_INTERVAL_MS;
  }
}

/** Milliseconds since the start of the run, on the monotonic clock that all processes share. */
class Clock {
  #timers = new Map();

  constructor(startTime) {
    this.offset = Number(process.hrtime.bigint()) / 1e6 - performance.now() - startTime;
  }

  getTime() {
    return performance.now() + this.offset;
  }

  /** The waits for one millisecond share a timer. */
  waitUntil(time) {
    let timer = this.#timers.get(time);
    if (!timer && time > this.getTime()) {
      timer = new Promise((resolve) =>
        setTimeout(() => resolve(this.#timers.delete(time)), Math.ceil(time - this.getTime())),
      );
      this.#timers.set(time, timer);
    }
    return timer;
  }
}

/**
 * Runs a child process: calls the result of `createHandler` `leadTimeMs` before each response's first token,
 * and sends the result of `buildReport` to the parent.
 */
export function runWorker(createHandler, buildReport) {
  process.once("disconnect", () => process.exit());
  process.once("message", async (settings) => {
    const clock = new Clock(settings.startTime);
    const handleResponse = await createHandler(settings, clock);
    const runConversation = async (conversationIndex) => {
      const results = [];
      for (const response of generateResponses(conversationIndex, settings)) {
        await clock.waitUntil(response.startTime - settings.leadTimeMs);
        results.push(handleResponse(response));
      }
      await Promise.all(results);
    };
    const measureCoreCount = async () => {
      await clock.waitUntil(WARM_UP_MS);
      const initialUsage = process.cpuUsage();
      await clock.waitUntil(WARM_UP_MS + settings.durationMs);
      const { user, system } = process.cpuUsage(initialUsage);
      return (user + system) / 1000 / settings.durationMs;
    };
    const [coreCount] = await Promise.all([
      measureCoreCount(),
      ...settings.conversationIndexes.map(runConversation),
    ]);
    process.send({ coreCount, ...buildReport() });
  });
  process.send("ready");
}
