// Signs tokens with the first key of the cluster's `auth.keys_file`, which `tailwater keys generate` makes an HS256 secret.

import { readFileSync } from "node:fs";
import { importJWK, SignJWT } from "jose";

/** Returns a function from a subject and scopes to a token. Without `keysPath`, that returns the empty string. */
export function createTokenSigner(keysPath, lifetimeSeconds) {
  if (!keysPath) return async () => "";
  const [key] = JSON.parse(readFileSync(keysPath, "utf8")).keys;
  return async (subject, ...scopes) =>
    new SignJWT({ tailwater: scopes })
      .setProtectedHeader({ alg: "HS256", kid: key.kid })
      .setSubject(subject)
      .setExpirationTime(Math.ceil(Date.now() / 1000) + lifetimeSeconds)
      .sign(await importJWK(key, "HS256"));
}
