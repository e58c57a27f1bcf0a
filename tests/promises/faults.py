"""The faults, and their schedules. Every method blocks."""

import os
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from cluster import Cluster, ClusterOptions, get_zone
from links import ALL_PACKETS, DATA_PACKETS, SOME_PACKETS, cut_links

SLOW_STORE = {"latency_p50_ms": 500, "latency_p99_ms": 2000}
STORE_FAULTS: list[dict[str, Any]] = [
    {"error_rate": 0.1, "ambiguous_error_rate": 0.1, "corrupt_read_rate": 0.05, "latency_p50_ms": 10},
    {"stall": True},
    {"outage": True},
    {},
    {},
]
"""Another list changes what each seed of a short run draws. That of CI must still stall the store."""

MAX_REFUSAL_ATTEMPT_COUNT = 4
REFUSAL_TIMEOUT_SECONDS = 25
"""Above the 20 s for which a node retries a request, and below the 30 s of a load."""

SETTING_OVERRIDES = {
    "storage.hot_budget": "1MiB",
    "tiering.flush_interval": "100ms",
    "tiering.hot_retention": "1m",
    "cluster.repair_timeout": "1s",
    "http.long_poll_timeout": "100ms",
    "http.sse_rotation_interval": "1s",
}


class FaultyCluster(Cluster):
    def __init__(self, options: ClusterOptions) -> None:
        super().__init__(options)
        self.fault_counts: Counter[str] = Counter()

    def inject_kill(self) -> None:
        with self.stop_nodes(self.choose_nodes(self.random.choice([1, 2]))):
            time.sleep(self.random.uniform(0, 3))

    def inject_pause(self) -> None:
        with self.pause_processes(self.choose_nodes(self.random.choice([1, 2]))):
            time.sleep(self.random.uniform(1, 5))

    def inject_zone_loss(self) -> None:
        """Without zones, it affects a third of the nodes."""
        [node] = self.choose_nodes(1)
        nodes = [member for member in self.addresses if get_zone(member) == get_zone(node)]
        with self.random.choice([self.stop_nodes, self.pause_processes])(nodes):
            time.sleep(5)

    def inject_reboot_of_all(self) -> None:
        with self.stop_nodes(list(self.addresses)):
            for node in self.addresses:
                self.markers[node].unlink()

    def inject_shutdown(self) -> None:
        [node] = self.choose_nodes(1)
        self.terminate_node(node)
        self.start_node(node)

    def inject_rolling_restart(self) -> None:
        """Transfers each leadership at least twice."""
        for node in self.choose_nodes(len(self.addresses)):
            self.terminate_node(node)
            self.start_node(node)
            self.run_cluster_command("wait", "--timeout=1m")

    def inject_cut(self) -> None:
        """One node cannot send, cannot receive, or both, on its links to all others or to one of them."""
        node, *peers = self.choose_nodes(self.random.choice([2, len(self.addresses), len(self.addresses)]))
        outgoing, incoming = [(node, peer) for peer in peers], [(peer, node) for peer in peers]
        links, packets = self.random.choice(
            [
                (outgoing, DATA_PACKETS),
                (incoming, DATA_PACKETS),
                (outgoing + incoming, ALL_PACKETS),
                (incoming, SOME_PACKETS),
            ]
        )
        print(f"{time.monotonic():.1f} cutting {links} {packets}", flush=True)
        peer_ports = {member: peer.rpartition(":")[2] for member, (_, peer) in self.addresses.items()}
        with cut_links(links, peer_ports, packets):
            time.sleep(self.random.choice([0.5, 2, 5, 10]))

    def inject_wipe(self) -> None:
        [node] = self.choose_nodes(1)
        with self.stop_nodes([node]):
            shutil.rmtree(self.get_data_directory(node))

    def inject_rollback(self) -> None:
        """One node lags. Of the two that hold its missing writes, one pauses and one gets an old disk."""
        node, lagging_node, holder = self.choose_nodes(3)
        directory, backup_directory = self.get_data_directory(node), self.directory / "backup"
        with self.stop_nodes([node]):
            shutil.copytree(directory, backup_directory)
        # Like a snapshot below the file system, the backup is then not recognized as a copy.
        (backup_directory / "fingerprint").unlink(missing_ok=True)
        self.wait_until_replicated()
        self.kill_process(lagging_node)
        time.sleep(2)
        with self.pause_processes([holder]):
            with self.stop_nodes([node]):
                shutil.rmtree(directory)
                backup_directory.rename(directory)
            self.start_node(lagging_node)
            time.sleep(3)

    def inject_store_kill(self) -> None:
        self.kill_process("store")
        self.inject_kill()
        self.start_store()

    def inject_replacement(self) -> None:
        self.start_node(self.add_member())
        self.wait_until_replicated()
        [node] = self.choose_nodes(1)
        self.run_cluster_command("drain", "--no-wait", str(node))
        time.sleep(1)
        self.inject_kill()
        self.run_cluster_command("remove", str(node))
        self.endpoints.remove(self.get_url(node))
        self.kill_process(node)
        del self.addresses[node]
        shutil.rmtree(self.get_data_directory(node))

    def start_load(self, options: str, stream_count: int = 500) -> None:
        common_options = f"--workload=zipf --streams={stream_count} --duration=30s --readers=none --threads=2"
        endpoint_option = f"--endpoint={','.join(self.endpoints)}"
        command = [self.program, "bench", endpoint_option, *common_options.split(), *options.split()]
        self.processes["bench"] = self.spawn_process(command, "bench")

    def inject_quorum_loss(self) -> None:
        """Outlasts the 20 s for which a node retries a request."""
        with self.stop_nodes(self.choose_nodes(2)):
            time.sleep(22)

    @contextmanager
    def fill_hot_budget(self) -> Iterator[None]:
        self.set_store_faults({"stall": True})
        self.start_load("--rate=2000 --append-bytes=30000")
        yield
        self.kill_process("bench")

    def inject_full_hot_budget(self) -> None:
        with self.fill_hot_budget():
            time.sleep(8)

    def inject_slow_store(self) -> None:
        """Adds more cold reads than the store delivers."""
        self.start_load("--rate=500 --initial-bytes=20KiB --history-rate=2000")
        time.sleep(2)
        self.set_store_faults(SLOW_STORE)
        time.sleep(5)
        self.inject_kill()
        time.sleep(3)
        self.kill_process("bench")

    def inject_setting_change(self) -> None:
        keys = self.random.sample(list(SETTING_OVERRIDES), 3)
        self.set_store_faults({})
        self.run_cluster_command("set", *(f"{key}={SETTING_OVERRIDES[key]}" for key in keys))
        time.sleep(1)
        self.inject_kill()
        self.run_cluster_command("set", *(f"{key}=default" for key in keys))

    @contextmanager
    def overload_nodes(self, options: str, stream_count: int) -> Iterator[None]:
        """Gives all nodes one CPU together, so that the offered load exceeds any machine's capacity."""
        cpus = os.sched_getaffinity(0)
        self.start_load(f"--rate=100000 --retry-policy=immediate {options}", stream_count)
        time.sleep(1)
        self.pin_nodes({self.random.choice(sorted(cpus))})
        yield
        self.kill_process("bench")
        self.pin_nodes(cpus)

    def inject_overload(self) -> None:
        with self.overload_nodes(self.random.choice(["", "--batch-interval=5ms"]), 500):
            time.sleep(7)
            self.random.choice([self.inject_kill, self.inject_pause])()
            time.sleep(3)

    def fill_write_queues(self) -> AbstractContextManager[None]:
        """A producer has at most 64 appends in flight, so only many busy ones keep the queues above 2 s."""
        return self.overload_nodes("--batch-interval=5ms --zipf-exponent=0.1 --append-bytes=30", 4000)

    @contextmanager
    def stop_most_nodes(self) -> Iterator[None]:
        """Unlike two random nodes of a large cluster, these include a quorum of some group."""
        with self.stop_nodes(self.choose_nodes(len(self.addresses) * 2 // 3 + 1)):
            yield

    def provoke_refusals(self, has_code: Callable[[str], bool]) -> None:
        """For each code that no recorded request has got, holds its fault until one gets it."""
        for code, hold_fault in REFUSAL_FAULTS.items():
            for _ in range(MAX_REFUSAL_ATTEMPT_COUNT):
                if has_code(code):
                    break
                print(f"{time.monotonic():.1f} {hold_fault.__name__} until {code}", flush=True)
                with hold_fault(self):
                    deadline = time.monotonic() + REFUSAL_TIMEOUT_SECONDS
                    while not has_code(code) and time.monotonic() < deadline:
                        time.sleep(0.5)
                self.set_store_faults({})
                self.wait_until_replicated()

    def inject_faults(self, names: list[str], duration_seconds: float) -> None:
        """Injects every named fault at least once, each together with a fault of the object store."""
        start_time, fault_count = time.monotonic(), 0
        store_choices = STORE_FAULTS if names == SHORT_FAULTS else [*STORE_FAULTS, SLOW_STORE]
        while fault_count < len(names) or time.monotonic() < start_time + duration_seconds:
            if fault_count % len(names) == 0:
                names = names.copy()
                self.random.shuffle(names)
            name, store_faults = names[fault_count % len(names)], self.random.choice(store_choices)
            # A node joins only after it has read the bucket.
            store_faults = STORE_FAULTS[0] if name in ("inject_replacement", "inject_wipe") else store_faults
            print(f"{time.monotonic():.1f} {name} {store_faults}", flush=True)
            self.set_store_faults(store_faults)
            getattr(self, name)()
            self.set_store_faults({})
            self.wait_until_replicated()
            time.sleep(self.random.uniform(1, 3))
            fault_count += 1
            self.fault_counts[name.removeprefix("inject_")] += 1


ALL_FAULTS = [name for name in vars(FaultyCluster) if name.startswith("inject_") and name != "inject_faults"]
ALL_FAULTS.remove("inject_cut")
ALL_FAULTS += ["inject_overload", "inject_pause", "inject_kill"]
CUT_FAULTS = ["inject_cut"] * 8
SHORT_FAULTS = [
    f"inject_{name}" for name in ["kill", "pause", "reboot_of_all", "shutdown", "wipe", "rollback"]
]
REFUSAL_FAULTS = {
    "overloaded": FaultyCluster.fill_write_queues,
    "hot_budget_exhausted": FaultyCluster.fill_hot_budget,
    "no_leader": FaultyCluster.stop_most_nodes,
    "outcome_unknown": FaultyCluster.stop_most_nodes,
}
"""A full run without one of these codes has not exercised the corresponding promise."""
