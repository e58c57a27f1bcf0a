"""The repair of a busy group never finishes if its new replica has a slower disk than the two voters.

One stream gets 30,000 appends per second, node 3 is dead, and each fdatasync of node 4 takes 20 ms.
The control has the same disk, and 3,000 appends per second.
"""

import time
from pathlib import Path

from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, poll_until, retry_request, wait_until

GROUP_COUNT = 96
APPENDS_PER_SECOND = 3000 if IS_CONTROL else 30000
SYNC_DELAY_MICROSECONDS = 20000
REPAIR_TIMEOUT_SECONDS = 60


def find_wal_thread(pid):
    return next(
        (task.name for task in Path(f"/proc/{pid}/task").iterdir() if "wal" in (task / "comm").read_text()),
        None,
    )


def is_repaired(cluster):
    status = cluster.get_status(1)
    return status["groups_under_replicated"] == status["groups_to_move"] == status["groups_unknown"] == 0


def test_repair(cluster: FaultCluster) -> Verdict:
    for node in (1, 2, 3, 4):
        cluster.mount_tmpfs(node, 2000)
    cluster.create_cluster([1, 2, 3], GROUP_COUNT)
    cluster.stop_nodes([3])
    options = f"--workload zipf --streams 1 --rate {APPENDS_PER_SECOND} --append-bytes 30 --readers none"
    options += " --batch-interval 2ms --max-in-flight 1000 --routing leader --duration 10m --threads 1"
    load = cluster.start_bench([1, 2], options)
    time.sleep(3)
    cluster.start_node(4)
    pid = cluster.processes[4].pid
    wait_until(lambda: find_wal_thread(pid), "node 4 has a WAL thread", 0.005)
    injection = f"inject=fdatasync:delay_exit={SYNC_DELAY_MICROSECONDS}"
    command = f"strace -qq -o /dev/null -p {find_wal_thread(pid)} -e trace=fdatasync -e {injection}"
    cluster.spawn_process(command.split(), "strace")
    retry_request("GET", f"{cluster.get_url(4)}/healthz")
    cluster.run_command("remove", "3", "--no-wait")

    def count_appends():
        return sum(cluster.get_metrics(node)["appends_total"] for node in (1, 2))

    start_time, start_count = time.monotonic(), count_appends()
    while (
        not poll_until(lambda: is_repaired(cluster), 10, 0.5)
        and time.monotonic() < start_time + REPAIR_TIMEOUT_SECONDS
    ):
        status = cluster.get_status(1)
        print_event(
            {key: status[key] for key in ("groups_under_replicated", "groups_moving", "remedies")},
            f"node 4: /readyz {cluster.get_readiness(4).status}",
        )
    assert load.poll() is None, f"tailwater bench has exited with {load.returncode}"
    duration = time.monotonic() - start_time
    rate = (count_appends() - start_count) / duration
    if is_repaired(cluster):
        return False, f"all groups were repaired after {duration:.0f} s, under {rate:.0f} appends/s"
    group_count = cluster.get_status(1)["groups_under_replicated"]
    load.kill()
    wait_until(lambda: is_repaired(cluster), "the repair finishes without load")
    return True, (
        f"{group_count} of {GROUP_COUNT} groups stayed under-replicated for {duration:.0f} s under "
        f"{rate:.0f} appends/s, "
        f"and the repair finished {time.monotonic() - start_time - duration:.1f} s after the load stopped"
    )


run_test(test_repair)
