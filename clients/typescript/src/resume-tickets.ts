/** Resume tickets, with which a node accepts a token without verifying its signature again. */

import type { ResultHeaders } from "./protocol.js";
import { IS_BROWSER } from "./runtime.js";

const HEADER_NAME = "Stream-Resume-Ticket";
/**
 * A node of release 0.4 refuses the header in a CORS preflight, which a page cannot tell from a network error. Of
 * consecutive requests without a response, a browser therefore sends every third without the ticket.
 */
const PREFLIGHT_PROBE_INTERVAL = 3;

/** The latest ticket for `token`. */
export class ResumeTicket {
  #value: string | undefined;
  #failureCount = 0;

  constructor(readonly token: string) {}

  buildHeader(): Record<string, string> | undefined {
    const isProbe = IS_BROWSER && (this.#failureCount + 1) % PREFLIGHT_PROBE_INTERVAL === 0;
    return this.#value && !isProbe ? { [HEADER_NAME]: this.#value } : undefined;
  }

  recordFailure(): void {
    this.#failureCount++;
  }

  recordResponse(headers: ResultHeaders): void {
    this.#value = headers.get(HEADER_NAME) ?? (this.buildHeader() && this.#value);
    this.#failureCount = 0;
  }
}
