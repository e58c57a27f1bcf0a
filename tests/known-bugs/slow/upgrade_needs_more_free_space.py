"""The first start after release 0.2 hangs with more free disk space than one table needs.

The variable PREVIOUS_PROGRAM must name the executable of release 0.2 (fe32525d).

A single node of release 0.2 stores STREAM_COUNT small streams on a tmpfs, and gets SIGTERM. The tmpfs is then
resized so that FREE_BYTES remain, and the node starts with the new program. With --control,
CONTROL_FREE_BYTES remain.
"""

import os
import shutil
import signal

from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, poll_until, send_request, wait_until

STREAM_COUNT = 3_000_000
BENCH_RUN_COUNT = 10
# The conversion is meant to need the space of one table, about 35 MB.
FREE_BYTES = 45 * 10**6
CONTROL_FREE_BYTES = 1000 * 10**6
# At the documented 100 MB/s, the conversion takes about 5 s.
START_TIMEOUT_SECONDS = 30


def count_row_bytes(data_directory):
    return sum(
        path.stat().st_size for path in (data_directory / "rows" / "tables").iterdir() if not path.suffix
    )


def run_upgrade(cluster: FaultCluster) -> Verdict:
    data_directory, new_program = cluster.get_data_directory(1), cluster.program
    previous_program = os.environ["PREVIOUS_PROGRAM"]
    cluster.mount_tmpfs(1, 3072)
    cluster.settings |= {
        "node.memory_budget": "1GiB",
        "tiering.flush_interval": "2s",
        "tiering.hot_retention": "1s",
    }
    cluster.program = previous_program
    cluster.create_cluster([1], group_count=8)
    stream_count = STREAM_COUNT // BENCH_RUN_COUNT
    for seed in range(1, BENCH_RUN_COUNT + 1):
        options = f"--workload spread --streams {stream_count} --rate 30000 --duration 2s --warmup 0s"
        cluster.start_bench([1], f"{options} --readers=none --append-bytes=10 --seed={seed}").wait(150)
    actual_count = cluster.sum_metric("streams")
    assert actual_count == STREAM_COUNT, f"tailwater_streams is {actual_count}; expected {STREAM_COUNT}"
    cluster.stop_nodes([1], signal.SIGTERM)

    previous_bytes, free_bytes = (
        count_row_bytes(data_directory),
        CONTROL_FREE_BYTES if IS_CONTROL else FREE_BYTES,
    )
    cluster.resize_tmpfs(1, shutil.disk_usage(data_directory).used + free_bytes)
    print_event(
        f"rows/ has {previous_bytes} bytes, and {shutil.disk_usage(data_directory).free} bytes are free"
    )
    cluster.program = new_program
    cluster.start_node(1)
    has_started = poll_until(
        lambda: send_request("GET", f"{cluster.get_url(1)}/healthz").status == 200, START_TIMEOUT_SECONDS
    )
    sizes = f"rows/ grew from {previous_bytes // 10**6} to {count_row_bytes(data_directory) // 10**6} MB"
    if has_started:
        wait_until(cluster.is_settled, "the cluster has settled")
        assert cluster.sum_metric("streams") == STREAM_COUNT
        return False, f"the node serves with {free_bytes // 10**6} MB free; {sizes}"

    print_event(cluster.read_log(1)[-1])
    cluster.processes[1].send_signal(signal.SIGTERM)
    has_exited = poll_until(lambda: cluster.processes[1].poll() is not None, 15)
    print_event(f"the node has exited within 15 s of SIGTERM: {has_exited}")
    cluster.stop_nodes([1], signal.SIGKILL)
    cluster.program = previous_program
    cluster.start_node(1)
    poll_until(lambda: cluster.processes[1].poll() is not None, 10)
    print_event(f"release 0.2 has the exit status {cluster.processes[1].poll()}: {cluster.read_log(1)[-1]}")
    return (
        True,
        f"with {free_bytes // 10**6} MB free, the node does not listen after {START_TIMEOUT_SECONDS} s; "
        f"{sizes}",
    )


run_test(run_upgrade)
