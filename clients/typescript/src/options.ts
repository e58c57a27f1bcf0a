/**
 * Returns a new token for a stream, or for the prefix of a listing. It is called before the stream's first
 * request, and after each 401. An error is retried like a network error, unless it is a `TailwaterError`.
 */
export type TokenProvider = (streamName: string, signal: AbortSignal) => string | Promise<string>;

/**
 * - `connecting`: no request has a result yet.
 * - `connected`: no request is being retried, and the last one had a response.
 * - `reconnecting`: at least one request or reader is being retried.
 * - `disconnected`: the last retried request was aborted, or exceeded `retryTimeoutMs`.
 */
export type ConnectionState = "connecting" | "connected" | "reconnecting" | "disconnected";

/**
 * - `sse`: each live reader has a response with server-sent events.
 * - `shared`: the live readers with the same token share one such response.
 * - `long-poll`: each live reader sends a request for each chunk.
 */
export type LiveReadMode = "sse" | "shared" | "long-poll";

export interface ClientOptions {
  /** Base URLs of nodes or load balancers, such as `http://127.0.0.1:4437`. */
  endpoints: readonly string[];
  token?: string | TokenProvider;
  /**
   * Returns whether requests, with their tokens, may be sent to a node URL from the cluster's route map.
   * By default, requests are sent only to `endpoints`. A promise counts as `false`.
   */
  isNodeAllowed?: (url: URL) => boolean;
  /** How long a request is retried after its first failure. Default: 60 s. */
  retryTimeoutMs?: number;
  /** Upper limit of the time without received bytes after which a connection is replaced. Default: 30 s. */
  idleTimeoutMs?: number;
  /**
   * Default: `shared` in a browser, `long-poll` if `fetch` cannot stream a response, and otherwise `sse`. The client
   * also falls back to `long-poll` behind a proxy that withholds events.
   */
  liveReadMode?: LiveReadMode;
  /** Called after each failed attempt that will be retried. */
  onRetry?: (error: unknown) => void;
  /** Called when `Client.connectionState` changes. */
  onConnectionStateChange?: (state: ConnectionState) => void;
  fetch?: typeof fetch;
}

export const DEFAULT_RETRY_TIMEOUT_MS = 60_000;
export const DEFAULT_IDLE_TIMEOUT_MS = 30_000;
