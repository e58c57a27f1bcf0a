"""The store refuses GETs of one object on every node. Each node that reads it gives up all leaderships."""

import http.client
import http.server
import json
import os
import threading
import time
from functools import partial

from cluster_harness import SUBNET, Cluster, Verdict, retry_request, run_test, send_request, wait_until

NODES = [1, 2, 3]
segment_paths: list[str] = []
refused_paths: set[str] = set()


class StoreProxy(http.server.BaseHTTPRequestHandler):
    """Answers GETs of `refused_paths` as S3 does for an archived object."""

    protocol_version = "HTTP/1.1"

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "GET" and self.path in refused_paths:
            content = b"<Error><Code>InvalidObjectState</Code></Error>"
            status, headers = 403, [("Content-Length", str(len(content)))]
        else:
            connection = http.client.HTTPConnection(f"{SUBNET}.254:4446")
            connection.request(self.command, self.path, body, dict(self.headers))
            reply = connection.getresponse()
            status, headers, content = reply.status, reply.getheaders(), reply.read()
            connection.close()
        if self.command == "PUT" and len(body) > 100_000:
            segment_paths.append(self.path)
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = forward_request


def count_leaders(cluster: Cluster) -> dict[int, int]:
    leaders = [
        json.loads(send_request("GET", f"{cluster.get_url(1)}/v1/inspect/probe-{index}").body).get("leader")
        for index in range(40)
    ]
    return {node: leaders.count(node) for node in NODES}


def test_unreadable_object(cluster: Cluster) -> Verdict:
    proxy = http.server.ThreadingHTTPServer((f"{SUBNET}.254", 4447), StoreProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    cluster.settings |= {
        "object_store.endpoint": f"http://{SUBNET}.254:4447",
        "tiering.flush_interval": "1s",
        "tiering.hot_retention": "0s",
    }
    cluster.create_cluster(NODES)
    url = cluster.get_stream_url(1, "archived")
    retry_request("PUT", url, os.urandom(200_000))
    wait_until(lambda: bool(segment_paths), "an upload")
    for index in range(40):
        retry_request("PUT", cluster.get_stream_url(1, f"probe-{index}"))
    time.sleep(15)
    for node in NODES:
        cluster.processes[node].terminate()
        cluster.processes[node].wait()
        cluster.start_node(node, host=node)
        wait_until(partial(cluster.is_ready, node), f"node {node} is ready")
    wait_until(lambda: all(count_leaders(cluster).values()), "every node leads")
    print("before:", count_leaders(cluster), flush=True)
    refused_paths.update(segment_paths)
    for _ in range(2):
        print("read:", send_request("GET", url).status, count_leaders(cluster), flush=True)
        time.sleep(5)
    time.sleep(20)
    counts = count_leaders(cluster)
    return not all(counts.values()), f"leaders of 40 streams 25 s after the last read: {counts}"


run_test(test_unreadable_object)
