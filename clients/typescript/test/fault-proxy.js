import { once } from "node:events";
import { connect, createServer } from "node:net";

/** A TCP proxy to one node that cuts or silences its connections. */
export class FaultProxy {
  /** Returns the number of response bytes after which a new connection is cut. */
  getByteLimit = () => Number.POSITIVE_INFINITY;
  cutCount = 0;
  isRefusing = false;
  refusalCount = 0;
  /** Whether new connections are silent. */
  isSilencing = false;
  #connections = new Set();

  static async start(context, targetUrl) {
    const proxy = new FaultProxy();
    const server = createServer((socket) => proxy.#forwardConnection(socket, new URL(targetUrl).port));
    await once(server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `http://127.0.0.1:${server.address().port}`;
    context.after(() => {
      server.close();
      proxy.cutConnections();
    });
    return proxy;
  }

  get connectionCount() {
    return this.#connections.size;
  }

  cutConnections() {
    for (const { client } of this.#connections) client.destroy();
  }

  /** The open connections stay open, but deliver no more response bytes. */
  silenceConnections() {
    for (const connection of this.#connections) connection.isSilent = true;
  }

  #forwardConnection(client, port) {
    if (this.isRefusing) {
      this.refusalCount++;
      return client.destroy();
    }
    const node = connect({ port, host: "127.0.0.1", noDelay: true });
    const connection = { client, isSilent: this.isSilencing };
    let remainingByteCount = this.getByteLimit();
    this.#connections.add(connection);
    client.setNoDelay().pipe(node);
    client.on("error", () => {});
    client.on("close", () => {
      this.#connections.delete(connection);
      node.destroy();
    });
    node.on("error", () => {});
    node.on("close", () => connection.isSilent || client.end());
    node.on("data", (bytes) => {
      if (connection.isSilent) return;
      client.write(bytes.subarray(0, remainingByteCount));
      remainingByteCount -= bytes.length;
      if (remainingByteCount < 0) {
        this.cutCount++;
        node.destroy();
      }
    });
  }
}
