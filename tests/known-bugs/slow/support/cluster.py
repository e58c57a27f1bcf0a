"""A cluster with zones, small disks and faults. Importing this module parses the test's arguments."""

import itertools
import json
import os
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import quote

from support.clients import RETRYABLE_STATUSES, TEXT_HEADERS, require_status, send_pooled_request

from cluster_harness import (
    SUBNET,
    Cluster,
    Verdict,
    build_argument_parser,
    retry_request,
    run_in_namespaces,
    run_shell,
)
from launcher import Response, fetch_healthy_status, send_request, wait_until

PARSER = build_argument_parser()
PARSER.add_argument("--control", action="store_true", help="omit the trigger")
ARGUMENTS = PARSER.parse_args()
IS_CONTROL: bool = ARGUMENTS.control
START_TIME = time.monotonic()


def print_event(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


class FaultCluster(Cluster):
    """A node's host number is its ID."""

    def __init__(self, program: Path) -> None:
        super().__init__(program)
        self.zones: dict[int, str] = {}
        self.mounted_volumes: list[Path] = []
        self.request_indexes = itertools.count()

    def close_cluster(self) -> None:
        self.kill_children()
        for volume in self.mounted_volumes:
            subprocess.run(["umount", "--lazy", volume], check=False)
        super().close_cluster()

    def create_zoned_cluster(self, nodes: Sequence[int], group_count: int) -> None:
        """A node's zone is its ID modulo 3."""
        self.zones = {node: f"zone-{node % 3}" for node in nodes}
        self.create_cluster(nodes, group_count)

    def get_volume(self, node: int) -> Path:
        return self.directory / f"volume-{node}"

    def get_data_directory(self, node: int) -> Path:
        return self.get_volume(node) / "data"

    def mount_tmpfs(self, node: int, size_mib: int) -> None:
        self.get_volume(node).mkdir()
        run_shell(f"mount -t tmpfs -o size={size_mib}m tmpfs {self.get_volume(node)}")
        self.mounted_volumes.append(self.get_volume(node))

    def spawn_node(
        self, node: int, settings: Iterable[str], command_prefix: Sequence[str] = (), program: str = ""
    ) -> subprocess.Popen[bytes]:
        zone_settings = [f"node.zone={self.zones[node]}"] if self.zones else []
        return super().spawn_node(node, [*settings, *zone_settings], command_prefix, program)

    def start_node(self, node: int, host: int | None = None) -> None:
        super().start_node(node, host or node)

    def stop_nodes(self, nodes: Sequence[int], signal_number: int = signal.SIGKILL) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait(60)

    def restart_nodes(self, nodes: Sequence[int]) -> None:
        """Stops `nodes` with SIGTERM, starts them with the current `settings`, and waits for the cluster."""
        self.stop_nodes(nodes, signal.SIGTERM)
        for node in nodes:
            self.start_node(node)
        wait_until(self.is_healthy, "all nodes are ready")

    def clear_shared_memory(self, node: int) -> None:
        """Makes the next start of `node` count as one after a reboot."""
        shutil.rmtree(self.directory / f"shm-{node}")

    def wipe_node(self, node: int) -> None:
        shutil.rmtree(self.get_data_directory(node))
        self.clear_shared_memory(node)

    def set_store_faults(self, **faults: object) -> None:
        retry_request("PUT", f"http://{self.store_address}/_faults", json.dumps(faults).encode())

    def run_on_host(self, node: int, command: str) -> None:
        run_shell(f"nsenter -t {self.get_namespace_pid(node)} -n {command}")

    def cut_links(self, first_nodes: Sequence[int], second_nodes: Sequence[int]) -> None:
        for nodes, sources in ((first_nodes, second_nodes), (second_nodes, first_nodes)):
            addresses = ", ".join(f"{SUBNET}.{source}" for source in sources)
            chain = f"type filter hook input priority 0; ip saddr {{ {addresses} }} drop;"
            for node in nodes:
                self.run_on_host(node, f"nft 'table ip faults {{ chain input {{ {chain} }}; }}'")

    def heal_network(self) -> None:
        for node in self.hosts:
            self.run_on_host(node, "nft flush ruleset")

    def get_metrics(self, node: int) -> dict[str, float]:
        """The keys are series without the prefix `tailwater_`. The result is empty after a timeout."""
        text = send_request("GET", f"{self.get_url(node)}/metrics", timeout=5).body.decode()
        pairs = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("tailwater_"))
        return {series.removeprefix("tailwater_"): float(value) for series, value in pairs}

    def sum_metric(self, name: str) -> float:
        """Sums over all nodes and labels."""
        samples = (sample for node in self.hosts for sample in self.get_metrics(node).items())
        return sum(value for series, value in samples if series.partition("{")[0] == name)

    def get_status(self, node: int) -> dict[str, Any]:
        response = send_request("GET", f"{self.get_url(node)}/v1/cluster/status", timeout=10)
        return json.loads(response.body) if response.status == 200 else {}

    def get_readiness(self, node: int) -> Response:
        return send_request("GET", f"{self.get_url(node)}/readyz", timeout=3)

    def is_ready(self, node: int) -> bool:
        return self.get_readiness(node).status == 200

    def is_healthy(self) -> bool:
        return fetch_healthy_status([self.get_url(node) for node in self.hosts]) is not None

    def is_settled(self) -> bool:
        return self.is_healthy() and self.get_status(1).get("groups_to_move") == 0

    def wait_until_archived(self, stream_count: int) -> None:
        wait_until(
            lambda: all(
                self.get_metrics(node).get("archived_streams", 0) >= stream_count for node in self.hosts
            ),
            f"tailwater_archived_streams is {stream_count} on all nodes",
            0.5,
        )

    def create_archived_streams(self, names: Sequence[str]) -> None:
        for name in names:
            retry_request("PUT", self.get_stream_url(1, name), b"old", TEXT_HEADERS)
        self.wait_until_archived(len(names))

    def read_log(self, node: int) -> list[str]:
        return (self.directory / f"node-{node}.log").read_text(errors="replace").splitlines()

    def send_with_retries(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] = TEXT_HEADERS,
        nodes: Sequence[int] = (),
        timeout: float = 60,
    ) -> Response:
        """Repeats a request through `nodes`, by default all, while its status is in RETRYABLE_STATUSES."""
        deadline, nodes = time.monotonic() + timeout, nodes or list(self.hosts)
        while True:
            url = self.get_url(nodes[next(self.request_indexes) % len(nodes)]) + path
            response = send_pooled_request(method, url, body, headers)
            if response.status not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                return response
            time.sleep(0.1)

    def send_to_stream(
        self, method: str, name: str, body: bytes | None = None, headers: Mapping[str, str] = TEXT_HEADERS
    ) -> Response:
        return self.send_with_retries(method, f"/v1/stream/{quote(name)}", body, headers)

    def inspect_stream(self, name: str) -> Any:
        return json.loads(require_status(self.send_with_retries("GET", f"/v1/inspect/{name}"), 200).body)

    def start_bench(self, nodes: Sequence[int], options: str) -> subprocess.Popen[bytes]:
        endpoints = ",".join(self.get_url(node) for node in nodes)
        return self.spawn_process([self.program, "bench", *options.split(), "--endpoint", endpoints], "bench")

    def capture_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs `tailwater cluster` with node 1 as its endpoint, and accepts any exit status."""
        command = [self.program, "cluster", *map(str, arguments), "--endpoint", self.get_url(1)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)


def run_test(
    test_function: Callable[[FaultCluster], Verdict], cluster_type: type[FaultCluster] = FaultCluster
) -> NoReturn:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    run_in_namespaces(test_function, cluster_type, ARGUMENTS.program)
