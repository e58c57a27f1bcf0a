"""Server processes on loopback. Every method blocks."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from checks import LONG_POLL_SECONDS
from links import create_link_filter, mark_connections

sys.path.append(str(Path(__file__).parents[1]))
from launcher import (
    WAIT_TIMEOUT_SECONDS,
    Launcher,
    fetch_body,
    fetch_healthy_status,
    read_peak_memory_bytes,
    wait_until,
)

# The other modules import this from the launcher through this one.
__all__ = ["WAIT_TIMEOUT_SECONDS"]

MEMORY_BUDGET_BYTES = 512 << 20
ERASURE_DEADLINE_SECONDS = 30
SETTINGS = [
    "node.threads=2",
    f"node.memory_budget={MEMORY_BUDGET_BYTES >> 20}MiB",
    "storage.hot_budget=32MiB",
    f"http.long_poll_timeout={LONG_POLL_SECONDS}s",
    "tiering.flush_interval=1s",
    "tiering.hot_retention=0s",
    "tiering.compaction_interval=2s",
    "tiering.gc_interval=2s",
    "tiering.gc_grace=0s",
]
ZONE_COUNT = 3
ALL_OPERATIONS = "read,write,close,delete,admin,metrics,routes"


@dataclass
class ClusterOptions:
    program: str
    directory: Path
    seed: int
    node_count: int = 4
    group_count: int = 24
    settings: list[str] = field(default_factory=list)
    """For the nodes that run `program`."""
    previous_program: str = ""
    """The executable that the nodes run until they are upgraded."""
    has_zones: bool = False
    is_secure: bool = False
    """Whether both ports use TLS, and requests need a token."""
    has_cuts: bool = False
    erasure_deadline_seconds: int = ERASURE_DEADLINE_SECONDS


def get_zone(node: int) -> str:
    return f"zone-{node % ZONE_COUNT}"


def find_free_addresses() -> Iterator[str]:
    """Stays below the ephemeral range, so that no client takes the port of a stopped node."""
    for port in range(random.SystemRandom().randrange(10_000, 19_000), 20_000):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield f"127.0.0.1:{port}"


class Cluster(Launcher):
    def __init__(self, options: ClusterOptions) -> None:
        self.free_addresses = find_free_addresses()
        super().__init__(options.program, options.directory, next(self.free_addresses))
        self.options, self.random = options, random.Random(options.seed)
        self.settings = [*SETTINGS, f"streams.erasure_deadline={options.erasure_deadline_seconds}s"]
        self.headers: dict[str, str] = {}
        self.unauthorized_headers: dict[str, str] = {}
        self.outdated_nodes = set(range(1, options.node_count + 1) if options.previous_program else ())
        """The nodes that start `previous_program`."""
        self.addresses: dict[int, tuple[str, str]] = {}
        """The client and peer address of each member."""
        self.endpoints: list[str] = []
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        self.markers: dict[int, Path] = {}
        self.pauses: list[tuple[str, float, float]] = []
        """The endpoint of a paused node, and the start and end of its pause."""
        self.peak_memory_sizes: list[tuple[int, int]] = []
        """For each run of a node, the node and its greatest resident bytes."""
        self.last_node = 0

    def read_command_output(self, *arguments: str) -> str:
        return subprocess.run([self.program, *arguments], capture_output=True, text=True, check=True).stdout

    def create_token(self, *options: str) -> str:
        keys_option = f"--keys={self.directory / 'keys/token-keys.json'}"
        return self.read_command_output("token", keys_option, *options).strip()

    def generate_keys(self) -> None:
        """The commands and Python's TLS clients find the authority in this process's environment."""
        output = self.read_command_output("keys", "generate", f"--directory={self.directory / 'keys'}")
        for section, values in tomllib.loads(output).items():
            self.settings += [f"{section}.{key}={value}" for key, value in values.items()]
        os.environ["SSL_CERT_FILE"] = os.environ["TAILWATER_CA_FILE"] = str(self.directory / "keys/ca.pem")
        os.environ["TAILWATER_TOKEN"] = self.create_token("--all", f"--allow={ALL_OPERATIONS}")
        self.headers = {"authorization": f"Bearer {os.environ['TAILWATER_TOKEN']}"}
        other_token = self.create_token("--prefix=other/", "--allow=read,write")
        self.unauthorized_headers = {"authorization": f"Bearer {other_token}"}

    def start_cluster(self) -> None:
        if self.options.is_secure:
            self.generate_keys()
        if self.options.has_cuts:
            create_link_filter()
        self.start_store()
        for node in [self.add_member() for _ in range(self.options.node_count)]:
            self.start_node(node)
        self.run_cluster_command("init", f"--groups={self.options.group_count}", "--replicas=3")
        self.wait_until_replicated()

    def stop_cluster(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)
        for marker in self.markers.values():
            marker.unlink(missing_ok=True)

    def add_member(self) -> int:
        self.last_node += 1
        self.addresses[self.last_node] = next(self.free_addresses), next(self.free_addresses)
        self.endpoints.append(self.get_url(self.last_node))
        return self.last_node

    def get_url(self, node: int) -> str:
        return f"{'https' if self.options.is_secure else 'http'}://{self.addresses[node][0]}"

    def get_data_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def start_store(self) -> None:
        self.processes["store"] = self.spawn_store()
        self.set_store_faults({})

    def start_node(self, node: int) -> None:
        settings = [
            f"http.listen={self.addresses[node][0]}",
            f"peer.listen={self.addresses[node][1]}",
            f"peer.share_connections={self.random.choice(['true', 'false'])}",
            f"cluster.seeds={','.join(peer for _, peer in self.addresses.values())}",
        ]
        settings += [f"node.zone={get_zone(node)}"] * self.options.has_zones
        is_outdated = node in self.outdated_nodes
        settings += [] if is_outdated else self.options.settings
        program = self.options.previous_program if is_outdated else self.program
        command_prefix = mark_connections(node) if self.options.has_cuts else []
        self.processes[node] = self.spawn_node(node, self.settings + settings, command_prefix, program)

    def terminate_node(self, node: int) -> None:
        self.record_peak_memory(node)
        self.processes[node].terminate()
        if exit_code := self.processes[node].wait(WAIT_TIMEOUT_SECONDS):
            raise RuntimeError(f"node {node} exited with {exit_code} after SIGTERM")

    def record_peak_memory(self, name: int | str) -> None:
        if isinstance(name, int) and (peak_bytes := read_peak_memory_bytes(self.processes[name].pid)):
            self.peak_memory_sizes.append((name, peak_bytes))

    def kill_process(self, name: int | str) -> None:
        self.record_peak_memory(name)
        process = self.processes.pop(name)
        with contextlib.suppress(OSError):
            match = re.search(r"/dev/shm/\S+", Path(f"/proc/{process.pid}/maps").read_text())
            if match and isinstance(name, int):
                self.markers[name] = Path(match[0])
        process.kill()
        process.wait()

    def wait_until(self, description: str, is_satisfied: Callable[[], object]) -> None:
        def check_condition() -> object:
            for name, process in self.processes.items():
                if name != "bench" and process.poll() is not None:
                    raise RuntimeError(f"process {name} exited with {process.returncode}")
            return is_satisfied()

        wait_until(check_condition, description)

    def try_cluster_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [self.program, "cluster", f"--endpoint={self.endpoints[0]}", *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=WAIT_TIMEOUT_SECONDS)

    def run_cluster_command(self, *arguments: str) -> None:
        description = f"cluster {arguments} succeeds"
        self.wait_until(description, lambda: self.try_cluster_command(*arguments).returncode == 0)

    def fetch_body(self, path: str, method: str = "GET", body: bytes | None = None) -> bytes | None:
        return fetch_body(self.endpoints[0] + path, method, body, self.headers)

    def sum_metric(self, name: str) -> float:
        """Counters cover only each node's current process."""
        texts = (
            fetch_body(f"{endpoint}/metrics", headers=self.headers) or b"" for endpoint in self.endpoints
        )
        pattern = re.compile(rf"^{name}(?:{{.*}})? (\S+)$", re.MULTILINE)
        return sum(float(value) for text in texts for value in pattern.findall(text.decode()))

    def wait_until_replicated(self) -> None:
        """The next fault may then destroy a disk without leaving the fault model."""
        description = "every node is ready and every group has all its replicas"
        self.wait_until(description, lambda: fetch_healthy_status(self.endpoints, self.headers))

    def set_store_faults(self, faults: dict[str, Any]) -> None:
        url, body = f"http://{self.store_address}/_faults", json.dumps(faults).encode()
        self.wait_until("the store accepts its faults", lambda: fetch_body(url, "PUT", body) is not None)

    def choose_nodes(self, count: int) -> list[int]:
        return self.random.sample(list(self.addresses), count)

    @contextlib.contextmanager
    def stop_nodes(self, nodes: list[int]) -> Iterator[None]:
        for node in nodes:
            self.kill_process(node)
        yield
        for node in nodes:
            self.start_node(node)

    @contextlib.contextmanager
    def pause_processes(self, names: Sequence[int | str]) -> Iterator[None]:
        start_time = time.monotonic()
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        yield
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)
        self.pauses += [
            (self.get_url(name), start_time, time.monotonic()) for name in names if isinstance(name, int)
        ]

    def pin_nodes(self, cpus: set[int]) -> None:
        for node in self.addresses:
            for task in Path(f"/proc/{self.processes[node].pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), cpus)
