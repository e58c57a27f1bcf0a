"""A compaction that reads EIO from a table of `rows/` stops the node, which does not repair its rows."""

import time

from cluster_harness import Cluster, Verdict, retry_request, run_test, send_request

NODES = [1, 2, 3]


def test_bad_sector(cluster: Cluster) -> Verdict:
    cluster.settings |= {
        "tiering.flush_interval": "1s",
        "tiering.hot_retention": "0s",
        "streams.erasure_deadline": "60s",
    }
    cluster.create_cluster(NODES)
    process, directory = cluster.processes[3], cluster.get_data_directory(3)
    start_time, is_traced, index = time.monotonic(), False, 0
    while (
        time.monotonic() < start_time + 55
        and process.poll() is None
        and not (directory / "quarantine").exists()
    ):
        index += 1
        retry_request("PUT", cluster.get_stream_url(1, f"stream-{index}"), b"x" * 300)
        if index % 3 == 0:
            send_request("DELETE", cluster.get_stream_url(1, f"stream-{index}"))
        time.sleep(0.005)
        if not is_traced and time.monotonic() > start_time + 12:
            paths = [f"-P{path}" for path in (directory / "rows").rglob("*") if path.is_file()]
            if not paths:
                continue
            injection = ["-e", "inject=pread64,read:error=EIO"]
            cluster.spawn_process(
                [
                    "strace",
                    "-f",
                    "-qq",
                    *paths,
                    "-e",
                    "trace=pread64,read",
                    *injection,
                    "-p",
                    str(process.pid),
                ],
                "strace",
            )
            is_traced = True
    last_line = (cluster.directory / "node-3.log").read_text().splitlines()[-1]
    has_quarantine = (directory / "quarantine").exists()
    return (
        process.poll() is not None and not has_quarantine,
        f"exit status {process.poll()}, quarantine {has_quarantine}: {last_line}",
    )


run_test(test_bad_sector)
