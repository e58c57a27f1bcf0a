import { register } from "node:module";

/** A module hook. A specifier that ends in `?copy` loads a second copy of the package, which uses a second copy of `ai`. */
async function resolveAlias(aliases, parentURL, specifier, context, resolveNext) {
  const alias = aliases[specifier.replace("?copy", "")];
  const isCopy = [specifier, context.parentURL].some((name) => name?.endsWith("?copy"));
  const resolution = await (alias ? resolveNext(alias, { ...context, parentURL }) : resolveNext(specifier));
  if (!isCopy || !(alias || specifier.startsWith("."))) return resolution;
  return { ...resolution, url: `${resolution.url}?copy` };
}

/** Runs all AI SDK tests. Imports of `ai`, also those of the transport, load the package `alias`. */
export async function testSdkVersion(alias) {
  const aliases = { ai: alias === "ai-6" ? "ai" : alias, "@ai-sdk/react": `${alias}-react` };
  const source = `export const resolve = (${resolveAlias}).bind(null, ...${JSON.stringify([aliases, import.meta.url])})`;
  register(`data:text/javascript,${encodeURIComponent(source)}`);
  // The tests in virtual time are first, because no connection may exist during them.
  await import("./simulated-conversations.js");
  await import("./differential.js");
  await import("./scenarios.js");
  await import("./stress.js");
}
