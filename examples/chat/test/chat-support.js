import { waitUntil } from "../../../clients/typescript/test/support.js";
import { RESPONSE_WORDS } from "../scripted-model.js";

/** Yields only `releasedCount` words, so that each fault occurs at a known position. */
export class GatedModel {
  releasedCount = 0;
  isGenerating = false;
  prompts = [];

  async *generateResponse({ history, prompt, signal }) {
    this.history = history;
    this.signal = signal;
    this.prompts.push(prompt);
    this.isGenerating = true;
    try {
      for (const [index, word] of RESPONSE_WORDS.entries()) {
        await waitUntil(`word ${index} is released`, () => index < this.releasedCount || signal.aborted);
        signal.throwIfAborted();
        yield word;
      }
    } finally {
      this.isGenerating = false;
    }
  }
}

export const joinWords = (wordCount) => RESPONSE_WORDS.slice(0, wordCount).join("");
export const getTexts = (page, selector) =>
  page.$$eval(selector, (elements) => elements.map(({ textContent }) => textContent));
export const waitForText = (page, selector, text) =>
  waitUntil(`${selector} shows ${text}`, async () =>
    (await getTexts(page, selector)).at(-1)?.startsWith(text),
  );
export const getInput = (page) => page.$eval("input", ({ value }) => value);

export async function clickButton(page, selector) {
  await page.bringToFront();
  await waitUntil(`${selector} is enabled`, () => page.$eval(selector, ({ disabled }) => !disabled));
  await page.click(selector);
}
