import type { AbstractChat, ChatInit, ChatTransport, UIMessage } from "ai";
import { type Chat, ChatController } from "./controller.js";
import { TailwaterChatTransport } from "./transport.js";

/**
 * Returns a subclass of the application's `Chat` class whose `resumeStream` continues a response exactly. Its
 * option `transport` must be a `TailwaterChatTransport`. It uses only public members of `BaseChat`, which may
 * therefore belong to any copy of `ai`.
 */
export function extendChat<C extends new (options: never) => Pick<AbstractChat<UIMessage>, "id" | "stop">>(
  BaseChat: C,
): C {
  const Base = BaseChat as unknown as new (options: ChatInit<UIMessage>) => Chat;
  return class TailwaterChat extends Base {
    constructor(options: ChatInit<UIMessage>) {
      const { transport } = options;
      if (!(transport instanceof TailwaterChatTransport))
        throw new TypeError(
          "the option transport of a class from extendChat must be a TailwaterChatTransport",
        );
      let [stopCount, lookupError]: [number, unknown] = [0, undefined];
      let lookup: AbortController | undefined;
      let editedId: string | undefined;
      const chatTransport: ChatTransport<UIMessage> = {
        sendMessages: (request) => {
          // An edit gets a new ID, so that no device takes a response to the old content for its answer.
          if (editedId !== undefined && request.messageId === editedId)
            this.messages = this.messages.map((message) =>
              message.id === editedId ? { ...message, id: this.generateId() } : message,
            );
          editedId = undefined;
          return transport.sendMessages({ ...request, messages: this.messages, controller });
        },
        // The SDK's own resumption only reports the error of a lookup.
        reconnectToStream: () => Promise.reject(lookupError),
      };
      super({
        ...options,
        transport: chatTransport,
        onToolCall: (event) => controller.onToolCall(event),
        sendAutomaticallyWhen: (state) => controller.sendAutomaticallyWhen(state),
      });
      const { resumeStream, sendMessage, stop } = this;
      const controller: ChatController = new ChatController(
        {
          chat: this,
          callbacks: options,
          getStopCount: () => stopCount,
          reportError(error) {
            lookupError = error;
            return resumeStream();
          },
        },
        transport.getHistory(this.id),
      );
      this.resumeStream = (requestOptions = {}) => {
        lookup = new AbortController();
        return controller.resumeResponse(transport, requestOptions, lookup);
      };
      this.sendMessage = (message, requestOptions) => {
        editedId = message?.messageId;
        return sendMessage(message, requestOptions);
      };
      this.stop = () => {
        stopCount++;
        lookup?.abort();
        return stop();
      };
    }
  } as unknown as C;
}
