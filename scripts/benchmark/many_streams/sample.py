"""Streams with bytes and two producers, whose receipts are kept to check the archive's answers."""

import json
import random
import time
import uuid
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from typing import TypeVar

from cluster import Cluster, Response, send_request

TTL_SECONDS = 30 * 24 * 3600
PRODUCER_COUNT, INITIAL_APPEND_COUNT = 2, 4
MAX_ATTEMPTS = 120

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(function, items))


@dataclass
class SampleStream:
    name: str
    has_ttl: bool
    # The Stream-Next-Offset of each acknowledged append.
    offsets: list[str] = field(default_factory=list)

    def send_once(
        self, cluster: Cluster, method: str, headers: Mapping[str, str] | None = None, body: bytes = b""
    ) -> Response:
        return send_request(random.choice(cluster.ports), method, f"/v1/stream/{self.name}", headers, body)

    def send_with_retries(
        self, cluster: Cluster, method: str, headers: Mapping[str, str] | None = None, body: bytes = b""
    ) -> Response:
        for _ in range(MAX_ATTEMPTS):
            response = self.send_once(cluster, method, headers, body)
            if response.status not in (503, 504):
                break
            time.sleep(0.5)
        return response

    def build_append(self, index: int) -> tuple[dict[str, str], bytes]:
        """Returns the headers and the body of the append with this `index`."""
        sequence, producer_index = divmod(index, PRODUCER_COUNT)
        headers = {"Content-Type": "text/plain", "Producer-Id": f"{self.name}-{producer_index}"}
        headers |= {"Producer-Epoch": "0", "Producer-Seq": str(sequence)}
        generator = random.Random(f"{self.name}/{index}")
        return headers, generator.randbytes(generator.randint(1, 300)).hex().encode()

    def build_content(self) -> bytes:
        return b"".join(self.build_append(index)[1] for index in range(len(self.offsets)))

    def require(self, condition: bool, operation: str, response: Response) -> None:
        if not condition:
            raise AssertionError(
                f"{operation} of {self}: {response.status} {response.headers} {response.body!r}"
            )

    def create(self, cluster: Cluster) -> None:
        headers = {"Content-Type": "text/plain"} | ({"Stream-TTL": str(TTL_SECONDS)} if self.has_ttl else {})
        response = self.send_with_retries(cluster, "PUT", headers)
        self.require(response.status in (200, 201), "creation", response)
        for _ in range(INITIAL_APPEND_COUNT):
            self.append(cluster)

    def append(self, cluster: Cluster) -> None:
        response = self.send_with_retries(cluster, "POST", *self.build_append(len(self.offsets)))
        self.require(response.status in (200, 204), "append", response)
        self.offsets.append(response.headers["Stream-Next-Offset"])
        self.require(int(self.offsets[-1][-16:]) == len(self.build_content()), "append", response)

    def check_content(self, cluster: Cluster) -> None:
        response = self.send_with_retries(cluster, "GET")
        actual = response.status, response.body, response.headers["Stream-Next-Offset"]
        self.require(actual == (200, self.build_content(), self.offsets[-1]), "read", response)

    def check_retries(self, cluster: Cluster) -> None:
        for index, offset in enumerate(self.offsets):
            response = self.send_with_retries(cluster, "POST", *self.build_append(index))
            actual = response.status, response.headers["Stream-Next-Offset"]
            self.require(actual == (204, offset), f"retry {index}", response)

    def check_recreation(self, cluster: Cluster) -> None:
        response = self.send_with_retries(cluster, "PUT", {"Content-Type": "text/csv"})
        self.require(response.status == 409, "creation with another content type", response)

    def check_all(self, cluster: Cluster) -> None:
        """The first check finds the stream archived, and can revive it. So the order is random."""
        checks = [self.check_content, self.check_retries, self.check_recreation, self.append]
        for check in [*random.sample(checks, len(checks)), self.check_content]:
            check(cluster)

    def probe_in_outage(self, cluster: Cluster) -> list[str]:
        """Returns the method and the status of each request. Only a cache can give a normal answer."""
        requests = {
            "HEAD": ({}, b"", (200, 503)),
            "GET": ({}, b"", (200, 503)),
            "PUT": ({"Content-Type": "text/csv"}, b"", (409, 503, 504)),
            "POST": (*self.build_append(0), (204, 503, 504)),
        }
        outcomes = []
        for method, (headers, body, expected_statuses) in requests.items():
            response = self.send_once(cluster, method, headers, body)
            self.require(response.status in expected_statuses, f"{method} in an outage", response)
            if (method, response.status) == ("GET", 200):
                self.require(response.body == self.build_content(), "GET in an outage", response)
            outcomes.append(f"{method} {response.status}")
        return outcomes


def load_sample(cluster: Cluster) -> list[SampleStream]:
    path = cluster.directory / "sample.json"
    return [SampleStream(**fields) for fields in json.loads(path.read_text())] if path.exists() else []


def save_sample(cluster: Cluster, streams: list[SampleStream]) -> None:
    (cluster.directory / "sample.json").write_text(json.dumps([asdict(stream) for stream in streams]))


def extend_sample(cluster: Cluster, stream_count: int) -> None:
    streams = [SampleStream(f"p-{uuid.uuid4()}", index % 2 == 0) for index in range(stream_count)]
    map_concurrently(lambda stream: stream.create(cluster), streams)
    save_sample(cluster, load_sample(cluster) + streams)
