import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import tls from "node:tls";

/** Makes this thread trust the certificate authority in `keysDirectory`. */
export function trustKeys(context, keysDirectory) {
  const { createSecureContext } = tls;
  const ca = readFileSync(join(keysDirectory, "ca.pem"));
  tls.createSecureContext = (options) => createSecureContext({ ...options, ca });
  context.after(() => Object.assign(tls, { createSecureContext }));
}

/** A node accepts both HTTP versions in cleartext, so this server only terminates TLS. */
export async function startTlsProxy(context, targetUrl, keysDirectory, protocol) {
  const [cert, key] = ["http.pem", "http-key.pem"].map((name) => readFileSync(join(keysDirectory, name)));
  const server = tls.createServer({ cert, key, ALPNProtocols: protocol && [protocol, "http/1.1"] });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const proxy = { url: `https://127.0.0.1:${server.address().port}`, sessionCount: 0 };
  server.on("secureConnection", (socket) => {
    if (socket.alpnProtocol === "h2") proxy.sessionCount++;
    pipeline(socket, connect(new URL(targetUrl).port, "127.0.0.1"), socket, () => {});
  });
  return proxy;
}
