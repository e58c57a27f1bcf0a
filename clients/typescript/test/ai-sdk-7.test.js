// Runs the tests of tools and cancellation with version 7 of the AI SDK, which the transport imports too.

import { selectSdkVersion } from "./sdk-version.js";

selectSdkVersion("ai-7");
await import("./ai-sdk-tools.test.js");
await import("./ai-sdk-races.test.js");
await import("./ai-sdk-remounts.test.js");
