/** How the values of a producer become request bodies. */

/** Text stays a string until its request is sent, so that it is encoded directly into the body. */
export type Content = string | Uint8Array;

export interface Encoding<T> {
  contentType: string;
  /** If `mayBeIncomplete`, the end of `value` may be retained until the next call. */
  encodeValue(value: T, mayBeIncomplete: boolean): Content;
  /** Returns the content of a retained end that no value has completed. */
  takeRemainder(): string;
  joinValues(values: Content[]): Content;
}

const textEncoder = new TextEncoder();

const { Buffer: NodeBuffer } = globalThis as { Buffer?: { byteLength(text: string): number } };

/** Returns the size in UTF-8. A string must have no unpaired surrogate. */
export function countBytes(content: Content): number {
  if (typeof content !== "string") return content.length;
  if (NodeBuffer) return NodeBuffer.byteLength(content);
  let byteCount = content.length;
  if (!/[\u0080-\uffff]/.test(content)) return byteCount;
  for (let index = 0; index < content.length; index++) {
    const codeUnit = content.charCodeAt(index);
    if (codeUnit >= 0x80) byteCount += codeUnit < 0x800 || (codeUnit & 0xf800) === 0xd800 ? 1 : 2;
  }
  return byteCount;
}

function joinContents(contents: Content[]): string | Uint8Array<ArrayBuffer> {
  if (contents.every((content) => typeof content === "string")) return contents.join("");
  const bytes = new Uint8Array(contents.reduce((byteCount, content) => byteCount + countBytes(content), 0));
  let position = 0;
  for (const content of contents) {
    if (typeof content === "string") {
      position += textEncoder.encodeInto(content, bytes.subarray(position)).written;
    } else {
      bytes.set(content, position);
      position += content.length;
    }
  }
  return bytes;
}

export function encodeContents(contents: Content[]): Uint8Array<ArrayBuffer> {
  const content = joinContents(contents);
  return typeof content === "string" ? textEncoder.encode(content) : content;
}

export class ByteEncoding implements Encoding<string | Uint8Array> {
  /** A high surrogate that ended the previous value, or the empty string. */
  #highSurrogate = "";

  constructor(readonly contentType: string) {}

  encodeValue(value: string | Uint8Array, mayBeIncomplete: boolean): Content {
    if (value instanceof Uint8Array) {
      if (this.#highSurrogate) throw new TypeError("the value before these bytes has an unpaired surrogate");
      // The copy lets the caller reuse its buffer.
      return new Uint8Array(value);
    }
    if (typeof value !== "string") throw new TypeError("value must be a string or a Uint8Array");
    const text = this.#highSurrogate + value;
    if (!/[\ud800-\udfff]/.test(text)) return text;
    const isIncomplete = mayBeIncomplete && /[\ud800-\udbff]/.test(text.slice(-1));
    const completeText = isIncomplete ? text.slice(0, -1) : text;
    if (/\p{Surrogate}/u.test(completeText)) throw new TypeError("value has an unpaired surrogate");
    this.#highSurrogate = text.slice(completeText.length);
    return completeText;
  }

  takeRemainder(): string {
    const remainder = this.#highSurrogate && "\ufffd";
    this.#highSurrogate = "";
    return remainder;
  }

  joinValues(values: Content[]): Content {
    return (values.length === 1 && values[0]) || joinContents(values);
  }
}

export const JSON_ENCODING: Encoding<unknown> = {
  contentType: "application/json",
  encodeValue(value) {
    const text: string | undefined = JSON.stringify(value);
    if (text === undefined) throw new TypeError(`a message of type ${typeof value} has no JSON form`);
    return `,${text}`;
  },
  takeRemainder: () => "",
  joinValues: (values) => `[${values.join("").slice(1)}]`,
};
