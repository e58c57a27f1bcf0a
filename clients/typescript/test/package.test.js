import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdir, mkdtemp, readdir, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { TEST_OPTIONS } from "./support.js";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("..", import.meta.url));

test("the package installs beside ai 6 and 7, with its README and license", TEST_OPTIONS, async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "tailwater-package-"));
  context.after(() => rm(directory, { recursive: true }));
  const runNpm = (cwd, ...options) =>
    execFileSync("npm", [...options, "--offline", "--ignore-scripts", "--loglevel=error"], {
      cwd,
      encoding: "utf8",
      stdio: "pipe",
    });
  const packDirectory = (path) => join(directory, runNpm(directory, "pack", path).trim());
  const archives = [PACKAGE_DIRECTORY, join(PACKAGE_DIRECTORY, "node_modules/hash-wasm")].map(packDirectory);
  const installWithSdk = async (version) => {
    const projectDirectory = join(directory, version);
    const sdkDirectory = join(projectDirectory, "sdk");
    await mkdir(sdkDirectory, { recursive: true });
    await writeFile(join(projectDirectory, "package.json"), "{}");
    await writeFile(join(sdkDirectory, "package.json"), JSON.stringify({ name: "ai", version }));
    runNpm(projectDirectory, "install", "--no-audit", packDirectory(sdkDirectory), ...archives);
    // Some versions of npm only warn of a conflict among archives, and omit the SDK.
    runNpm(projectDirectory, "ls", "ai");
    return (await readdir(join(projectDirectory, "node_modules/@tailwater/client"))).sort();
  };
  for (const version of ["6.0.304", "7.0.138"])
    assert.deepEqual(await installWithSdk(version), ["LICENSE", "README.md", "dist", "package.json"]);
  // Resumptions have known faults with these.
  for (const version of ["6.0.200", "7.0.0"])
    await assert.rejects(installWithSdk(version), /ERESOLVE|npm ls ai/);
});

test("the manifest for a git URL agrees with the package's", async () => {
  const readManifest = async (path) =>
    JSON.parse(await readFile(join(PACKAGE_DIRECTORY, path, "package.json")));
  const [{ description, files, scripts, devDependencies, ...fields }, manifest] = await Promise.all(
    ["../..", "."].map(readManifest),
  );
  for (const name of ["exports", "main", "module", "types", "typesVersions", ...Object.keys(fields)])
    assert.equal(
      JSON.stringify(fields[name]).replaceAll("clients/typescript/", ""),
      JSON.stringify(manifest[name]),
      name,
    );
  for (const [name, version] of Object.entries(devDependencies))
    assert.equal(version, manifest.devDependencies[name]);
});

const CONSUMER_SOURCE = `
  import { Client, type Producer } from "@tailwater/client";
  import { claimResponse } from "@tailwater/client/ai-sdk";
  const client = new Client({ endpoints: ["http://node.invalid"] });
  export const claim = async (): Promise<Producer<never> | undefined> =>
    (await claimResponse(client, "chat/", { messages: [] })).producer;
  // @ts-expect-error
  const getStream = () => client.getStream(1);
  console.log(client.connectionState, typeof claimResponse);`;

test("the package compiles and loads with each module system", TEST_OPTIONS, async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "tailwater-consumer-"));
  context.after(() => rm(directory, { recursive: true }));
  await mkdir(join(directory, "node_modules/@tailwater"), { recursive: true });
  await symlink(PACKAGE_DIRECTORY, join(directory, "node_modules/@tailwater/client"));
  await symlink(join(PACKAGE_DIRECTORY, "node_modules/@types"), join(directory, "node_modules/@types"));
  const runNode = (...options) =>
    execFileSync(process.execPath, options, { cwd: directory, encoding: "utf8" });
  const compiler = createRequire(new URL("consumer-tools/", import.meta.url)).resolve("typescript/bin/tsc");
  const compileFiles = async (paths, ...options) => {
    for (const path of paths) await writeFile(join(directory, path), CONSUMER_SOURCE);
    runNode(compiler, "--strict", "--skipLibCheck", "--target", "es2022", ...options, ...paths);
  };
  await compileFiles(["node10.ts"], "--module", "commonjs");
  await compileFiles(["node16.cts", "node16.mts"], "--module", "node16");
  await compileFiles(["bundler.mts"], "--module", "preserve");
  // A server's project has no DOM types, and may check those of its dependencies.
  await writeFile(join(directory, "server.ts"), 'export { Client } from "@tailwater/client";');
  runNode(compiler, "--strict", "--target", "es2022", "--lib", "es2022", "--module", "commonjs", "server.ts");
  // Jest, and Node.js before 20.19, cannot require an ES module.
  const canRequireModules = process.features.require_module;
  const commands = [["node10.js"], ["node16.cjs"], ["node16.mjs"], ["bundler.mjs"]];
  if (canRequireModules) commands.push(["--no-experimental-require-module", "node10.js"]);
  for (const command of commands) assert.equal(runNode(...command), "connecting function\n", `${command}`);
  const compareCopies = `import("@tailwater/client").then(({ Client }) => console.log(Client === require("@tailwater/client").Client))`;
  if (canRequireModules) assert.equal(runNode("--eval", compareCopies), "true\n");
});
