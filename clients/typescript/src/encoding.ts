/** How the values of a producer become request bodies. */

/** Text stays a string until its request is sent, so that it is encoded directly into the body. */
export type Content = string | Uint8Array;

export interface EncodingState {
  /** A high surrogate that ended the previous value, or the empty string. */
  highSurrogate: string;
}

/** Has no state of its own, so that all producers share it. */
export interface Encoding<T> {
  /** Returns a request body. If `mayBeIncomplete`, the end of `value` may stay in `state` until the next call. */
  encodeValue(value: T, mayBeIncomplete: boolean, state: EncodingState): Content;
  joinValues(values: Content[]): Content;
  /** The bytes that `joinValues` removes for each value after the first. */
  readonly overlapBytes: number;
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

function isText(content: Content): content is string {
  return typeof content === "string";
}

export function encodeContents(
  contents: Content[],
  maxByteCount = contents.reduce((byteCount, content) => byteCount + countBytes(content), 0),
): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(maxByteCount);
  let position = 0;
  for (const content of contents) {
    if (isText(content)) {
      position += textEncoder.encodeInto(content, bytes.subarray(position)).written;
    } else {
      bytes.set(content, position);
      position += content.length;
    }
  }
  return bytes.subarray(0, position);
}

export const BYTE_ENCODING: Encoding<string | Uint8Array> = {
  encodeValue(value, mayBeIncomplete, state) {
    if (value instanceof Uint8Array) {
      if (state.highSurrogate) throw new TypeError("the value before these bytes has an unpaired surrogate");
      // The copy lets the caller reuse its buffer.
      return new Uint8Array(value);
    }
    if (typeof value !== "string") throw new TypeError("value must be a string or a Uint8Array");
    const text = state.highSurrogate + value;
    if (!/[\ud800-\udfff]/.test(text)) return text;
    const isIncomplete = mayBeIncomplete && /[\ud800-\udbff]/.test(text.slice(-1));
    const completeText = isIncomplete ? text.slice(0, -1) : text;
    if (/\p{Surrogate}/u.test(completeText)) throw new TypeError("value has an unpaired surrogate");
    state.highSurrogate = text.slice(completeText.length);
    return completeText;
  },
  joinValues: (values) => (values.every(isText) ? values.join("") : encodeContents(values)),
  overlapBytes: 0,
};

/** A replacer that refuses the values that `JSON.stringify` would turn into `null` or `{}`. */
export function refuseInvalidValue(this: Record<string, unknown>, key: string, value: unknown): unknown {
  const source = this[key] instanceof Date ? this[key] : value;
  const isNumeric = typeof source === "number" || source instanceof Date;
  const hasEntries = (source instanceof Map || source instanceof Set) && source.size > 0;
  if (hasEntries || (isNumeric && !Number.isFinite(Number(source))))
    throw new TypeError(`${key || "the value"} is ${source}, which has no JSON form`);
  return value;
}

export const JSON_ENCODING: Encoding<unknown> = {
  encodeValue(value) {
    const text: string | undefined = JSON.stringify(value);
    if (text === undefined) throw new TypeError(`a message of type ${typeof value} has no JSON form`);
    // A replacer disables the fast path of `JSON.stringify`, so it runs only if a value may have been replaced.
    if (/null|\{\}/.test(text)) JSON.stringify(value, refuseInvalidValue);
    return `[${text}]`;
  },
  joinValues: (values) => `[${values.map((value) => value.slice(1, -1)).join()}]`,
  overlapBytes: 1,
};
