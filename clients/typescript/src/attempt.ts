import { encodeContents } from "./encoding.js";
import type { HttpResponse } from "./http.js";
import { Abortable, getAbortReason, MAX_TIMER_DELAY_MS } from "./signals.js";

export class IdleTimeoutError extends Error {
  override name = "IdleTimeoutError";
}

/** One HTTP exchange. It is aborted if a single wait exceeds `idleTimeoutMs`. */
export class Attempt extends Abortable {
  readonly #forwardAbort = () => this.abort(getAbortReason(this.parentSignal));
  #rejectWait: ((reason: unknown) => void) | undefined;
  /** Whether the response body has been read to its end, so that there is nothing to abort. */
  #isComplete = false;

  constructor(
    public idleTimeoutMs: number,
    private readonly parentSignal?: AbortSignal | undefined,
  ) {
    super();
    if (parentSignal?.aborted) this.#forwardAbort();
    parentSignal?.addEventListener("abort", this.#forwardAbort);
  }

  /** The timer runs only during this call, so a slow consumer does not cause a timeout. */
  async waitFor<T>(operation: T | Promise<T>, idleTimeoutMs = this.idleTimeoutMs): Promise<T> {
    const timeoutMs = Math.min(idleTimeoutMs, MAX_TIMER_DELAY_MS);
    const deadline = performance.now() + timeoutMs;
    const abortIdle = () => this.abort(new IdleTimeoutError(`no data for ${idleTimeoutMs} ms`));
    let timer = setTimeout(() => {
      // A late timer means that this process has stalled, and may not have read the bytes that arrived.
      timer = setTimeout(abortIdle, Math.min(Math.max(1, 4 * (performance.now() - deadline)), timeoutMs));
    }, timeoutMs);
    try {
      return await new Promise<T>((resolve, reject) => {
        this.#rejectWait = reject;
        if (this.isAborted()) reject(this.signal.reason);
        Promise.resolve(operation).then(resolve, reject);
      });
    } finally {
      clearTimeout(timer);
    }
  }

  /** Returns the next bytes of the body, or `undefined` at its end. */
  async readBytes(response: HttpResponse): Promise<Uint8Array | undefined> {
    const bytes = await this.waitFor(response.readBytes());
    this.#isComplete = bytes === undefined;
    return bytes;
  }

  async readBody(response: HttpResponse): Promise<Uint8Array> {
    const parts: Uint8Array[] = [];
    for (let part = await this.readBytes(response); part; part = await this.readBytes(response))
      parts.push(part);
    return encodeContents(parts);
  }

  async readText(response: HttpResponse): Promise<string> {
    const parts: string[] = [];
    const readPart = this.#createTextReader(response);
    for (let part = await readPart(); part !== undefined; part = await readPart()) parts.push(part);
    return parts.join("");
  }

  /** Returns a function that reads the next complete lines, or `undefined` at the end of the body. */
  createLineReader(response: HttpResponse): () => Promise<string[] | undefined> {
    const readPart = this.#createTextReader(response);
    let partialLine = "";
    return async () => {
      const lines = (await readPart())?.split("\n");
      if (!lines) return undefined;
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      return lines;
    };
  }

  override abort(reason: unknown): void {
    this.#rejectWait?.(reason);
    super.abort(reason);
  }

  release(): void {
    this.parentSignal?.removeEventListener("abort", this.#forwardAbort);
    if (!this.#isComplete) super.abort(undefined);
  }

  #createTextReader(response: HttpResponse): () => Promise<string | undefined> {
    const decoder = new TextDecoder();
    return async () => {
      const bytes = await this.readBytes(response);
      return bytes && decoder.decode(bytes, { stream: true });
    };
  }
}
