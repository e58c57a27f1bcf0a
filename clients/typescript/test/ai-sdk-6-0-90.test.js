// This version of the AI SDK neither empties the message for a replay, nor passes a signal to a resumption.

import { selectSdkVersion } from "./sdk-version.js";

selectSdkVersion("ai-6-0-90");
await import("./ai-sdk.test.js");
await import("./ai-sdk-tools.test.js");
await import("./ai-sdk-races.test.js");
