/** Chats of the Vercel AI SDK that read each response from a JSON stream. See docs/ai-sdk.md. */

export { type ClaimedResponse, claimResponse } from "./ai-sdk/claim.js";
export { extendChat } from "./ai-sdk/extend-chat.js";
export { includeContinuedMessage } from "./ai-sdk/header.js";
export { TailwaterChatTransport, type TailwaterChatTransportOptions } from "./ai-sdk/transport.js";
