import { type Closure, parseClosure } from "./protocol.js";

/** An error that the client does not retry. `code` is the server's error code, or one of the client's. */
export class TailwaterError extends Error {
  override name = "TailwaterError";

  constructor(
    readonly code: string,
    detail: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${detail}`, options);
  }
}

/** The server refused the request. */
export class ResponseError extends TailwaterError {
  override name = "ResponseError";

  constructor(
    code: string,
    detail: string,
    readonly status: number,
    readonly headers: Headers,
  ) {
    super(code, detail);
  }
}

/** The append was refused because the stream is closed. */
export class StreamClosedError extends ResponseError {
  override name = "StreamClosedError";
  readonly closure: Closure = parseClosure(this.headers);
}

/** The append was refused because a producer with the same ID and a higher epoch has appended. */
export class FencedError extends ResponseError {
  override name = "FencedError";
  readonly currentEpoch = Number(this.headers.get("Producer-Epoch"));
}

/** No attempt succeeded within `retryTimeoutMs`. A write may or may not have been stored. */
export class RetryTimeoutError extends TailwaterError {
  override name = "RetryTimeoutError";

  constructor(timeoutMs: number, cause: unknown) {
    super("retry_timeout", `no attempt succeeded in ${timeoutMs} ms; the last error was ${cause}`, { cause });
  }
}

/**
 * Whether `error` is a failure of `fetch` or of a token provider. Next.js and React throw values with a `digest` or a
 * `$$typeof` from those to end a prerendering or to redirect, and must get them back.
 */
export function isNetworkError(error: unknown): boolean {
  return !(error instanceof TailwaterError || "digest" in Object(error) || "$$typeof" in Object(error));
}

export function hasErrorCode(error: unknown, code: string): boolean {
  return error instanceof ResponseError && error.code === code;
}

/** Whether the stream, or the incarnation that the request names, does not exist or is soft-deleted. */
export function isAbsentStream(error: unknown): boolean {
  return ["stream_not_found", "stream_soft_deleted", "stream_recreated"].some((code) =>
    hasErrorCode(error, code),
  );
}

/** Whether this refusal of an append shows that no attempt of its producer can be stored any more. */
export function excludesAllAttempts(error: unknown): boolean {
  return isAbsentStream(error) || error instanceof StreamClosedError || error instanceof FencedError;
}

/** The body of a node's error response. */
export interface Problem {
  code?: string;
  detail?: string;
}

export function buildResponseError(status: number, headers: Headers, problem: Problem): ResponseError {
  const { code = "http_error", detail = `status ${status}` } = problem;
  if (code === "stream_closed") return new StreamClosedError(code, detail, status, headers);
  if (code === "stale_epoch") return new FencedError(code, detail, status, headers);
  return new ResponseError(code, detail, status, headers);
}
