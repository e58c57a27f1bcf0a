/** Hashes that tell an edit of a user message from a copy that an application has saved with other links. */

import type { UIMessage } from "ai";

/** A data part with a URL may be saved with another one, or with an ID instead. */
const URL_IN_JSON = /"(\/|data:|blob:|\w+:\/\/)/;

export interface MessageVersion {
  id: string;
  textHash: number;
  /** Absent if no file has a name. */
  fileNameHash?: number;
  /** Covers the URLs of files and the values of data parts, which a database may change. */
  attachmentHash: number;
  /** The type and the hash of each data part without a URL, and of each file with a `data:` URL, if there are any. */
  embeddedHashes?: [string, number][];
}

/** A replacer for `JSON.stringify`. A database may reorder the keys of an object. */
function sortKeys(_key: string, value: unknown): unknown {
  if (!value || typeof value !== "object" || Array.isArray(value)) return value;
  return Object.fromEntries(Object.entries(value).sort(([first], [second]) => (first < second ? -1 : 1)));
}

/** Returns a 32-bit FNV-1a hash. */
function hashValues(values: unknown[]): number {
  const json = JSON.stringify(values, sortKeys);
  let hash = 0x811c9dc5;
  for (let index = 0; index < json.length; index++)
    hash = Math.imul(hash ^ json.charCodeAt(index), 0x01000193);
  return hash;
}

export function computeVersion(message: UIMessage | undefined): MessageVersion | undefined {
  if (!message?.id) return undefined;
  const { id, parts = [] } = message;
  const text = parts.map((part) => (part.type === "text" ? part.text : "")).join("");
  const fileNames = parts.flatMap((part) => (part.type === "file" && part.filename) || []);
  const attachments = parts.map((part) => (part.type === "file" ? part.url : "data" in part && part.data));
  const embeddedHashes = parts.flatMap((part, index): [string, number][] => {
    const isEmbedded =
      part.type === "file"
        ? /^data:/.test(part.url)
        : "data" in part && !URL_IN_JSON.test(JSON.stringify(part.data));
    return isEmbedded ? [[part.type, hashValues([attachments[index]])]] : [];
  });
  return {
    id,
    textHash: hashValues([text]),
    ...(fileNames.length > 0 && { fileNameHash: hashValues(fileNames) }),
    attachmentHash: hashValues(attachments),
    ...(embeddedHashes.length > 0 && { embeddedHashes }),
  };
}

/** An application may save a message without its files or their names. */
function hasSameContent(first: MessageVersion, second: MessageVersion): boolean {
  if (first.textHash !== second.textHash) return false;
  const [firstHash, secondHash] = [first.fileNameHash, second.fileNameHash];
  return firstHash === undefined || secondHash === undefined || firstHash === secondHash;
}

/** Returns the types of the embedded parts of `version` that `other` lacks. */
function listExclusiveTypes(version: MessageVersion, other: MessageVersion): string[] {
  const entries = new Set(other.embeddedHashes?.map(String));
  return (version.embeddedHashes ?? []).filter((entry) => !entries.has(String(entry))).map(([type]) => type);
}

/** An application may save a message with fewer or further parts, or with links instead of files. */
function hasReplacedPart(first: MessageVersion, second: MessageVersion): boolean {
  const types = new Set(listExclusiveTypes(first, second));
  return listExclusiveTypes(second, first).some((type) => types.has(type));
}

export function isSameVersion(
  first: MessageVersion | undefined,
  second: MessageVersion | undefined,
): boolean {
  if (!first || !second) return first === second;
  return first.id === second.id && hasSameContent(first, second) && !hasReplacedPart(first, second);
}
