import { execSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import puppeteer from "puppeteer-core";
import { startCluster, TEST_OPTIONS } from "../../../clients/typescript/test/support.js";

const findProgram = (command) => execSync(command, { encoding: "utf8" }).trim();
const LAUNCH_OPTIONS = {
  Chromium: () => ({
    executablePath: process.env.CHROMIUM ?? findProgram("command -v chromium"),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-component-update",
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
  }),
  Firefox: () => ({
    browser: "firefox",
    executablePath: process.env.FIREFOX ?? findProgram("command -v firefox-esr || command -v firefox"),
  }),
};

/** Registers a test for each browser, with a cluster that allows the origin of a new HTTP `server`. */
export function testInBrowsers(name, runTest, createSettings = () => []) {
  for (const [browserName, getOptions] of Object.entries(LAUNCH_OPTIONS)) {
    test(`${name} in ${browserName}`, TEST_OPTIONS, async (context) => {
      const defaultViewport = { width: 620, height: 340 };
      const browser = await puppeteer.launch({
        ...getOptions(),
        defaultViewport,
        timeout: TEST_OPTIONS.timeout,
      });
      context.after(() => browser.close());
      const server = createServer().listen(0, "127.0.0.1");
      await once(server, "listening");
      context.after(() => server.close().closeAllConnections());
      const origin = `http://127.0.0.1:${server.address().port}`;
      const pageErrors = [];
      const openPage = async (url = origin) => {
        const page = await browser.newPage();
        page.setDefaultTimeout(TEST_OPTIONS.timeout);
        // Firefox also reports each failed connection as a page error.
        page.on(
          "pageerror",
          ({ message }) => message.includes("CORS request did not succeed") || pageErrors.push(message),
        );
        await page.goto(url);
        return page;
      };
      const settings = [`http.cors_origins=${origin}`, ...(await createSettings(context))];
      const { cluster, endpoints } = await startCluster(context, settings);
      await runTest(context, { cluster, endpoints, server, origin, openPage, pageErrors });
    });
  }
}
