/** The modules of Node.js that this package uses, without a dependency on their type definitions. */

export type NodeHeaders = Record<string, string>;

interface NodeEmitter {
  on<T>(event: string, listener: (value: T) => void): this;
}

export interface NodeRequest extends NodeEmitter {
  end(body: Uint8Array | undefined): void;
  destroy(): void;
}

export interface NodeSession extends NodeEmitter {
  readonly destroyed: boolean;
  readonly alpnProtocol: string | false;
  request(headers: NodeHeaders): NodeRequest;
  setLocalWindowSize(byteCount: number): void;
  close(): void;
  destroy(): void;
  unref(): void;
}

interface NodeWorker extends NodeEmitter {
  postMessage(message: unknown): void;
  unref(): void;
}

export interface NodeModules {
  http: {
    Agent: new (options: object) => object;
    request(url: URL, options: { method: string; headers: NodeHeaders; agent: object }): NodeRequest;
  };
  https: NodeModules["http"];
  http2: { connect(origin: string, options: object): NodeSession };
  net: {
    isIP(address: string): number;
    BlockList: new () => {
      addSubnet(address: string, prefixLength: number, family: string): void;
      check(address: string, family: string): boolean;
    };
  };
  "timers/promises": { setImmediate(): Promise<void> };
  worker_threads: { Worker: new (source: string, options: object) => NodeWorker };
}

interface NodeProcess {
  env: Record<string, string>;
  on?(event: "exit", listener: () => void): void;
  versions?: { undici?: string; deno?: string; bun?: string };
  /** Unlike an import, this is invisible to bundlers. */
  getBuiltinModule?<N extends keyof NodeModules>(name: N): NodeModules[N];
}

export const { process } = globalThis as { process?: NodeProcess };
const { undici, deno, bun } = process?.versions ?? {};
const getBuiltinModule = undici && !deno && !bun ? process?.getBuiltinModule : undefined;

export const hasNodeModules = getBuiltinModule !== undefined;

export function loadNodeModule<N extends keyof NodeModules>(name: N): NodeModules[N] {
  if (!getBuiltinModule) throw new Error(`this runtime has no module ${name}`);
  return getBuiltinModule(name);
}
