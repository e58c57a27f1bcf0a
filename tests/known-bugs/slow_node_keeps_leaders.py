"""After slow reads of hot/ on all nodes, one that takes 3 s keeps leading beside peers that take 25 ms."""

import json
import os
import subprocess
import threading
import time

from cluster_harness import Cluster, Verdict, poll_until, run_test, send_request

NODES = [1, 2, 3]
HEALTHY_READ_MS = 25
TRANSFER_TIMEOUT_SECONDS = 30
# Delays each read below DATA_DIRECTORY/hot/ by the size of DATA_DIRECTORY.delay, in milliseconds.
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    char link[32], path[512] = {0}, *suffix;
    struct stat delay;
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, 500) > 0 && (suffix = strstr(path, "/hot/"))) {
        strcpy(suffix, ".delay");
        if (!stat(path, &delay)) usleep(1000 * delay.st_size);
    }
    return ((typeof(pread64) *)dlsym(RTLD_NEXT, "pread64"))(descriptor, buffer, length, offset);
}
"""


def set_read_delay(cluster: Cluster, nodes: list[int], delay_ms: int) -> None:
    for node in nodes:
        with open(f"{cluster.get_data_directory(node)}.delay", "ab") as file:
            file.truncate(delay_ms)


def create_streams(cluster: Cluster) -> None:
    while True:
        send_request("PUT", cluster.get_stream_url(2, os.urandom(8).hex()), os.urandom(100))
        time.sleep(0.03)


def get_leader_counts(cluster: Cluster) -> list[int]:
    response = send_request("GET", f"{cluster.get_url(2)}/v1/cluster/status")
    nodes = json.loads(response.body)["nodes"] if response.status == 200 else []
    return [node["leader_count"] for node in nodes]


def test_slow_node(cluster: Cluster) -> Verdict:
    library = str(cluster.directory / "shim.so")
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
    subprocess.run(command, input=SHIM_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = library
    cluster.settings |= {"tiering.flush_interval": "10s", "tiering.hot_retention": "0s"}
    cluster.create_cluster(NODES, group_count=3)
    set_read_delay(cluster, NODES, 2000)
    threading.Thread(target=create_streams, args=(cluster,), daemon=True).start()
    time.sleep(20)
    set_read_delay(cluster, NODES, HEALTHY_READ_MS)
    time.sleep(15)
    if not poll_until(lambda: get_leader_counts(cluster) == [1, 1, 1], 60):
        return False, f"the leaders were not balanced: {get_leader_counts(cluster)}"
    set_read_delay(cluster, [1], 3000)
    has_bug = not poll_until(lambda: get_leader_counts(cluster)[:1] == [0], TRANSFER_TIMEOUT_SECONDS)
    return has_bug, f"node 1 is slow, and the nodes lead {get_leader_counts(cluster)} groups"


run_test(test_slow_node)
