import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdir, mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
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
  const [{ description, files, scripts, exports, devDependencies, ...fields }, manifest] = await Promise.all(
    ["../..", "."].map(readManifest),
  );
  for (const [name, value] of Object.entries(fields)) assert.deepEqual(value, manifest[name], name);
  for (const [name, version] of Object.entries(devDependencies))
    assert.equal(version, manifest.devDependencies[name]);
  assert.equal(
    JSON.stringify(exports).replaceAll("clients/typescript/", ""),
    JSON.stringify(manifest.exports),
  );
});
