"""Sends each documented limit at its maximum, many times at once, to a cluster without faults."""

import asyncio
import json
import time
from collections.abc import Iterable

from checks import MAX_ANSWER_SECONDS, Report
from client import Client
from history import Operation
from transport import Request, Response

MAX_BODY_BYTES = 8 << 20
MAX_BATCH_ITEM_COUNT = 1000
MAX_FIELD_BYTES = 256
MAX_JSON_DEPTH = 256
MAX_NAME_BYTES = 1024
MAX_PRODUCER_NUMBER = 2**53 - 1
MAX_TTL_SECONDS = 100 * 365 * 86400
MAX_TIMER_DELAY_SECONDS = 6
PADDING_BYTES = 63_000
"""Leaves room for the other fields in a head or a batch item's line of 64 KiB."""
WRITER_TIMEOUT_SECONDS = 5
RETRYABLE_STATUSES = (503, 504)
TEXT_HEADERS = {"content-type": "text/plain"}


async def send_request(client: Client, request: Request) -> tuple[Operation, Response]:
    # The client abandons some operations of the kind `append`.
    operation = Operation("create", time.monotonic())
    return operation, await client.send_request(operation, request)


async def send_until_answered(client: Client, request: Request) -> tuple[Operation, Response]:
    while (result := await send_request(client, request))[0].status in RETRYABLE_STATUSES:
        await asyncio.sleep(0.2)
    return result


async def check_burst(client: Client, report: Report, subject: str, requests: Iterable[Request]) -> None:
    """Each request gets a success or a retryable answer in time, and the last one succeeds on a retry."""
    requests = list(requests)
    results = await asyncio.gather(*(send_request(client, request) for request in requests))
    for operation, _ in results:
        is_retryable = operation.status in RETRYABLE_STATUSES or operation.code == "producer_seq_gap"
        is_timely = operation.answer_seconds <= MAX_ANSWER_SECONDS
        report.add_results(
            "limits", subject, [((operation.is_success or is_retryable) and is_timely, operation)]
        )
    retry, _ = await send_until_answered(client, requests[-1])
    report.add_results("limits", subject, [(retry.is_success, retry)])


def build_batch(padding_bytes: int, item_count: int) -> Request:
    separators = (",", ":" + " " * (padding_bytes // 3))
    line = json.dumps({"stream": "limits/text", "length": 1} | TEXT_HEADERS, separators=separators)
    return Request("POST /v1/batch", body=f"{line}\nx".encode() * item_count)


async def check_limits(client: Client, report: Report, request_count: int) -> None:
    json_headers = {"content-type": "application/json"}
    await send_until_answered(client, Request("PUT /v1/stream/limits/json", json_headers))
    await send_until_answered(client, Request("PUT /v1/stream/limits/text", TEXT_HEADERS))
    _, head = await send_until_answered(client, Request("HEAD /v1/stream/limits/text"))
    cluster_id = head.headers["etag"].strip('"').split(":")[0]
    tag = f'"{cluster_id}:{2**63}:0:{2**63}"'
    creation_headers = {"content-type": "text/".ljust(MAX_FIELD_BYTES, "x"), "stream-ttl": MAX_TTL_SECONDS}
    producer_headers = TEXT_HEADERS | {
        "producer-id": "p" * MAX_FIELD_BYTES,
        "producer-epoch": MAX_PRODUCER_NUMBER,
        "if-none-match": ",".join([tag] * (PADDING_BYTES // (len(tag) + 1))),
    }
    append = "POST /v1/stream/limits/text"
    indexes = range(request_count)
    bursts: dict[str, Iterable[Request]] = {
        "name, content type and TTL": (
            Request(f"PUT /v1/stream/{f'limits/{index}/'.ljust(MAX_NAME_BYTES, 'n')}", creation_headers)
            for index in indexes
        ),
        # In this order, each append waits for its predecessor.
        "producer, sequence and head": (
            Request(
                append,
                producer_headers | {"producer-seq": index, "stream-seq": f"{index:0{MAX_FIELD_BYTES}}"},
                b"x",
            )
            for index in reversed(indexes)
        ),
        "JSON nesting": (
            Request(
                "POST /v1/stream/limits/json",
                json_headers,
                b"[" * MAX_JSON_DEPTH + b"1" + b"]" * MAX_JSON_DEPTH,
            )
            for _ in indexes
        ),
        "batch line": [build_batch(PADDING_BYTES, 1)] * request_count,
    }
    for subject, requests in bursts.items():
        await check_burst(client, report, subject, requests)


async def check_large_requests(client: Client, report: Report, request_count: int) -> None:
    """Appends to a stream that `check_limits` has created."""
    await check_burst(client, report, "batch items", [build_batch(0, MAX_BATCH_ITEM_COUNT)] * request_count)
    append = Request("POST /v1/stream/limits/text", TEXT_HEADERS, b"x" * MAX_BODY_BYTES)
    await check_burst(client, report, "body", [append] * request_count)


async def check_writer_timeouts(client: Client, report: Report, stream_count: int) -> None:
    """Each of many simultaneous writer timeouts closes its stream within the documented delay."""

    async def check_stream(path: str) -> None:
        headers = {"stream-writer-timeout": WRITER_TIMEOUT_SECONDS}
        await send_until_answered(client, Request(f"PUT {path}", headers))
        await asyncio.sleep(WRITER_TIMEOUT_SECONDS + MAX_TIMER_DELAY_SECONDS)
        head, _ = await send_until_answered(client, Request(f"HEAD {path}"))
        report.add_results("writer_timeouts", path, [(head.is_closed, head)])

    await asyncio.gather(*(check_stream(f"/v1/stream/timeouts/{index}") for index in range(stream_count)))
