/**
 * The conditions of writes. A node can execute an abandoned attempt arbitrarily late, so each write names the
 * incarnation that it is meant for, and each creation has a token that a deletion of the name invalidates.
 */

import type { Connection, RetriedRequest } from "./connection.js";
import type { RequestClass } from "./endpoints.js";
import { hasErrorCode, ResponseError, TailwaterError } from "./errors.js";
import { buildStreamPath, parseOffset, type ResultHeaders } from "./protocol.js";
import { RetryState } from "./retry.js";
import { sleep } from "./signals.js";

const CREATION_RETRY_DELAY_MS = 50;

/** One stream among those that have had a name. */
export interface Incarnation {
  /** `Stream-Incarnation`. */
  readonly id: string;
  /** At most the current `Stream-Barrier-Index`. */
  readonly barrierIndex: number;
}

interface NameState {
  /** `undefined` if the name is free. */
  incarnation: Incarnation | undefined;
  creationToken: string;
  metadataVersion: string | null;
}

/** Returns the ID of the incarnation that has issued the token `offset`. */
export function getIncarnationId(offset: string): string {
  return offset.replace(/^0+|_.*/g, "");
}

export function parseBarrierIndex(headers: ResultHeaders): number | undefined {
  const text = headers.get("stream-barrier-index") ?? "";
  return /^\d+$/.test(text) ? Number(text) : undefined;
}

function parseIncarnation(headers: ResultHeaders): Incarnation | undefined {
  const id = headers.get("stream-incarnation");
  const barrierIndex = parseBarrierIndex(headers);
  return id && barrierIndex !== undefined ? { id, barrierIndex } : undefined;
}

function parseNameState(headers: ResultHeaders): NameState {
  const incarnation = parseIncarnation(headers);
  const creationToken = headers.get("stream-creation-token");
  if (creationToken && (incarnation || !headers.get("stream-incarnation")))
    return { incarnation, creationToken, metadataVersion: headers.get("stream-metadata-version") };
  // A response without a token or an offset is not a node's, and is retried.
  if (!creationToken) parseOffset(headers);
  const cause = "the node is older than release 0.3, or a proxy has changed the request or its answer";
  const headerName = creationToken ? "Stream-Barrier-Index" : "Stream-Creation-Token";
  throw new TailwaterError("unsupported_node", `the lookup has no ${headerName} header; ${cause}`);
}

export async function fetchNameState(
  connection: Connection,
  name: string,
  signal?: AbortSignal,
  requestClass: RequestClass = "write",
): Promise<NameState> {
  const request = { method: "HEAD", path: buildStreamPath(name), query: { incarnation: "true" }, signal };
  return connection.sendRequest({ ...request, requestClass }, parseNameState);
}

/** Throws `stream_not_found` if `name` is free. */
export async function fetchIncarnation(
  connection: Connection,
  name = connection.name,
  signal?: AbortSignal,
  requestClass?: RequestClass,
): Promise<Incarnation> {
  return requireIncarnation(await fetchNameState(connection, name, signal, requestClass), name);
}

export function requireIncarnation({ incarnation }: NameState, name: string): Incarnation {
  if (incarnation !== undefined) return incarnation;
  const detail = `stream ${JSON.stringify(name)} does not exist`;
  throw new ResponseError("stream_not_found", detail, 404, new Headers());
}

/**
 * Sends `request` to the incarnation that a lookup finds. A cached one could not be replaced after a refusal,
 * because a browser or a proxy may have sent an earlier copy of `request` that took effect.
 */
export async function sendToIncarnation<T>(
  connection: Connection,
  request: RetriedRequest,
  parseResponse: (headers: ResultHeaders) => T,
): Promise<T> {
  const lookupClass = request.requestClass === "producer" ? "producer" : "write";
  const { id } = await fetchIncarnation(connection, connection.name, undefined, lookupClass);
  const condition = { "Stream-Incarnation": id };
  return connection.sendRequest({ ...request, headers: { ...request.headers, ...condition } }, parseResponse);
}

/** Creates the stream, as a fork if `sourceName` is set, or confirms that it exists. Returns its tail offset. */
export async function sendCreation(
  connection: Connection,
  creationHeaders: Record<string, string>,
  sourceName?: string,
): Promise<string> {
  const { name } = connection;
  let [nameState, sourceIncarnation] = await Promise.all([
    fetchNameState(connection, name),
    sourceName ? fetchIncarnation(connection, sourceName) : undefined,
  ]);
  const parseResponse = (headers: ResultHeaders) => {
    connection.createdIncarnation = parseIncarnation(headers);
    return parseOffset(headers);
  };
  const retryState = new RetryState(connection, undefined);
  let mayHaveCreated = false;
  for (;;) {
    const headers = {
      ...creationHeaders,
      "Stream-Creation-Token": nameState.creationToken,
      ...(sourceIncarnation && { "Stream-Source-Incarnation": sourceIncarnation.id }),
    };
    const request: RetriedRequest = {
      method: "PUT",
      path: buildStreamPath(name),
      headers,
      requestClass: sourceName ? "long-running" : "write",
    };
    try {
      return await connection.sendRequest(request, parseResponse, retryState);
    } catch (error) {
      if (!hasErrorCode(error, "stale_creation_token") || retryState.exceedsTimeout(0)) throw error;
      // The token of an existing stream creates nothing. That of a free name may have created one despite the
      // refusal, because a browser or a proxy may have sent an earlier copy of the request.
      mayHaveCreated ||= nameState.incarnation === undefined;
      retryState.isOutcomeUnknown = mayHaveCreated;
      await sleep(CREATION_RETRY_DELAY_MS, undefined);
      nameState = await fetchNameState(connection, name);
      // An earlier attempt may have created the stream that has been deleted since.
      if (mayHaveCreated && nameState.incarnation === undefined) throw error;
    }
  }
}
