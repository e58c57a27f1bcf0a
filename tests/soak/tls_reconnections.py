"""Fails unless 90% of a node's TLS readers are back within a minute of one mass reconnection.

Three one-core nodes carry chat. Node 1 also has idle SSE readers, each with a TLS connection of its own. A
reader abandons an attempt after ATTEMPT_TIMEOUT_SECONDS, and retries after 0.5 to 1 s. A connected reader
never disconnects, except for the trigger: all reconnect once, within 1 s. With --control, they do so within
30 s. Needs seven cores.
"""

import heapq
import multiprocessing
import os
import random
import select
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.extend(str(Path(__file__).resolve().parents[1] / name) for name in (".", "known-bugs"))

from cluster_harness import Verdict
from fault_cluster import IS_CONTROL, FaultCluster, run_test

NODES = [1, 2, 3]
ADDRESS = ("10.23.0.1", 4437)
STREAM_COUNT = 100
PROCESS_COUNT = 3
# The indexes of a reader process's counters.
CONNECTED, ATTEMPTS, TIMEOUTS = range(3)
READER_COUNT = 6_000
# For a connection, its handshake and the response head.
ATTEMPT_TIMEOUT_SECONDS = 5
CHAT_RATE = 30_000
OBSERVATION_SECONDS = 60
CORES = sorted(os.sched_getaffinity(0))


