/**
 * The conditions of writes. A node can execute an abandoned attempt arbitrarily late, so each write names the
 * incarnation that it is meant for, and each creation has a token that a deletion of the name invalidates.
 */

import type { Connection, RetriedRequest } from "./connection.js";
import { hasErrorCode, ResponseError } from "./errors.js";
import { buildStreamPath, parseOffset, type ResultHeaders } from "./protocol.js";
import { RetryState } from "./retry.js";
import { sleep } from "./signals.js";

/** Stands for the incarnation at a node that does not support conditions. */
const UNNAMED_INCARNATION = "";
const CREATION_RETRY_DELAY_MS = 50;

interface NameState {
  /** `undefined` if the name is free. */
  incarnation: string | undefined;
  creationToken: string | undefined;
}

/** Returns no header if `value` is empty or absent. */
export function buildCondition(headerName: string, value: string | undefined): Record<string, string> {
  return value ? { [headerName]: value } : {};
}

export function parseIncarnation(headers: ResultHeaders): string | undefined {
  return headers.get("stream-incarnation") ?? undefined;
}

function parseNameState(headers: ResultHeaders): NameState {
  const incarnation = parseIncarnation(headers);
  const creationToken = headers.get("stream-creation-token") ?? undefined;
  if (creationToken) return { incarnation, creationToken };
  // An older node answers as for a plain `HEAD`. A response without an offset is not a node's.
  parseOffset(headers);
  return { incarnation: incarnation ?? UNNAMED_INCARNATION, creationToken };
}

export async function fetchNameState(
  connection: Connection,
  name: string,
  signal?: AbortSignal,
): Promise<NameState> {
  const request = { method: "HEAD", path: buildStreamPath(name), query: { incarnation: "true" }, signal };
  return connection.sendRequest(request, parseNameState);
}

/** Throws `stream_not_found` if `name` is free. */
export async function fetchIncarnation(
  connection: Connection,
  name = connection.name,
  signal?: AbortSignal,
): Promise<string> {
  const { incarnation } = await fetchNameState(connection, name, signal);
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
  const condition = buildCondition("Stream-Incarnation", await fetchIncarnation(connection));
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
    sourceName && fetchIncarnation(connection, sourceName),
  ]);
  const parseResponse = (headers: ResultHeaders) => {
    connection.incarnation = parseIncarnation(headers);
    connection.createdIncarnation = connection.incarnation;
    return parseOffset(headers);
  };
  const retryState = new RetryState(connection, undefined);
  let mayHaveCreated = false;
  for (;;) {
    const headers = {
      ...creationHeaders,
      ...buildCondition("Stream-Creation-Token", nameState.creationToken),
      ...buildCondition("Stream-Source-Incarnation", sourceIncarnation),
    };
    const request = {
      method: "PUT",
      path: buildStreamPath(name),
      headers,
      isLongRunning: Boolean(sourceName),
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
