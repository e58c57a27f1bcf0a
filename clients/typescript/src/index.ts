export { Client } from "./client.js";
export {
  FencedError,
  ResponseError,
  RetryTimeoutError,
  StreamClosedError,
  TailwaterError,
} from "./errors.js";
export type { Feed, FeedEvent, FeedEventKind, FeedOptions } from "./feeds.js";
export type { ListOptions, NewestOptions, NewestStreams, StreamEntry, StreamMetadata } from "./metadata.js";
export type { MetadataPatch, UpdateOptions } from "./metadata-patch.js";
export type { ClientOptions, ConnectionState, LiveReadMode, TokenProvider } from "./options.js";
export type { Page, PageOptions } from "./pages.js";
export { Producer, type ProducerOptions } from "./producer.js";
export type { CloseReason, Closure } from "./protocol.js";
export type { Chunk, ReadOptions } from "./reader.js";
export { type CreateOptions, type ForkOptions, Stream } from "./stream.js";