class PinnedTlsCluster(FaultCluster):
    """Each node has one of the first three cores."""

    def spawn_node(self, node, settings, command_prefix=(), program=""):
        core = CORES[(node - 1) % len(CORES)]
        return super().spawn_node(node, settings, ["taskset", "-c", str(core), *command_prefix], program)

    def get_url(self, node):
        return super().get_url(node).replace("http:", "https:")


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def create_certificate(directory):
    """Returns the paths of the authority's certificate, and of the nodes' certificate and key."""
    curve_options = "ec -pkeyopt ec_paramgen_curve:P-256"
    addresses = ",".join(f"IP:10.23.0.{node}" for node in NODES)
    for command in (
        f"req -x509 -newkey {curve_options} -nodes -subj /CN=authority -keyout ca-key.pem -out ca.pem",
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -CA ca.pem -CAkey ca-key.pem "
        f"-addext subjectAltName={addresses} -addext basicConstraints=CA:FALSE -keyout key.pem -out "
        "certificate.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)
    return directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"


def run_readers(process_index, reader_count, timeout, setup_seconds, trigger_time, trigger_seconds, counters):
    """One process's event loop. `timers` holds (time, reader index, attempt number or 0 for the trigger)."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_ecdh_curve("prime256v1")
    poller, readers_by_descriptor = select.epoll(), {}
    sockets, states, attempts = [None] * reader_count, ["waiting"] * reader_count, [1] * reader_count
    timers = [(time.time() + setup_seconds * index / reader_count, index, 1) for index in range(reader_count)]
    timers += [(trigger_time + trigger_seconds * random.random(), index, 0) for index in range(reader_count)]
    heapq.heapify(timers)

    def close_connection(index, retry_delay):
        if sockets[index]:
            del readers_by_descriptor[sockets[index].fileno()]
            sockets[index].close()
        counters[CONNECTED] -= states[index] == "connected"
        sockets[index], states[index] = None, "waiting"
        attempts[index] += 1
        heapq.heappush(timers, (time.time() + retry_delay, index, attempts[index]))

    def open_connection(index):
        plain_socket = socket.socket()
        plain_socket.setblocking(False)
        plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # An explicit port avoids the kernel's search among thousands of used ones.
        plain_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        plain_socket.bind(
            (f"10.23.0.{100 + process_index}", 2000 + (attempts[index] * reader_count + index) % 60_000)
        )
        sockets[index] = context.wrap_socket(plain_socket, do_handshake_on_connect=False)
        states[index], readers_by_descriptor[sockets[index].fileno()] = "handshake", index
        counters[ATTEMPTS] += 1
        heapq.heappush(timers, (time.time() + timeout, index, attempts[index]))
        sockets[index].connect_ex(ADDRESS)
        poller.register(sockets[index], select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)

    def advance_connection(index):
        if sockets[index]._sslobj is None:
            sockets[index].connect(ADDRESS)
        if states[index] == "handshake":
            sockets[index].do_handshake()
            path = f"/v1/stream/s{index % STREAM_COUNT}?offset=now&live=sse"
            sockets[index].send(f"GET {path} HTTP/1.1\r\nHost: {ADDRESS[0]}\r\n\r\n".encode())
            states[index] = "requested"
        while data := sockets[index].recv(65536):
            if states[index] == "requested":
                if not data.startswith(b"HTTP/1.1 200"):
                    break
                states[index] = "connected"
                counters[CONNECTED] += 1
        raise ConnectionError("the response has ended, or its status is not 200")

    while True:
        for descriptor, _ in poller.poll(0.005, 1000):
            if (index := readers_by_descriptor.get(descriptor)) is not None:
                try:
                    advance_connection(index)
                except (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError):
                    pass
                except OSError:
                    close_connection(index, random.uniform(0.5, 1))
        for _ in range(100):
            if not timers or timers[0][0] > time.time():
                break
            _, index, attempt = heapq.heappop(timers)
            if attempt == 0:
                close_connection(index, 0.1)
            elif attempt == attempts[index] and states[index] == "waiting":
                open_connection(index)
            elif attempt == attempts[index] and states[index] != "connected":
                counters[TIMEOUTS] += 1
                close_connection(index, random.uniform(0.5, 1))


def test_reconnections(cluster: FaultCluster) -> Verdict:
    authority_path, certificate_path, key_path = create_certificate(cluster.directory)
    os.environ["SSL_CERT_FILE"] = str(authority_path)
    context = ssl.create_default_context()
    os.sched_setaffinity(0, CORES[len(NODES) :] or CORES)
    cluster.settings |= {
        "node.memory_budget": "2GiB",
        "http.tls_certificate": certificate_path,
        "http.tls_key": key_path,
    }
    cluster.create_cluster(NODES, group_count=48)
    # These settings belong to the test's network namespace.
    Path("/proc/sys/net/ipv4/tcp_max_tw_buckets").write_text("0")
    for index in range(PROCESS_COUNT):
        subprocess.run(f"ip addr add 10.23.0.{100 + index}/24 dev br0".split(), check=True)

    def send_tls_request(method, path):
        """Uses a new connection to node 1. Returns whether it got a successful response within 2 s."""
        try:
            return bool(
                urllib.request.urlopen(
                    urllib.request.Request(cluster.get_url(1) + path, method=method),
                    context=context,
                    timeout=2,
                )
            )
        except OSError:
            return False

    assert all(send_tls_request("PUT", f"/v1/stream/s{index}") for index in range(STREAM_COUNT))
    setup_seconds = READER_COUNT / 600
    trigger_time = time.time() + setup_seconds + 8
    all_counters = [multiprocessing.RawArray("q", 3) for _ in range(PROCESS_COUNT)]
    for index, counters in enumerate(all_counters):
        options = (ATTEMPT_TIMEOUT_SECONDS, setup_seconds, trigger_time, 30 if IS_CONTROL else 1, counters)
        multiprocessing.Process(
            target=run_readers, args=(index, READER_COUNT // PROCESS_COUNT, *options), daemon=True
        ).start()
    time.sleep(setup_seconds + 1)
    options = f"--rate={CHAT_RATE} --routing=leader --batch-interval=1ms --timer-resolution=1ms --threads=1"
    cluster.start_bench(NODES, f"{options} --duration={OBSERVATION_SECONDS + 10}s")

    def read_totals():
        return [
            *(sum(counters[index] for counters in all_counters) for index in range(3)),
            read_cpu_seconds(cluster.processes[1].pid),
        ]

    time.sleep(max(0, trigger_time - 5.5 - time.time()))
    previous_totals, failed_check_count, check_count = read_totals(), 0, 0
    for second in range(0, OBSERVATION_SECONDS + 1, 5):
        time.sleep(max(0, trigger_time - 0.5 + second - time.time()))
        totals = read_totals()
        _, attempt_rate, timeout_rate, cpu_share = [
            (total - previous) / 5 for total, previous in zip(totals, previous_totals, strict=False)
        ]
        previous_totals, is_ready = totals, send_tls_request("GET", "/readyz")
        failed_check_count, check_count = failed_check_count + (not is_ready), check_count + 1
        print(
            f"{second} s: {totals[CONNECTED]} readers connected, {attempt_rate:.0f} attempts/s, "
            f"{timeout_rate:.0f} timeouts/s, "
            f"node 1 {cpu_share:.0%} busy, /readyz {'answered' if is_ready else 'failed'}",
            flush=True,
        )
        assert second > 0 or totals[CONNECTED] >= READER_COUNT - PROCESS_COUNT, (
            f"only {totals[CONNECTED]} readers were connected at first"
        )
    observation = (
        f"{OBSERVATION_SECONDS} s after the reconnection, {totals[CONNECTED]} of {READER_COUNT} readers "
        "were connected; "
        f"{failed_check_count} of {check_count} health checks failed"
    )
    return totals[CONNECTED] < 0.9 * READER_COUNT, observation


run_test(test_reconnections, PinnedTlsCluster)
