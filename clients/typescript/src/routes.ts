/** The cluster's route map. A missing or stale route costs one hop, because any node serves any stream. */

import { Endpoint, normalizeUrl } from "./endpoints.js";
import { ResponseError } from "./errors.js";
import { getStoredName } from "./protocol.js";
import { isRetryable } from "./retry.js";
import { CAN_SHARE_WORK, IS_BROWSER } from "./runtime.js";
import type { HttpRequest, Transport } from "./transport.js";

const POLL_INTERVAL_MS = 1000;
const MIN_ROUTED_READER_COUNT = 8;
/** Applies after a refusal, as by a server without routes or for a token without the operation `routes`. */
const REFUSED_POLL_INTERVAL_MS = 30_000;
/** The group index of every stream while the client has no route map. */
const NO_GROUP = -1;

interface NodeDescription {
  id: number;
  url: string;
  ready: boolean;
  /** The node is not ready, but still leads its groups. */
  draining?: boolean;
  route: string;
  /** The IDs of the nodes with which it shares a group. */
  peers?: number[];
}

interface RouteMap {
  group_count: number;
  /** A name that contains it is hashed only through its first occurrence. */
  partition_delimiter?: string | null;
  nodes: NodeDescription[];
  /** The node ID for each group. */
  leaders: number[];
  /** Each is a group and the ID of the node at which its new live reads open. */
  tail_nodes?: [number, number][];
}

/** The answer to a poll that names the client's map. */
interface RouteChanges extends Pick<RouteMap, "tail_nodes"> {
  changed_nodes: NodeDescription[];
  /** Each is a group and its leader's node ID. */
  changed_leaders: [number, number][];
}

function applyChanges(base: RouteMap, changes: RouteChanges): RouteMap {
  const nodes = new Map([...base.nodes, ...changes.changed_nodes].map((node) => [node.id, node]));
  const leaders = new Map(changes.changed_leaders);
  return {
    ...base,
    nodes: [...nodes.values()],
    leaders: base.leaders.map((leader, group) => leaders.get(group) ?? leader),
    tail_nodes: changes.tail_nodes,
  };
}

/** The caller keeps this object, so that the name is hashed once. */
export interface RoutedStream {
  readonly name: string;
  groupIndex: number | undefined;
}

/** The import is dynamic, so that a page that writes to one stream at a time does not load it. */
async function loadHashFunction(): Promise<(name: string) => bigint> {
  const hasher = await (await import("hash-wasm")).createXXHash3();
  return (name) => BigInt(`0x${hasher.init().update(name).digest()}`);
}

/** The endpoints of a node and of its peers, as far as they are ready or draining. */
interface Leader {
  id: number;
  endpoint: Endpoint | undefined;
  peers: Endpoint[];
}

const acceptsRequests = ({ failure }: Endpoint) => !failure;
const acceptsLiveReads = ({ failure, isDraining }: Endpoint) => !failure && !isDraining;

export class RouteTable {
  #hashName: ((name: string) => bigint) | undefined;
  /** Indexed by group. */
  #leaders: (Leader | undefined)[] = [];
  #leadersByRouteKey = new Map<string, Leader>();
  #tailEndpointsByGroup = new Map<number, Endpoint | undefined>();
  /** For each ready or draining node, its endpoints in order of preference. The key is its route key and URL. */
  #nodeEndpoints = new Map<string, Endpoint[]>();
  #routeMap: { content: RouteMap; entityTag: string | null } | undefined;
  #nextPollTime = 0;
  #liveReaderCount = 0;
  readonly #polledEndpoints = new Set<Endpoint>();

  constructor(private readonly transport: Transport) {}

  /**
   * Returns the endpoint of the stream's leader, or else of one of its peers, which forward without further packets,
   * or else the current one.
   */
  selectEndpoint(stream: RoutedStream): Endpoint {
    return this.#findReplica(this.#findGroup(stream), acceptsRequests) ?? this.transport.endpoints.current;
  }

