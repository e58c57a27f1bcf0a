"""Server processes on loopback, and their faults. Every method blocks."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from checks import LONG_POLL_SECONDS

sys.path.append(str(Path(__file__).parents[1]))
from launcher import (
    WAIT_TIMEOUT_SECONDS,
    Launcher,
    fetch_body,
    fetch_healthy_status,
    read_peak_memory_bytes,
    wait_until,
)

# The other modules import these from the launcher through this one.
__all__ = ["WAIT_TIMEOUT_SECONDS", "fetch_body"]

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
    f"streams.erasure_deadline={ERASURE_DEADLINE_SECONDS}s",
]
STORE_FAULTS: list[dict[str, Any]] = [
    {"error_rate": 0.1, "ambiguous_error_rate": 0.1, "corrupt_read_rate": 0.05, "latency_p50_ms": 10},
    {"stall": True},
    {"outage": True},
    {},
    {},
]


def find_free_addresses() -> Iterator[str]:
    """Stays below the ephemeral range, so that no client takes the port of a stopped node."""
    for port in range(random.SystemRandom().randrange(10_000, 19_000), 20_000):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield f"127.0.0.1:{port}"


class Cluster(Launcher):
    def __init__(self, program: str, directory: Path, settings: list[str], seed: int) -> None:
        self.free_addresses = find_free_addresses()
        super().__init__(program, directory, next(self.free_addresses))
        self.settings, self.random = settings, random.Random(seed)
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

    def start_cluster(self, group_count: int) -> None:
        self.start_store()
        for node in [self.add_member() for _ in range(4)]:
            self.start_node(node)
        self.run_cluster_command("init", f"--groups={group_count}", "--replicas=3")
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
        return f"http://{self.addresses[node][0]}"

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
        self.processes[node] = self.spawn_node(node, SETTINGS + settings + self.settings)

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

    def run_cluster_command(self, *arguments: str) -> None:
        def is_accepted() -> bool:
            command = [self.program, "cluster", f"--endpoint={self.endpoints[0]}", *arguments]
            return subprocess.run(command, capture_output=True, timeout=WAIT_TIMEOUT_SECONDS).returncode == 0

        self.wait_until(f"cluster {arguments} succeeds", is_accepted)

    def wait_until_replicated(self) -> None:
        """The next fault may then destroy a disk without leaving the fault model."""
        description = "every node is ready and every group has all its replicas"
        self.wait_until(description, lambda: fetch_healthy_status(self.endpoints))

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

    def inject_kill(self) -> None:
        with self.stop_nodes(self.choose_nodes(self.random.choice([1, 2]))):
            time.sleep(self.random.uniform(0, 3))

    def inject_pause(self) -> None:
        with self.pause_processes(self.choose_nodes(self.random.choice([1, 2]))):
            time.sleep(self.random.uniform(1, 5))

    def inject_reboot_of_all(self) -> None:
        with self.stop_nodes(list(self.addresses)):
            for node in self.addresses:
                self.markers[node].unlink()

    def inject_shutdown(self) -> None:
        [node] = self.choose_nodes(1)
        self.record_peak_memory(node)
        self.processes[node].terminate()
        if exit_code := self.processes[node].wait(WAIT_TIMEOUT_SECONDS):
            raise RuntimeError(f"node {node} exited with {exit_code} after SIGTERM")
        self.start_node(node)

    def inject_wipe(self) -> None:
        [node] = self.choose_nodes(1)
        with self.stop_nodes([node]):
            shutil.rmtree(self.get_data_directory(node))

    def inject_rollback(self) -> None:
        """One node lags. Of the two that hold its missing writes, one pauses and one gets an old disk."""
        node, lagging_node, holder = self.choose_nodes(3)
        directory, backup_directory = self.get_data_directory(node), self.directory / "backup"
        with self.stop_nodes([node]):
            shutil.copytree(directory, backup_directory)
        # Like a snapshot below the file system, the backup is then not recognized as a copy.
        (backup_directory / "fingerprint").unlink(missing_ok=True)
        self.wait_until_replicated()
        self.kill_process(lagging_node)
        time.sleep(2)
        with self.pause_processes([holder]):
            with self.stop_nodes([node]):
                shutil.rmtree(directory)
                backup_directory.rename(directory)
            self.start_node(lagging_node)
            time.sleep(3)

    def inject_store_kill(self) -> None:
        self.kill_process("store")
        self.inject_kill()
        self.start_store()

    def inject_replacement(self) -> None:
        self.start_node(self.add_member())
        self.wait_until_replicated()
        [node] = self.choose_nodes(1)
        self.run_cluster_command("drain", "--no-wait", str(node))
        time.sleep(1)
        self.inject_kill()
        self.run_cluster_command("remove", str(node))
        self.endpoints.remove(self.get_url(node))
        self.kill_process(node)
        del self.addresses[node]
        shutil.rmtree(self.get_data_directory(node))

    def start_load(self, options: str) -> None:
        common_options = "--workload=zipf --streams=500 --duration=30s --readers=none --threads=2"
        endpoint_option = f"--endpoint={','.join(self.endpoints)}"
        command = [self.program, "bench", endpoint_option, *common_options.split(), *options.split()]
        self.processes["bench"] = self.spawn_process(command, "bench")

    def inject_quorum_loss(self) -> None:
        """Outlasts the 20 s for which a node retries a request."""
        with self.stop_nodes(self.choose_nodes(2)):
            time.sleep(22)

    def inject_full_hot_budget(self) -> None:
        self.set_store_faults({"stall": True})
        self.start_load("--rate=2000 --append-bytes=30000")
        time.sleep(8)
        self.kill_process("bench")

    def inject_overload(self) -> None:
        """Gives all nodes one CPU together, so that the offered load exceeds any machine's capacity."""
        cpus = os.sched_getaffinity(0)
        batch_option = self.random.choice(["", "--batch-interval=5ms"])
        self.start_load(f"--rate=100000 --retry-policy=immediate {batch_option}")
        time.sleep(1)
        self.pin_nodes({self.random.choice(sorted(cpus))})
        time.sleep(7)
        self.random.choice([self.inject_kill, self.inject_pause])()
        time.sleep(3)
        self.kill_process("bench")
        self.pin_nodes(cpus)

    def inject_faults(self, names: list[str], duration_seconds: float) -> None:
        """Injects every named fault at least once, each together with a fault of the object store."""
        start_time, fault_count = time.monotonic(), 0
        while fault_count < len(names) or time.monotonic() < start_time + duration_seconds:
            if fault_count % len(names) == 0:
                names = names.copy()
                self.random.shuffle(names)
            name, store_faults = names[fault_count % len(names)], self.random.choice(STORE_FAULTS)
            # A node joins only after it has read the bucket.
            store_faults = STORE_FAULTS[0] if name in ("inject_replacement", "inject_wipe") else store_faults
            print(f"{time.monotonic():.1f} {name} {store_faults}", flush=True)
            self.set_store_faults(store_faults)
            getattr(self, name)()
            self.set_store_faults({})
            self.wait_until_replicated()
            time.sleep(self.random.uniform(1, 3))
            fault_count += 1


ALL_FAULTS = [name for name in vars(Cluster) if name.startswith("inject_") and name != "inject_faults"]
ALL_FAULTS += ["inject_overload", "inject_pause", "inject_kill"]
SHORT_FAULTS = [
    f"inject_{name}" for name in ["kill", "pause", "reboot_of_all", "shutdown", "wipe", "rollback"]
]
