// Requests to the application server.

export const REQUEST_TIMEOUT_MS = 10_000;
export const RETRY_INTERVAL_MS = 1000;

let cachedToken;

export async function callServer(method, path, body) {
  const response = await fetch(path, { method, body, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

export function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** Returns the same token for all streams until it is about to expire, so that their readers share a connection. */
export function fetchToken() {
  if (Date.now() < cachedToken?.renewalTimeMs) return cachedToken.promise;
  const startTimeMs = Date.now();
  const entry = { renewalTimeMs: Number.POSITIVE_INFINITY };
  entry.promise = callServer("GET", "/api/token").then(
    ({ token, lifetimeSeconds }) => {
      entry.renewalTimeMs = startTimeMs + 0.8 * 1000 * lifetimeSeconds;
      return token;
    },
    (error) => {
      entry.renewalTimeMs = 0;
      throw error;
    },
  );
  cachedToken = entry;
  return entry.promise;
}
