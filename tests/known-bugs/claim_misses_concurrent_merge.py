"""A copy's claim succeeds although the original merges objects during its manifest check, and then stops."""

import http.client
import json
import re
import signal
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

from cluster_harness import (
    STORE_URL,
    SUBNET,
    Cluster,
    Verdict,
    kill_processes,
    poll_until,
    retry_request,
    run_shell,
    run_test,
    send_request,
    wait_until,
)

PROXY_PORT = 4447
COPY_HOST = 11
LISTING_DELAY_SECONDS = 25
check_started = threading.Event()


class StoreProxy(BaseHTTPRequestHandler):
    """Delays the copy's listings of `slow_group`. Refuses downloads, and thus merges, until the first one."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    slow_group: int | None = None

    def forward_request(self) -> None:
        body, path = self.rfile.read(int(self.headers.get("content-length", 0))), unquote(self.path)
        is_copy = self.client_address[0] == f"{SUBNET}.{COPY_HOST}"
        if is_copy and re.search(rf"prefix=production/[^/]+/0/{self.slow_group}/", path):
            check_started.set()
            time.sleep(LISTING_DELAY_SECONDS)
        if self.command == "GET" and re.search(r"/0/\d+/[0-9a-f-]+$", path) and not check_started.is_set():
            self.send_error(503)
            return
        connection = http.client.HTTPConnection(urlsplit(STORE_URL).netloc, timeout=30)
        connection.request(self.command, self.path, body, dict(self.headers))
        reply = connection.getresponse()
        self.send_response_only(reply.status)
        for header in reply.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(reply.read())
        connection.close()

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = forward_request


def list_object_keys(group: int) -> set[str]:
    keys = send_request("GET", f"{STORE_URL}/_keys").body.decode()
    return set(re.findall(rf"production/[^/]+/0/{group}/[0-9a-f-]+", keys))


def get_status_field(cluster: Cluster, name: str) -> object:
    response = send_request("GET", f"{cluster.get_url(1)}/v1/cluster/status")
    return json.loads(response.body).get(name) if response.status == 200 else None


def copy_cluster(cluster: Cluster) -> Cluster:
    """Returns a stopped copy of node 1 that has no route to the original."""
    copy = Cluster(Path(cluster.program))
    copy.directory = copy.directory.rename(cluster.directory / "copy")
    copy.children = cluster.children
    copy.settings = cluster.settings | {"cluster.seeds": f"{SUBNET}.{COPY_HOST}:4537"}
    run_shell(f"nsenter -t {copy.get_namespace_pid(COPY_HOST)} -n ip route add blackhole {SUBNET}.1")
    cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    run_shell(f"cp -a --sparse=always {cluster.get_data_directory(1)} {copy.get_data_directory(1)}")
    cluster.processes[1].send_signal(signal.SIGCONT)
    return copy


def test_claim(cluster: Cluster) -> Verdict:
    proxy = ThreadingHTTPServer((f"{SUBNET}.254", PROXY_PORT), StoreProxy)
    proxy.socket.listen(512)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    cluster.settings |= {
        "object_store.endpoint": f"http://{SUBNET}.254:{PROXY_PORT}",
        "tiering.flush_interval": "1s",
        "tiering.hot_retention": "0s",
        "tiering.compaction_interval": "3s",
        "tiering.gc_grace": "1s",
        "tiering.gc_interval": "2s",
    }
    cluster.start_store()
    cluster.start_nodes([1])
    cluster.run_command("init", "--groups", "2", "--replicas", "1")
    url = cluster.get_stream_url(1, "stream")
    retry_request("PUT", url)
    for _ in range(18):
        send_request("POST", url, b"acknowledged")
        time.sleep(1.1)
    wait_until(lambda: bool(list_object_keys(0) | list_object_keys(1)), "an upload")
    group = 0 if list_object_keys(0) else 1
    StoreProxy.slow_group = 1 - group
    for index in range(32):
        retry_request("PUT", cluster.get_stream_url(1, f"other-{index}"), b"x")
    time.sleep(12)
    keys, copy = list_object_keys(group), copy_cluster(cluster)
    copy.start_node(1, COPY_HOST)
    wait_until(lambda: get_status_field(copy, "bucket_ownership") == "superseded", "the copy is superseded")
    # The original finishes answering the copy's challenge.
    time.sleep(3)
    command = copy.start_command("claim-bucket")
    if not poll_until(lambda: bool(keys - list_object_keys(group)), LISTING_DELAY_SECONDS):
        return False, "the original deleted no object during the check"
    time.sleep(1)
    kill_processes([cluster.processes[1]])
    if exit_status := command.wait(240):
        return False, f"claim-bucket exited with {exit_status}"
    has_bug = poll_until(lambda: bool(get_status_field(copy, "missing_objects")), 30)
    status = send_request("GET", copy.get_stream_url(1, "stream?offset=-1")).status
    missing_count = get_status_field(copy, "missing_objects")
    return (
        has_bug or status != 200,
        f"the claim succeeded with {missing_count} missing objects; a read got {status}",
    )


run_test(test_claim)