  /** Like `selectEndpoint` for a new live read, which prefers the group's tail node and avoids draining nodes. */
  selectLiveEndpoint(stream: RoutedStream | undefined): Endpoint {
    const groupIndex = stream ? this.#findGroup(stream) : NO_GROUP;
    const tailEndpoint = this.#tailEndpointsByGroup.get(groupIndex);
    if (tailEndpoint && acceptsLiveReads(tailEndpoint)) return tailEndpoint;
    const { current, all } = this.transport.endpoints;
    return (
      this.#findReplica(groupIndex, acceptsLiveReads) ??
      (current.isDraining ? all.find(acceptsLiveReads) : undefined) ??
      current
    );
  }

  #findGroup(stream: RoutedStream): number {
    if (!this.#hashName || this.#leaders.length === 0) return NO_GROUP;
    stream.groupIndex ??= Number(this.#hashName(this.#getKey(stream.name)) % BigInt(this.#leaders.length));
    return stream.groupIndex;
  }

  #findReplica(groupIndex: number, isUsable: (endpoint: Endpoint) => boolean): Endpoint | undefined {
    const leader = groupIndex === NO_GROUP ? undefined : this.#leaders[groupIndex];
    if (leader?.endpoint && isUsable(leader.endpoint)) return leader.endpoint;
    const peers = leader?.peers.filter(isUsable) ?? [];
    return peers[groupIndex % peers.length];
  }

  /** Uses the node in a response's `Stream-Route`, until a poll changes the leader of the stream's group. */
  recordLeader({ groupIndex }: RoutedStream, routeKey: string | null): void {
    const leader = routeKey === null ? undefined : this.#leadersByRouteKey.get(routeKey);
    if (
      !leader?.endpoint ||
      !this.#routeMap ||
      groupIndex === undefined ||
      groupIndex >= this.#leaders.length
    )
      return;
    this.#leaders[groupIndex] = leader;
    this.#routeMap.content.leaders[groupIndex] = leader.id;
  }

  /** Returns the partition key of `name`, or else all of it. */
  #getKey(name: string): string {
    const [storedName, delimiter] = [getStoredName(name), this.#routeMap?.content.partition_delimiter];
    const index = delimiter ? storedName.indexOf(delimiter) : -1;
    return delimiter && index >= 0 ? storedName.slice(0, index + delimiter.length) : storedName;
  }

  /**
   * Counts a live reader until the returned function is called. With many, a backend polls the route map although it
   * appends nothing.
   */
  addLiveReader(): () => void {
    this.#liveReaderCount++;
    return () => void this.#liveReaderCount--;
  }

  /** Precedes a live read. The token of a single stream would be refused, which suspends the routes of appends too. */
  refreshLiveRoutes(): void {
    const { token } = this.transport.options;
    if (
      this.#liveReaderCount >= MIN_ROUTED_READER_COUNT &&
      typeof token !== "function" &&
      !IS_BROWSER &&
      CAN_SHARE_WORK
    )
      this.refreshRoutes(token);
  }

  /**
   * Starts a poll if one is due. There is no timer, so an idle client sends nothing. A failed endpoint is
   * polled too, and receives appends again only after it has responded.
   */
  refreshRoutes(token: string | undefined): void {
    if (performance.now() < this.#nextPollTime) return;
    this.#nextPollTime = performance.now() + POLL_INTERVAL_MS;
    const failedEndpoints = [...this.#nodeEndpoints.values()].flat().filter(({ failure }) => failure);
    for (const endpoint of [this.transport.endpoints.current, ...failedEndpoints]) {
      if (!this.#polledEndpoints.has(endpoint)) void this.#pollEndpoint(endpoint, token);
    }
  }

  async #pollEndpoint(endpoint: Endpoint, token: string | undefined): Promise<void> {
    this.#polledEndpoints.add(endpoint);
    try {
      const routeMap = await this.#fetchRouteMap(endpoint, token);
      this.#hashName ??= await loadHashFunction().catch((error) => {
        // This runtime has no WebAssembly compiler, or cannot resolve the package.
        this.#nextPollTime = Number.POSITIVE_INFINITY;
        throw error;
      });
      this.#applyRouteMap(routeMap);
    } catch (error) {
      if (endpoint.isDraining && error instanceof ResponseError) endpoint.failure = undefined;
      if (!isRetryable(error) && endpoint === this.transport.endpoints.current) {
        this.#leaders = [];
        this.#nextPollTime = performance.now() + REFUSED_POLL_INTERVAL_MS;
      }
    } finally {
      this.#polledEndpoints.delete(endpoint);
    }
  }

