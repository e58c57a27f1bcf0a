// Stands for the users' devices behind an edge proxy: reads every response over multiplexed HTTP/2, verifies
// every byte, and records each token's latency.

import { connect } from "node:http2";
import { setTimeout as sleep } from "node:timers/promises";
import { getToken, runWorker, TOKEN_INTERVAL_MS, WARM_UP_MS } from "./workload.js";

const PING_INTERVAL_MS = 1000;
const RECONNECT_DELAY_MS = 20;
const DATA_PREFIX = "event: data\ndata:";

/** For each second of the schedule, the token counts by latency in milliseconds, rounded up. */
const histograms = [];

/** A session that misses two pings in a row is destroyed, which moves its readers to the other nodes. */
function openSession(url) {
  const session = connect(url).on("error", () => {});
  let pendingPingCount = 0;
  session.once("connect", () => {
    session.setLocalWindowSize(64 << 20);
    const timer = setInterval(() => {
      if (pendingPingCount++ === 2 || session.destroyed) return session.destroy();
      session.ping(() => pendingPingCount--);
    }, PING_INTERVAL_MS);
    session.once("close", () => clearInterval(timer));
  });
  return session;
}

class ResponseReader {
  tokenIndex = 0;
  byteCount = 0;
  isClosed = false;
  #text = "";

  constructor(response, clock, settings) {
    Object.assign(this, { response, clock, settings });
  }

  /** Resolves at the end of one SSE response. The text is ASCII without line breaks, so an event has one line. */
  readEvents(session) {
    const request = session.request({
      ":path": `/v1/stream/${this.response.name}?live=sse&offset=${this.byteCount}`,
      authorization: `Bearer ${this.settings.token}`,
    });
    let partialEvent = "";
    request.on("data", (bytes) => {
      const events = (partialEvent + bytes.toString("latin1")).split("\n\n");
      partialEvent = events.pop();
      for (const event of events) {
        if (event.startsWith(DATA_PREFIX))
          this.#verifyText(event.slice(DATA_PREFIX.length, event.lastIndexOf("\nid:")).replace(/^ /, ""));
        else this.isClosed ||= event.includes('"streamClosed":true');
      }
    });
    return new Promise((resolve) => request.on("error", () => {}).once("close", resolve));
  }

  #verifyText(data) {
    const arrivalTime = this.clock.getTime();
    this.byteCount += data.length;
    this.#text += data;
    for (; this.#text !== ""; this.tokenIndex++) {
      const token = getToken(this.response, this.tokenIndex);
      if (this.#text.length < token.length) return;
      if (this.#text.slice(0, token.length) !== token)
        throw new Error(`${this.response.name}: token ${this.tokenIndex} has wrong bytes`);
      this.#text = this.#text.slice(token.length);
      const scheduledTime = this.response.startTime + this.tokenIndex * TOKEN_INTERVAL_MS;
      if (scheduledTime < WARM_UP_MS || scheduledTime >= WARM_UP_MS + this.settings.durationMs) continue;
      const second = Math.floor((scheduledTime - WARM_UP_MS) / 1000);
      const latencyMs = Math.max(0, Math.ceil(arrivalTime - scheduledTime));
      histograms[second] ??= {};
      histograms[second][latencyMs] = (histograms[second][latencyMs] ?? 0) + 1;
    }
  }
}

function createReader(settings, clock) {
  const sessions = settings.endpoints.map(openSession);
  setInterval(() => {
    for (const [index, url] of settings.endpoints.entries()) {
      if (sessions[index].destroyed || sessions[index].closed) sessions[index] = openSession(url);
    }
  }, PING_INTERVAL_MS);
  return async (response) => {
    const reader = new ResponseReader(response, clock, settings);
    for (let attemptCount = 0; !reader.isClosed; attemptCount++) {
      if (attemptCount > 0) await sleep(RECONNECT_DELAY_MS * attemptCount);
      const openSessions = sessions.filter(
        ({ connecting, closed, destroyed }) => !connecting && !closed && !destroyed,
      );
      if (openSessions.length > 0)
        await reader.readEvents(openSessions[(response.seed + attemptCount) % openSessions.length]);
    }
    if (reader.tokenIndex !== response.tokenCount) {
      throw new Error(`${response.name}: read ${reader.tokenIndex} tokens, expected ${response.tokenCount}`);
    }
  };
}

runWorker(createReader, () => ({ histograms }));
