/** How a response has ended. The SDK reports most failures in chunks, and then ends its stream normally. */

import type { UIMessageChunk } from "ai";
import type { CloseReason } from "../protocol.js";

/** An `abort` chunk has only the text of its signal's reason, which differs among SDK versions and runtimes. */
const TIMEOUT_PATTERN = /time(d )?out/i;
const FAILED_FINISH_REASONS: unknown[] = ["error", "content-filter"];
const OPEN_PART_CHANGES: Record<string, number> = {
  "text-start": 1,
  "reasoning-start": 1,
  "text-end": -1,
  "reasoning-end": -1,
};

/** Returns the close reason of a response that ends with `chunk`, if that is one of the chunks that end a response. */
export function getChunkOutcome(chunk: UIMessageChunk): CloseReason | undefined {
  if (chunk.type === "error") return "failed";
  if (chunk.type === "abort") return TIMEOUT_PATTERN.test(chunk.reason ?? "") ? "failed" : "cancelled";
  if (chunk.type !== "finish") return undefined;
  return FAILED_FINISH_REASONS.includes(chunk.finishReason) ? "failed" : "completed";
}

export class ResponseOutcome {
  /** For a response that ends after the recorded chunks. */
  closeReason: CloseReason = "completed";
  /** A chat stops reading at an error. After the other failures, a route can continue with another model. */
  #hasError = false;
  #openPartCount = 0;

  recordChunk(chunk: UIMessageChunk): void {
    this.#hasError ||= chunk.type === "error";
    this.#openPartCount += OPEN_PART_CHANGES[chunk.type] ?? 0;
    // The SDK supplies this finish reason if the model's stream ends without one.
    const isTruncated = chunk.type === "finish" && chunk.finishReason === "other" && this.#openPartCount > 0;
    this.closeReason =
      this.#hasError || isTruncated ? "failed" : (getChunkOutcome(chunk) ?? this.closeReason);
  }
}
