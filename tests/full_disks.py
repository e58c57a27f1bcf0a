#!/usr/bin/env python3
"""Fills the small file systems of three nodes, first with rows and then with a file, and adds three nodes.

No node may exit, reads must keep working, and appends must resume. The argument is the path of `tailwater`.
It mounts file systems, so outside `.ci/run` start it with `unshare --map-root-user --mount`.
"""

import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

from launcher import Launcher, fetch_body, fetch_healthy_status, reserve_ports, send_request, wait_until

DISK_SIZE = "200m"
STREAM_INDEXES = range(48)


class Cluster:
    def __init__(self, launcher: Launcher, first_port: int) -> None:
        self.launcher, self.first_port = launcher, first_port
        self.processes: list[subprocess.Popen[bytes]] = []
        self.endpoints: list[str] = []

    def add_three_nodes(self) -> None:
        seeds = ",".join(f"127.0.0.1:{self.first_port + 10 + node}" for node in (1, 2, 3))
        for node in range(len(self.processes) + 1, len(self.processes) + 4):
            settings = [f"cluster.seeds={seeds}", "node.threads=1", "node.memory_budget=256MiB"]
            settings += [f"http.listen=127.0.0.1:{self.first_port + node}", "node.busy_polling=false"]
            settings += [f"peer.listen=127.0.0.1:{self.first_port + 10 + node}"]
            self.processes.append(self.launcher.spawn_node(node, settings))
            self.endpoints.append(f"http://127.0.0.1:{self.first_port + node}")

    def collect_statuses(self, method: str, indexes: Iterable[int], body: bytes | None = None) -> set[int]:
        assert all(process.poll() is None for process in self.processes), "a node has exited"
        return {send_request(method, self.get_url(index), body).status for index in indexes}

    def get_url(self, index: int) -> str:
        return f"{self.endpoints[0]}/v1/stream/{index}"

    def verify_reads(self) -> None:
        def is_readable(index: int) -> bool:
            body = fetch_body(self.get_url(index))
            assert body is None or body.rstrip(b"x") == b"first", body
            return body is not None

        wait_until(lambda: all(map(is_readable, STREAM_INDEXES)), "all streams are readable")

    def is_settled(self) -> bool:
        status = fetch_healthy_status(self.endpoints)
        has_replicas = status and all(node["replica_count"] for node in status["nodes"])
        return bool(status and has_replicas and status["groups_to_move"] == 0)


def occupy_free_space(paths: Iterable[Path]) -> None:
    for path in paths:
        with suppress(OSError), path.open("ab") as filler, Path("/dev/zero").open("rb") as zeros:
            shutil.copyfileobj(zeros, filler)


def run_scenario(cluster: Cluster) -> None:
    launcher = cluster.launcher
    launcher.spawn_store()
    cluster.add_three_nodes()
    endpoint_option = f"--endpoint={cluster.endpoints[0]}"
    subprocess.run([launcher.program, "cluster", "init", "--groups=24", endpoint_option], check=True)
    all_indexes = [-1, *STREAM_INDEXES]
    wait_until(lambda: cluster.collect_statuses("PUT", all_indexes, b"first") <= {200, 201}, "streams exist")

    def is_append_refused() -> bool:
        return b"hot_budget_exhausted" in send_request("POST", cluster.get_url(0), b"x").body

    load_options = ["--streams=5000000", "--drain-timeout=10m", endpoint_option]
    load = launcher.spawn_process([launcher.program, "bench", *load_options], "bench")
    wait_until(is_append_refused, "rows have filled the disks")
    wait_until(lambda: cluster.collect_statuses("DELETE", [-1]) <= {204, 404}, "a deletion succeeds")
    cluster.verify_reads()

    filler_paths = [launcher.get_data_directory(node) / "filler" for node in (1, 2, 3)]
    occupy_free_space(filler_paths)
    wait_until(lambda: 503 in cluster.collect_statuses("POST", [0], b"x"), "an append is refused")
    load.kill()
    for path in filler_paths:
        path.unlink(missing_ok=True)

    cluster.add_three_nodes()
    wait_until(cluster.is_settled, "replicas have moved to the new nodes")
    wait_until(lambda: cluster.collect_statuses("POST", STREAM_INDEXES, b"x") == {204}, "appends resume")
    cluster.verify_reads()


def main() -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tailwater-")))
        first_port = stack.enter_context(reserve_ports())
        launcher = Launcher(sys.argv[1], directory, f"127.0.0.1:{first_port}")
        for path in map(launcher.get_data_directory, range(1, 7)):
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", path], check=True)
            stack.callback(subprocess.run, ["umount", path], check=True)
        stack.callback(launcher.kill_children)
        try:
            run_scenario(Cluster(launcher, first_port))
        except Exception:
            launcher.print_logs()
            raise


if __name__ == "__main__":
    main()
