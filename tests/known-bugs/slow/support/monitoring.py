"""Runs `tailwater dev` beside `prometheus` from PATH, with the shipped alert rules."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote

from support.clients import require_status

from cluster_harness import Cluster, run_shell
from launcher import fetch_body, run_dev_cluster, send_request, wait_until

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[4] / "deploy"
PROMETHEUS_ADDRESS = "127.0.0.1:9090"


def query_prometheus(expression: str) -> Any:
    response = send_request("GET", f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query={quote(expression)}")
    return json.loads(require_status(response, 200).body)["data"]["result"]


def list_alerts(selector: str = "") -> list[str]:
    """Returns the distinct pending and firing alerts, as NAME/SEVERITY/STATE."""
    labels = [series["metric"] for series in query_prometheus(f"ALERTS{{{selector}}}")]
    return sorted({f"{entry['alertname']}/{entry['severity']}/{entry['alertstate']}" for entry in labels})


@contextmanager
def run_monitored_nodes(cluster: Cluster, node_count: int) -> Iterator[list[dict[str, Any]]]:
    """Yields the nodes of `cluster.json`, once all are scraped. The first one listens on 127.0.0.1:4437."""
    run_shell("mount -t tmpfs tmpfs /dev/shm")
    settings, options = ["node.threads=1", "node.busy_polling=false"], [f"--nodes={node_count}"]
    with run_dev_cluster(
        cluster.program, cluster.directory / "dev", 12, settings, options, 4437
    ) as description:
        targets = [node["url"].removeprefix("http://") for node in description["nodes"]]
        configuration = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
            "rule_files": [str(DEPLOY_DIRECTORY / "monitoring/alerts.yaml")],
            "scrape_configs": [{"job_name": "tailwater", "static_configs": [{"targets": targets}]}],
        }
        configuration_path = cluster.directory / "prometheus.yaml"
        configuration_path.write_text(json.dumps(configuration))
        command = [
            "prometheus",
            f"--config.file={configuration_path}",
            f"--web.listen-address={PROMETHEUS_ADDRESS}",
        ]
        cluster.spawn_process([*command, f"--storage.tsdb.path={cluster.directory}/prometheus"], "prometheus")
        wait_until(lambda: fetch_body(f"http://{PROMETHEUS_ADDRESS}/-/ready"), "Prometheus is ready")
        wait_until(
            lambda: len(query_prometheus("tailwater_ready == 1")) == node_count, "all nodes are scraped"
        )
        yield description["nodes"]
