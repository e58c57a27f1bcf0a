"""On links of 50 Mbit/s, one append of 8 MiB delays small appends to other streams by more than 3 s."""

import threading
import time

from cluster_harness import Cluster, Verdict, poll_until, retry_request, run_shell, run_test, send_request

NODES = [1, 2, 3]
ROUND_COUNT = 4
SMALL_STREAM_COUNT = 24
MAX_SMALL_APPEND_SECONDS = 3


class SmallAppends:
    """Appends 300 bytes to each small stream five times a second."""

    def __init__(self, cluster: Cluster) -> None:
        self.durations = [0.0]
        self.last_delay_time = 0.0
        for index in range(SMALL_STREAM_COUNT):
            url = cluster.get_stream_url(NODES[index % len(NODES)], str(index))
            threading.Thread(target=self.send_appends, args=(url,), daemon=True).start()

    def send_appends(self, url: str) -> None:
        while True:
            time.sleep(0.2)
            start_time = time.monotonic()
            send_request("POST", url, b"x" * 300)
            duration = time.monotonic() - start_time
            self.durations.append(duration)
            if duration > 1:
                self.last_delay_time = time.monotonic()

    def wait_until_undisturbed(self) -> None:
        """Waits for 5 s without an append that takes over 1 s, for at most 60 s."""
        time.sleep(5)
        poll_until(lambda: time.monotonic() > self.last_delay_time + 5, 55)


def test_large_append(cluster: Cluster) -> Verdict:
    cluster.settings["node.memory_budget"] = "2GiB"
    cluster.create_cluster(NODES)
    for name in ["large", *map(str, range(SMALL_STREAM_COUNT))]:
        retry_request("PUT", cluster.get_stream_url(1, name))
    for node in NODES:
        # The queue is larger than the TCP send buffers, so no packet is dropped.
        limit_command = "tc qdisc replace dev e0 root tbf rate 50mbit burst 128k limit 32m"
        run_shell(f"nsenter -t {cluster.get_namespace_pid(node)} -n {limit_command}")
    small_appends = SmallAppends(cluster)
    time.sleep(5)
    small_appends.durations = [0.0]
    for round_index in range(ROUND_COUNT):
        url = cluster.get_stream_url(NODES[round_index % len(NODES)], "large")
        status = send_request("POST", url, b"y" * (8 << 20)).status
        small_appends.wait_until_undisturbed()
        max_seconds = max(small_appends.durations)
        if has_bug := status != 204 or max_seconds > MAX_SMALL_APPEND_SECONDS:
            break
    return has_bug, f"the last large append got {status}; the slowest small append took {max_seconds:.1f} s"


run_test(test_large_append)
