/** Changes of a stream's metadata. Each attempt names a version, so that a late one changes nothing. */

import type { Connection } from "./connection.js";
import { encodeContents, refuseInvalidValue } from "./encoding.js";
import { hasErrorCode, RetryTimeoutError, TailwaterError } from "./errors.js";
import { fetchNameState, getIncarnationId, requireIncarnation } from "./incarnation.js";
import type { StreamEntry } from "./metadata.js";
import { DEFAULT_RETRY_TIMEOUT_MS } from "./options.js";
import { buildStreamPath, generateRequestIdHeader } from "./protocol.js";
import { RetryState } from "./retry.js";
import { sleep } from "./signals.js";

/** The longest random delay before a patch is repeated, after its first and after many conflicts with others. */
const CONFLICT_DELAY_MS = { first: 10, max: 1000 };
/** A stream remembers the request IDs of this many patches, each of which raises its version by one. */
const MAX_RECENT_PATCH_COUNT = 16;

/** An absent key changes nothing, and `null` removes a value. */
export interface MetadataPatch {
  /** Merged into the stream's attributes, also within nested objects. The result may have 1 KiB. */
  attributes?: Record<string, unknown> | null | undefined;
  ttlSeconds?: number | null | undefined;
  expiresAt?: Date | null | undefined;
}

export interface UpdateOptions {
  /**
   * From `getEntry` or a listing. The patch is then applied at most once, and fails with `stale_metadata_version`
   * after any other, or with `outcome_unknown` if that other patch may be an attempt of this call.
   * `undefined`, which `getEntry` returns for an absent stream, is refused.
   */
  ifUnchanged?: StreamEntry | undefined;
  signal?: AbortSignal | undefined;
}

function buildUnknownOutcomeError(cause?: unknown): TailwaterError {
  const detail = "the metadata has changed, possibly by an attempt of this call whose answer was lost";
  return new TailwaterError("outcome_unknown", detail, { cause });
}

export async function sendPatch(
  connection: Connection,
  { attributes, ttlSeconds, expiresAt, ...otherKeys }: MetadataPatch,
  options: UpdateOptions,
): Promise<void> {
  const { ifUnchanged, signal } = options;
  const { name, transport } = connection;
  const [otherKey] = Object.keys(otherKeys);
  if (otherKey)
    throw new TypeError(`a patch has no key ${otherKey}; expected attributes, ttlSeconds or expiresAt`);
  const json = JSON.stringify(
    { attributes, ttl_seconds: ttlSeconds, expires_at: expiresAt },
    refuseInvalidValue,
  );
  const retryState = new RetryState(connection, signal);
  const requestIdHeader = generateRequestIdHeader();
  const sendToVersion = (incarnationId: string, version: string) => {
    const headers = {
      "Content-Type": "application/merge-patch+json",
      "Stream-Incarnation": incarnationId,
      "Stream-Metadata-Version": version,
      ...requestIdHeader,
    };
    const request = { method: "PATCH", path: buildStreamPath(name), headers, body: encodeContents([json]) };
    return connection.sendRequest({ ...request, signal, expectedStatus: 204 }, () => {}, retryState);
  };

  if ("ifUnchanged" in options) {
    if (!ifUnchanged)
      throw new TypeError(
        `ifUnchanged is ${ifUnchanged}, as for a stream that did not exist; omit it for an unconditional update`,
      );
    if (ifUnchanged.metadataVersion === undefined)
      throw new TypeError("ifUnchanged must come from getEntry or a listing, not from getMetadata");
    return sendToVersion(getIncarnationId(ifUnchanged.nextOffset), ifUnchanged.metadataVersion).catch(
      (cause) => {
        if (!hasErrorCode(cause, "stale_metadata_version") || !retryState.isOutcomeUnknown) throw cause;
        throw buildUnknownOutcomeError(cause);
      },
    );
  }

  let nameState = await fetchNameState(connection, name, signal);
  const { id } = requireIncarnation(nameState, name);
  for (let delayMs = CONFLICT_DELAY_MS.first; ; delayMs = Math.min(2 * delayMs, CONFLICT_DELAY_MS.max)) {
    const version = nameState.metadataVersion ?? "0";
    try {
      // If the stream is gone or replaced, the answer to any version tells that.
      return await sendToVersion(id, version);
    } catch (error) {
      if (!hasErrorCode(error, "stale_metadata_version")) throw error;
      if (delayMs > CONFLICT_DELAY_MS.first && retryState.exceedsTimeout(0))
        throw new RetryTimeoutError(transport.options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS, error);
    }
    await sleep(Math.random() * delayMs, signal);
    nameState = await fetchNameState(connection, name, signal);
    const patchCount = BigInt(nameState.metadataVersion ?? 0) - BigInt(version);
    if (retryState.isOutcomeUnknown && patchCount > MAX_RECENT_PATCH_COUNT) throw buildUnknownOutcomeError();
  }
}
