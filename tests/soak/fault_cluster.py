"""A cluster in network namespaces. Importing this module parses the arguments of the test."""

import os
import resource
import subprocess
from collections.abc import Callable, Sequence
from typing import NoReturn

from cluster_harness import (
    Cluster,
    Verdict,
    build_argument_parser,
    run_in_namespaces,
)
from launcher import Response, send_request

PARSER = build_argument_parser()
PARSER.add_argument("--control", action="store_true", help="omit the trigger")
ARGUMENTS = PARSER.parse_args()
IS_CONTROL: bool = ARGUMENTS.control


class FaultCluster(Cluster):
    """A node's host number is its ID."""

    def start_node(self, node: int, host: int | None = None) -> None:
        super().start_node(node, host or node)

    def get_readiness(self, node: int) -> Response:
        return send_request("GET", f"{self.get_url(node)}/readyz", timeout=3)

    def is_ready(self, node: int) -> bool:
        return self.get_readiness(node).status == 200

    def start_bench(self, nodes: Sequence[int], options: str) -> subprocess.Popen[bytes]:
        endpoints = ",".join(self.get_url(node) for node in nodes)
        return self.spawn_process([self.program, "bench", *options.split(), "--endpoint", endpoints], "bench")


def run_test(
    test_function: Callable[[FaultCluster], Verdict], cluster_type: type[FaultCluster] = FaultCluster
) -> NoReturn:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    run_in_namespaces(test_function, cluster_type, ARGUMENTS.program)
