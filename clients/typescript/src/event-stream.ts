/** Responses with server-sent events. */

import type { Attempt } from "./attempt.js";
import type { HttpResponse } from "./http.js";

/** The query of a request for events. */
export const EVENT_STREAM_QUERY = { live: "sse", heartbeat: "2" };

export interface ServerEvent {
  type: string;
  /** Empty in a heartbeat. */
  data: string;
}

/** Yields the complete events of each received part. From now on, `attempt` times out if the heartbeats stop. */
export async function* readEvents(
  response: HttpResponse,
  attempt: Attempt,
  maxIdleTimeoutMs: number,
): AsyncGenerator<ServerEvent[]> {
  const { headers } = response;
  if (!headers.get("Content-Type")?.startsWith("text/event-stream"))
    throw new Error("the response is not an event stream");
  // This allows for one lost heartbeat. A server that does not confirm the interval uses a longer one.
  const intervalSeconds = Number(headers.get("Stream-Heartbeat-Interval")) || Number.POSITIVE_INFINITY;
  const heartbeatTimeoutMs = Math.max(attempt.idleTimeoutMs, (2 * intervalSeconds + 1) * 1000);
  attempt.idleTimeoutMs = Math.min(heartbeatTimeoutMs, maxIdleTimeoutMs);
  const readLines = attempt.createLineReader(response);
  let [type, dataLines]: [string, string[]] = ["", []];
  for (let lines = await readLines(); lines; lines = await readLines()) {
    const events: ServerEvent[] = [];
    for (const line of lines) {
      if (line.startsWith("event:")) type = line.slice("event:".length).trim();
      if (line.startsWith("data:")) dataLines.push(line.slice("data:".length));
      if (line !== "") continue;
      events.push({ type, data: dataLines.join("\n") });
      [type, dataLines] = ["", []];
    }
    if (events.length > 0) yield events;
  }
}
