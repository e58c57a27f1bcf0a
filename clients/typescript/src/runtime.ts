/** Whether this is Cloudflare's runtime. */
export const IS_WORKERD = "WebSocketPair" in globalThis;

/**
 * Whether one call may depend on a timer, a request or a permit of another. Cloudflare's runtime cancels all work
 * of an incoming request when that ends, without settling its promises, and does not reveal which request is running.
 * See journal/bugs/shared-client-stalls-in-workerd.md.
 */
export const CAN_SHARE_WORK = !IS_WORKERD;

/** Whether this is a page or one of its workers. */
export const IS_BROWSER = "document" in globalThis || "importScripts" in globalThis;

/** The `fetch` of React Native returns a response only when that has ended. */
export function isFetchBuffered(): boolean {
  return !("body" in Response.prototype);
}
