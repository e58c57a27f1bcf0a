/**
 * Gives a controller to a chat that has only the transport, as in `useChat({ transport })`. This is the only
 * module that uses private members of the SDK. It finds no chat of another copy of `ai`.
 *
 * It replaces no public method of a chat, because React effects depend on their identity.
 */

import { AbstractChat, type ChatRequestOptions } from "ai";
import { type Chat, type ChatCallbacks, ChatController, type ResumeRoute } from "./controller.js";
import type { RequestHistory } from "./request-history.js";

interface PrivateChat extends ChatCallbacks {
  /** `stop` aborts this. A resumption of the SDK that it no longer names leaves the status unchanged. */
  activeResumeRequest?: { abortController: AbortController };
  stopGeneration: number;
  onError?(error: unknown): void;
  setStatus(change: { status: string; error: unknown }): void;
  /** Calls the transport synchronously. */
  makeRequest(request: { trigger: string } & ChatRequestOptions): Promise<void>;
}

const controllers = new WeakMap<PrivateChat, ChatController>();
/** Set during the synchronous part of `makeRequest`. */
let currentCall: { chat: PrivateChat; resumeRoute?: ResumeRoute } | undefined;
let isInstalled = false;

/** Chats with other transports behave as before. A frozen prototype stays unchanged. */
export function installAdapter(): void {
  if (isInstalled) return;
  isInstalled = true;
  const { makeRequest } = AbstractChat.prototype as unknown as PrivateChat;
  const wrapper: PrivateChat["makeRequest"] = function (this: PrivateChat, request) {
    const [outerCall, call]: [typeof currentCall, typeof currentCall] = [currentCall, { chat: this }];
    currentCall = call;
    const completion = makeRequest.call(this, request);
    currentCall = outerCall;
    const controller = controllers.get(this);
    if (!call.resumeRoute || !controller) return completion;
    const { trigger: _, ...options } = request;
    this.activeResumeRequest = { abortController: new AbortController() };
    return controller.resumeResponse(call.resumeRoute, options, this.activeResumeRequest.abortController);
  };
  Reflect.set(AbstractChat.prototype, "makeRequest", wrapper);
}

/** Returns the controller of the chat that is calling the transport. */
export function adoptCallingChat(history: RequestHistory): ChatController | undefined {
  const chat = currentCall?.chat;
  if (!chat || controllers.has(chat)) return chat && controllers.get(chat);
  const controller = new ChatController(
    {
      chat: chat as unknown as Chat,
      callbacks: { onToolCall: chat.onToolCall, sendAutomaticallyWhen: chat.sendAutomaticallyWhen },
      getStopCount: () => chat.stopGeneration,
      reportError(error) {
        chat.onError?.(error);
        chat.setStatus({ status: "error", error });
      },
    },
    history,
  );
  chat.onToolCall = controller.onToolCall;
  chat.sendAutomaticallyWhen = controller.sendAutomaticallyWhen;
  controllers.set(chat, controller);
  return controller;
}

/** Makes the controller of the calling chat replace the SDK's resumption. */
export function redirectResumption(resumeRoute: ResumeRoute): void {
  if (currentCall) currentCall.resumeRoute = resumeRoute;
}
