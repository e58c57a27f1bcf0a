import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    // The suite must register its tests with this instance of Vitest.
    server: { deps: { inline: ["@durable-streams/server-conformance-tests"] } },
    // These only detect hangs. Tests that measure time set their own timeouts.
    testTimeout: 60_000,
    hookTimeout: 120_000,
  },
});
