"""Three nodes on size-limited file systems, and their object store. The processes outlive the script."""

import argparse
import contextlib
import http.client
import json
import os
import re
import select
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

NODE_INDEXES = range(3)
STORE_LATENCY = {"latency_p50_ms": 20, "latency_p99_ms": 100}
LOAD_NICENESS = {"compaction": -10, "checkpoint": 0, "background": 0, "tiering": 0}


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes


def send_request(
    port: int, method: str, path: str, headers: Mapping[str, str] | None = None, body: bytes = b""
) -> Response:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()


def wait_until(is_done: Callable[[], bool], interval_seconds: float = 0.02) -> None:
    """Polls `is_done`. A refused connection counts as False."""
    deadline = time.monotonic() + 3600
    while time.monotonic() < deadline:
        try:
            if is_done():
                return
        except ConnectionError:
            pass
        time.sleep(interval_seconds)
    raise TimeoutError("the condition was false for 3600 s")


class Cluster:
    """The cluster `name` in `options.directory`, which uses ten ports from `port`."""

    def __init__(self, options: argparse.Namespace, name: str, port: int, archive_delay: str) -> None:
        self.options, self.name, self.archive_delay = options, name, archive_delay
        self.directory: Path = options.directory / name
        self.store_directory: Path = options.store_directory / name
        self.ports = [port + index for index in NODE_INDEXES]
        self.store_port = port + 9
        self.endpoints = ",".join(f"http://127.0.0.1:{port}" for port in self.ports)

    def create(self) -> None:
        self.directory.mkdir(parents=True)
        store_options = [f"--listen=127.0.0.1:{self.store_port}", f"--data-dir={self.store_directory}"]
        self.start_process("store", self.options.generator_cpus, ["object-store", *store_options])
        wait_until(lambda: bool(self.fetch_store_stats()))
        self.set_store_faults(STORE_LATENCY)
        for index in NODE_INDEXES:
            self.mount_disk(index)
            self.start_node(index)
        self.run_cluster_command("init", f"--groups={self.options.groups}", "--timeout=2m")

    def destroy(self) -> None:
        for pid_path in self.directory.glob("*.pid"):
            self.kill_process(pid_path.stem)
        for disk_directory in self.directory.glob("disk-?"):
            subprocess.run(["umount", disk_directory], check=True)
        shutil.rmtree(self.directory)
        shutil.rmtree(self.store_directory)

    def mount_disk(self, index: int) -> None:
        disk_directory = self.get_data_directory(index).parent
        disk_directory.mkdir()
        image_path = disk_directory.with_suffix(".img")
        with image_path.open("wb") as image:
            image.truncate(self.options.disk_mb * 10**6)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-Tlargefile", "-N20000", image_path], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, disk_directory], check=True)
        # Without direct I/O, the image's page cache would answer reads that should reach the disk.
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", disk_directory], text=True).strip()
        subprocess.run(["losetup", "--direct-io=on", device], check=True)

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"disk-{index}" / "data"

    def start_process(self, name: str, cpus: str, arguments: list[str]) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            command = ["taskset", "-c", cpus, self.options.program, *arguments]
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        (self.directory / f"{name}.pid").write_text(str(process.pid))

    def get_process_directory(self, name: str) -> Path:
        return Path("/proc", (self.directory / f"{name}.pid").read_text())

    def is_process_running(self, name: str) -> bool:
        """Compares the command line, because the system reuses process IDs."""
        try:
            command_line = (self.get_process_directory(name) / "cmdline").read_text()
        except OSError:
            return False
        return str(self.store_directory if name == "store" else self.directory) in command_line

    def kill_process(self, name: str) -> None:
        if self.is_process_running(name):
            pid_descriptor = os.pidfd_open(int(self.get_process_directory(name).name))
            signal.pidfd_send_signal(pid_descriptor, signal.SIGKILL)
            select.select([pid_descriptor], [], [])
            os.close(pid_descriptor)

    def start_node(self, index: int) -> None:
        peer_addresses = [f"127.0.0.1:{port + len(self.ports)}" for port in self.ports]
        settings = [
            f"node.id={index + 1}",
            f"node.zone=zone-{index}",
            f"node.data_dir={self.get_data_directory(index)}",
            f"http.listen=127.0.0.1:{self.ports[index]}",
            f"peer.listen={peer_addresses[index]}",
            f"cluster.seeds={','.join(peer_addresses)}",
            "object_store.url=s3://bench",
            f"object_store.endpoint=http://127.0.0.1:{self.store_port}",
            "object_store.access_key_id=bench",
            "object_store.secret_access_key=bench",
            "storage.archive_cache=0B",
            f"tiering.archive_delay={self.archive_delay}",
            *self.options.set,
        ]
        arguments = ["server", *(f"--set={setting}" for setting in settings)]
        self.start_process(f"node-{index}", self.options.node_cpus.split()[index], arguments)

    @contextlib.contextmanager
    def prioritize_background_threads(self) -> Iterator[None]:
        """Saturated cores starve the row store's compaction, which makes each creation's lookup slower."""
        original_niceness = {}
        for index in NODE_INDEXES:
            for task in self.get_process_directory(f"node-{index}").glob("task/*"):
                pool = (task / "comm").read_text().rstrip("-0123456789\n")
                if pool in LOAD_NICENESS:
                    original_niceness[int(task.name)] = os.getpriority(os.PRIO_PROCESS, int(task.name))
                    os.setpriority(os.PRIO_PROCESS, int(task.name), LOAD_NICENESS[pool])
        try:
            yield
        finally:
            for thread_id, niceness in original_niceness.items():
                os.setpriority(os.PRIO_PROCESS, thread_id, niceness)

    def open_data_files(self, index: int) -> Iterator[BinaryIO]:
        for path in self.get_data_directory(index).rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
                yield file

    def drop_page_cache(self, index: int) -> None:
        for file in self.open_data_files(index):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def fill_page_cache(self, index: int) -> None:
        for file in self.open_data_files(index):
            file.read()

    def run_cluster_command(self, *arguments: str) -> str:
        endpoint = f"--endpoint=http://127.0.0.1:{self.ports[0]}"
        return subprocess.check_output([self.options.program, "cluster", *arguments, endpoint], text=True)

    def run_bench(self, *arguments: str) -> dict[str, Any]:
        """Returns the report of `tailwater bench`. Raises on a violation or a failed write."""
        with tempfile.NamedTemporaryFile(dir=self.directory, suffix=".json") as report:
            command = ["taskset", "-c", self.options.generator_cpus, self.options.program, "bench"]
            command += [*arguments, f"--endpoint={self.endpoints}", "--routing=leader", "--threads=1"]
            result = subprocess.run([*command, f"--json={report.name}"], capture_output=True, text=True)
            if result.returncode != 0:
                raise RuntimeError(f"bench {arguments} failed: {result.stdout[-3000:]}{result.stderr}")
            return dict(json.loads(Path(report.name).read_text()))

    def fetch_metrics(self, index: int) -> Counter[str]:
        """Returns each metric's sum over its labels, rounded to an integer."""
        metrics: Counter[str] = Counter()
        text = send_request(self.ports[index], "GET", "/metrics").body.decode()
        for name, value in re.findall(r"^tailwater_(\w+)(?:{.*})? (-?[\d.]+)$", text, re.MULTILINE):
            metrics[name] += round(float(value))
        return metrics

    def fetch_max_metric(self, name: str) -> int:
        return max(self.fetch_metrics(index)[name] for index in NODE_INDEXES)

    def fetch_store_stats(self) -> dict[str, int]:
        return dict(json.loads(send_request(self.store_port, "GET", "/_stats").body))

    def set_store_faults(self, faults: Mapping[str, object]) -> None:
        response = send_request(self.store_port, "PUT", "/_faults", body=json.dumps(faults).encode())
        assert response.status == 200, response.body

    def measure_usage(self) -> dict[str, Any]:
        """Returns the stream counts, the store's counters, and a list with one value for each node."""
        metrics = [self.fetch_metrics(index) for index in NODE_INDEXES]
        disks = [shutil.disk_usage(self.get_data_directory(index)) for index in NODE_INDEXES]
        processes = [self.get_process_directory(f"node-{index}") for index in NODE_INDEXES]
        cpu_ticks = [sum(map(int, (path / "stat").read_text().split()[13:15])) for path in processes]
        return {
            "streams": max(node["streams"] for node in metrics),
            "archived_streams": max(node["archived_streams"] for node in metrics),
            "row_mb": [node["row_bytes"] // 10**6 for node in metrics],
            "disk_mb": [disk.used // 10**6 for disk in disks],
            "resident_mb": [node["resident_memory_bytes"] // 10**6 for node in metrics],
            "cpu_seconds": [ticks // os.sysconf("SC_CLK_TCK") for ticks in cpu_ticks],
            "archive_merges": sum(node["tiering_archive_merges_total"] for node in metrics),
            "store": self.fetch_store_stats(),
        }
