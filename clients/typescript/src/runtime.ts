/**
 * Whether one call may depend on a timer, a request or a permit of another. Cloudflare's runtime cancels all work
 * of an incoming request when that ends, without settling its promises, and does not reveal which request is running.
 * See journal/bugs/shared-client-stalls-in-workerd.md.
 */
export const CAN_SHARE_WORK = !("WebSocketPair" in globalThis);

/** Whether this is a page or one of its workers. */
export const IS_BROWSER = "document" in globalThis || "importScripts" in globalThis;
