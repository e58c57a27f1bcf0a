import { registerSuite } from "./suite.js";

await registerSuite({ groupCount: 3072 });
