"""Starts Tailwater's processes for every test that is written in Python. Every function blocks."""

import http.client
import json
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

# Only detects a hang; it is not a statement about speed.
WAIT_TIMEOUT_SECONDS = 120
# The range and the locking convention of official-client/dev-cluster.js.
FIRST_PORTS = range(31_000, 32_000, 20)


@dataclass
class Response:
    status: int  # 0: connection error or timeout
    body: bytes
    headers: dict[str, str] = field(default_factory=dict)  # The keys are in lower case.


def read_response(connection: http.client.HTTPConnection) -> Response:
    reply = connection.getresponse()
    return Response(reply.status, reply.read(), {key.lower(): value for key, value in reply.getheaders()})


def send_request(
    method: str,
    url: str,
    body: bytes | None = None,
    headers: Mapping[str, str] | None = None,
    timeout: float = 35,
) -> Response:
    parts = urlsplit(url)
    connection_type = http.client.HTTPSConnection if parts.scheme == "https" else http.client.HTTPConnection
    connection = connection_type(parts.netloc, timeout=timeout)
    all_headers = {"Content-Type": "application/octet-stream", **(headers or {})}
    try:
        connection.request(method, f"{parts.path}?{parts.query}".rstrip("?"), body, all_headers)
        return read_response(connection)
    except (OSError, http.client.HTTPException):
        return Response(0, b"")
    finally:
        connection.close()


def fetch_body(
    url: str, method: str = "GET", body: bytes | None = None, headers: Mapping[str, str] | None = None
) -> bytes | None:
    """Returns `None` unless the response is a success."""
    response = send_request(method, url, body, headers, timeout=30)
    return response.body if 200 <= response.status < 300 else None


def fetch_healthy_status(
    endpoints: Sequence[str], headers: Mapping[str, str] | None = None
) -> dict[str, Any] | None:
    """Returns the cluster's status if all `endpoints` are ready, and every group has all its replicas."""
    if any(fetch_body(f"{endpoint}/readyz") is None for endpoint in endpoints):
        return None
    body = fetch_body(f"{endpoints[0]}/v1/cluster/status", headers=headers)
    status: dict[str, Any] = json.loads(body or "{}")
    is_available = status.get("initialized") and status["groups_available"] == status["groups_total"]
    return status if is_available and status["groups_under_replicated"] == 0 else None


def poll_until(is_satisfied: Callable[[], object], timeout: float, interval: float = 0.2) -> bool:
    """Returns whether `is_satisfied` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not is_satisfied():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def wait_until(is_satisfied: Callable[[], object], description: str, interval: float = 0.2) -> None:
    if not poll_until(is_satisfied, WAIT_TIMEOUT_SECONDS, interval):
        raise RuntimeError(f"timeout of {WAIT_TIMEOUT_SECONDS} s while waiting until {description}")


def read_peak_memory_bytes(pid: int) -> int | None:
    """Returns `None` for a process that has exited."""
    with suppress(OSError):
        if match := re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(match[1]) << 10
    return None


@contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first port of a range. A listener on its last port keeps other tests out of it."""
    for port in FIRST_PORTS:
        with ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server(("127.0.0.1", port + FIRST_PORTS.step - 1)))
                # A node can outlive the test that had the range.
                for node_port in range(port, port + FIRST_PORTS.step - 1):
                    socket.create_server(("127.0.0.1", node_port)).close()
            except OSError:
                continue
            yield port
            return
    raise RuntimeError(f"no free port range in {FIRST_PORTS}")


@contextmanager
def run_dev_cluster(
    program: str | Path,
    directory: Path,
    group_count: int,
    settings: Iterable[str],
    options: Iterable[str] = (),
    port: int | None = None,
) -> Iterator[dict[str, Any]]:
    """Runs `tailwater dev`, and yields its `cluster.json`. Without `port`, it reserves a range."""
    with ExitStack() as stack:
        port = port or stack.enter_context(reserve_ports())
        command = [
            str(program),
            "dev",
            f"--port={port}",
            f"--groups={group_count}",
            f"--data-dir={directory}",
        ]
        command += ["--exit-with-stdin", *options, *(f"--set={setting}" for setting in settings)]
        process = stack.enter_context(
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True
            )
        )
        stack.callback(process.wait)
        stack.callback(process.terminate)
        cluster_path = directory / "cluster.json"
        wait_until(lambda: cluster_path.exists() or process.poll() is not None, "cluster.json exists", 0.02)
        if process.returncode is not None:
            raise RuntimeError(f"tailwater dev exited with {process.returncode}")
        yield json.loads(cluster_path.read_text())


class Launcher:
    """Starts single processes, for tests that choose each node's addresses. The logs are in `directory`."""

    def __init__(self, program: str | Path, directory: Path, store_address: str) -> None:
        self.program, self.directory, self.store_address = str(program), directory, store_address
        self.children: list[subprocess.Popen[bytes]] = []

    def get_data_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def spawn_process(self, command: Sequence[str], log_name: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("ab") as log:
            self.children.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.children[-1]

    def spawn_store(self) -> subprocess.Popen[bytes]:
        options = [f"--listen={self.store_address}", f"--data-dir={self.directory / 'objects'}"]
        return self.spawn_process([self.program, "object-store", *options], "store")

    def spawn_node(
        self, node: int, settings: Iterable[str], command_prefix: Sequence[str] = (), program: str = ""
    ) -> subprocess.Popen[bytes]:
        """`settings` are `KEY=VALUE`, and a later one wins."""
        all_settings = [
            f"node.id={node}",
            f"node.data_dir={self.get_data_directory(node)}",
            "object_store.url=s3://bucket",
            f"object_store.endpoint=http://{self.store_address}",
            "object_store.access_key_id=test",
            "object_store.secret_access_key=test",
            *settings,
        ]
        options = [f"--set={setting}" for setting in all_settings]
        command = [*command_prefix, program or self.program, "server", "--insecure", *options]
        return self.spawn_process(command, f"node-{node}")

    def kill_children(self) -> None:
        for process in self.children:
            process.kill()
        for process in self.children:
            process.wait()

    def print_logs(self) -> None:
        for path in sorted(self.directory.glob("*.log")):
            print(f"== {path.name}\n{path.read_text(errors='replace')[-2000:]}")
