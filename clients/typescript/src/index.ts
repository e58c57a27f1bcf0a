export { Client, type CreateOptions, Stream } from "./client.js";
export type { ClientOptions, TokenProvider } from "./connection.js";
export * from "./errors.js";
export { Producer, type ProducerOptions } from "./producer.js";
export type { CloseReason, Closure } from "./protocol.js";
export type { Chunk, ReadOptions } from "./reader.js";
