// Runs the tests of tools and cancellation with version 7 of the AI SDK, which the transport imports too.

import { register } from "node:module";

const resolveModule = (specifier, context, resolveNext) =>
  resolveNext(specifier === "ai" ? "ai-7" : specifier, context);
register(`data:text/javascript,export const resolve = ${encodeURIComponent(resolveModule)}`);
await import("./ai-sdk-tools.test.js");
await import("./ai-sdk-races.test.js");
