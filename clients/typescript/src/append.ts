/** An append, and its two wire forms: a request of its own, and an item of `POST /v1/batch`. */

import type { Connection } from "./connection.js";
import { type Content, encodeContents } from "./encoding.js";
import { buildResponseError, type Problem, type ResponseError } from "./errors.js";
import { buildCloseHeaders, buildStreamPath, type CloseReason, type ResultHeaders } from "./protocol.js";
import type { RetryState } from "./retry.js";
import type { RoutedStream } from "./routes.js";
import type { HttpRequest } from "./transport.js";

export interface ProducerIdentity {
  id: string;
  epoch: number;
}

/** What the appends of one producer have in common. */
export class AppendSource implements RoutedStream {
  readonly name: string;
  groupIndex: number | undefined;
  /** The number of its appends without a final result. */
  pendingCount = 0;
  readonly headers: Record<string, string>;
  /** The start of an item's line, or `undefined` if a header would encode or trim a value differently. */
  readonly linePrefix: string | undefined;

  constructor(
    readonly connection: Connection,
    readonly signal: AbortSignal,
    contentType: string,
    { id, epoch }: ProducerIdentity,
  ) {
    this.name = connection.name;
    this.headers = { "Content-Type": contentType, "Producer-Id": `${id}`, "Producer-Epoch": `${epoch}` };
    const entries = Object.entries(this.headers);
    if (entries.every(([, value]) => /^[!-~]([ -~]*[!-~])?$/.test(value))) {
      const fields = Object.fromEntries(entries.map(([name, value]) => [name.toLowerCase(), value]));
      this.linePrefix = JSON.stringify({ stream: this.name, ...fields }).slice(0, -1);
    }
  }
}

/** Every attempt repeats `sequence` and `content` unchanged. */
export interface Append {
  readonly source: AppendSource;
  readonly sequence: number;
  readonly content: Content;
  readonly byteCount: number;
  readonly closeReason: CloseReason | undefined;
  readonly startTime: number;
  /** Whether the node is likely to delay its result, which keeps the connection of its batch occupied. */
  mayBeDelayed: boolean;
  retryState: RetryState | undefined;
  /** Called with the headers of a success, which include `stream-next-offset`. */
  onSuccess(headers: ResultHeaders): void;
  onFailure(error: unknown): void;
}

export function buildSingleRequest({ source, sequence, content, closeReason }: Append): HttpRequest {
  const closeHeaders = closeReason && buildCloseHeaders(closeReason);
  const headers = { ...source.headers, "Producer-Seq": `${sequence}`, ...closeHeaders };
  return { method: "POST", path: buildStreamPath(source.name), headers, body: encodeContents([content]) };
}

export function buildBatchRequest(appends: Append[]): HttpRequest {
  const parts: Content[] = [];
  for (const { source, sequence, content, byteCount, closeReason } of appends) {
    const closeFields = closeReason
      ? `,"stream-closed":true,"stream-close-reason":${JSON.stringify(closeReason)}`
      : "";
    parts.push(
      `${source.linePrefix},"producer-seq":${sequence},"length":${byteCount}${closeFields}}\n`,
      content,
    );
  }
  return { method: "POST", path: "/v1/batch", body: encodeContents(parts) };
}

interface ResultLine {
  index: number;
  status: number;
  problem?: Problem;
  [headerName: string]: unknown;
}

/** The result of one item of a batch. */
export class BatchResult implements ResultHeaders {
  readonly line: ResultLine;

  constructor(text: string) {
    this.line = JSON.parse(text);
  }

  get(headerName: string): string | null {
    const value = this.line[headerName];
    return value === undefined ? null : `${value}`;
  }

  buildError(): ResponseError {
    const { index: _, status, problem, ...fields } = this.line;
    return buildResponseError(status, new Headers(fields as Record<string, string>), problem ?? {});
  }
}
