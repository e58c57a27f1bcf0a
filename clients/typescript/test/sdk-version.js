import { register } from "node:module";

/** Makes later imports of `ai`, also those of the transport, load the package `alias`. */
export function selectSdkVersion(alias) {
  const source = `export const resolve = (name, context, next) => next(name === "ai" ? "${alias}" : name, context)`;
  register(`data:text/javascript,${encodeURIComponent(source)}`);
  process.env.AI_SDK_ALIAS = alias;
}
