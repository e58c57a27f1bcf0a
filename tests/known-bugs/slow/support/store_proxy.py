"""A proxy between the nodes and the test's S3 server."""

import http.server
import threading
from collections.abc import Callable

from support.clients import send_pooled_request

from cluster_harness import SUBNET, Cluster
from launcher import Response

PROXY_ADDRESS = (f"{SUBNET}.254", 4447)

# Returns the status and the body of an answer, or `None` to forward the request.
Interceptor = Callable[[http.server.BaseHTTPRequestHandler], tuple[int, bytes] | None]


class ProxyServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, request: object, client_address: object) -> None:
        """A node closes the connection of a hedged request that has lost."""


def start_store_proxy(cluster: Cluster, intercept_request: Interceptor) -> None:
    """Only nodes that start afterwards use the proxy."""

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if answer := intercept_request(self):
                response = Response(*answer, {"content-length": str(len(answer[1]))})
            else:
                url = f"http://{cluster.store_address}{self.path}"
                response = send_pooled_request(self.command, url, body, dict(self.headers))
            self.send_response_only(response.status or 502)
            if self.command != "HEAD":
                response.headers.pop("transfer-encoding", None)
                response.headers["content-length"] = str(len(response.body))
            for key, value in response.headers.items():
                self.send_header(key, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else response.body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    threading.Thread(target=ProxyServer(PROXY_ADDRESS, ProxyHandler).serve_forever, daemon=True).start()
    cluster.settings["object_store.endpoint"] = "http://{}:{}".format(*PROXY_ADDRESS)
