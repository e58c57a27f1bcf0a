import { testSdkVersion } from "./ai-sdk/sdk-version.js";

await testSdkVersion("ai-6");
