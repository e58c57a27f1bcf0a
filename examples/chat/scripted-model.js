import { setTimeout as sleep } from "node:timers/promises";

const WORD_INTERVAL_MS = 150;

export const RESPONSE_TEXT = `The server appends each word of this response to a stream, and the page reads that \
stream from the cluster. Reload the page now, or open its address in another tab: the response continues \
there, even next to characters such as é, € or →.

You can also go offline for a moment, or kill the node that the page is reading from. No word is lost or \
repeated. The Stop button closes the stream, which ends the generation on the server too.`;

export const RESPONSE_WORDS = RESPONSE_TEXT.split(/(?=\s)/);

/** Replace this with a model request, which also receives the `prompt`, and the `history` of `{ prompt, response }`. */
export async function* generateResponse({ signal }) {
  for (const word of RESPONSE_WORDS) {
    await sleep(WORD_INTERVAL_MS, undefined, { signal });
    yield word;
  }
}