  async #fetchRouteMap(endpoint: Endpoint, token: string | undefined): Promise<RouteMap> {
    // A concurrent poll can replace the map before the changes to this one arrive.
    const base = this.#routeMap;
    const request: HttpRequest = { method: "GET", path: "/v1/routes" };
    if (base?.entityTag) {
      request.headers = { "If-None-Match": base.entityTag };
      request.query = { since: base.entityTag };
    }
    const attempt = this.transport.startAttempt(0, 0);
    try {
      const response = await this.transport.fetchResponse(endpoint, request, token, attempt);
      const body = JSON.parse(await attempt.readText(response));
      const content = base && body.changed_leaders ? applyChanges(base.content, body) : body;
      this.#routeMap = { content, entityTag: response.headers.get("ETag") };
    } catch (error) {
      if (!(error instanceof ResponseError && error.status === 304 && this.#routeMap)) throw error;
      endpoint.failure = undefined;
    } finally {
      attempt.release();
    }
    return this.#routeMap.content;
  }

  #applyRouteMap({ nodes, leaders, tail_nodes: tailNodes = [] }: RouteMap): void {
    const nodeEndpoints = new Map<string, Endpoint[]>();
    const endpointsById = new Map<number, Endpoint | undefined>();
    for (const endpoint of this.transport.endpoints.all) endpoint.isDraining = false;
    for (const node of nodes.filter(({ ready, draining }) => ready || draining)) {
      const key = `${node.route} ${node.url}`;
      const endpoints = this.#nodeEndpoints.get(key) ?? this.#createEndpoints(node);
      nodeEndpoints.set(key, endpoints);
      for (const endpoint of endpoints) endpoint.isDraining = !node.ready;
      endpointsById.set(node.id, endpoints.find(acceptsRequests));
    }
    this.#nodeEndpoints = nodeEndpoints;
    this.#tailEndpointsByGroup = new Map(tailNodes.map(([group, id]) => [group, endpointsById.get(id)]));
    this.#leadersByRouteKey = new Map(
      nodes.map(({ id, route, peers = [] }) => [
        route,
        {
          id,
          endpoint: endpointsById.get(id),
          peers: peers.flatMap((peer) => endpointsById.get(peer) ?? []),
        },
      ]),
    );
    const leadersById = new Map([...this.#leadersByRouteKey.values()].map((leader) => [leader.id, leader]));
    this.#leaders = leaders.map((nodeId) => leadersById.get(nodeId));
  }

  /** A URL that the user has neither configured nor allowed never becomes an endpoint. */
  #createEndpoints({ id, url, route }: NodeDescription): Endpoint[] {
    const { endpoints, options } = this.transport;
    const nodeUrl = /^https?:\/\//.test(url) ? normalizeUrl(url) : undefined;
    const configuredEndpoint = endpoints.all.find((endpoint) => endpoint.url === nodeUrl);
    if (configuredEndpoint) return [configuredEndpoint];
    const balancer = endpoints.all[id % endpoints.all.length] ?? endpoints.current;
    const balancedEndpoint = new Endpoint(balancer.url, route);
    const verdict: unknown = nodeUrl && options.isNodeAllowed?.(new URL(nodeUrl));
    // The promise of an asynchronous function is truthy, whatever its result.
    if (!nodeUrl || !verdict || "then" in Object(verdict)) return [balancedEndpoint];
    const directEndpoint = new Endpoint(nodeUrl);
    directEndpoint.recordFailure(new Error(`${nodeUrl} has not responded yet`));
    return [directEndpoint, balancedEndpoint];
  }
}
