"""Records listings, reads of a stream's entry, and patches."""

import json
import random
import time
from typing import Any
from urllib.parse import urlencode

from client import Client, begin_operation, parse_position, record_token
from history import Operation, Stream
from transport import Request

LAST_NAME = "\U0010ffff"


def record_entry(operation: Operation, entry: dict[str, Any]) -> None:
    record_token(operation, entry["next_offset"])
    operation.status, operation.start_offset = 200, parse_position(entry["start_offset"])
    operation.is_up_to_date, operation.is_closed = True, entry["close_reason"] is not None
    operation.attribute_keys = frozenset(entry["attributes"] or ())
    operation.metadata_version = entry["metadata_version"]


def record_listing(stream: Stream, page: Operation, entry: dict[str, Any] | None) -> Operation:
    operation = Operation("list", page.start_time, page.end_time, page.endpoint)
    if entry:
        record_entry(operation, entry)
    else:
        operation.status, operation.code = 404, "stream_not_found"
    stream.operations.append(operation)
    return operation


async def fetch_page(client: Client, query: dict[str, Any]) -> tuple[Operation, dict[str, Any] | None]:
    page = Operation("list", time.monotonic())
    response = await client.send_request(page, Request(f"GET /v1/streams?{urlencode(query)}"))
    return page, json.loads(response.body) if page.is_success and response.is_complete else None


async def list_page(client: Client, streams: list[Stream], prefix: str, after: str) -> str | None:
    """Records the presence of each of `streams` in the page's range. Returns the next cursor."""
    query = {"prefix": prefix, "limit": random.choice([7, 100])} | ({"after": after} if after else {})
    page, answer = await fetch_page(client, query)
    if not answer:
        return None
    next_after: str | None = answer["next_after"]

    def is_in_range(name: str) -> bool:
        return name.startswith(prefix) and after < name <= (next_after or LAST_NAME)

    entries = {entry["name"]: entry for entry in answer["streams"]}
    is_ordered = [entry["name"] for entry in answer["streams"]] == sorted(filter(is_in_range, entries))
    for stream in streams:
        if is_in_range(stream.name) and not stream.is_name_reused:
            operation = record_listing(stream, page, entries.get(stream.name))
            operation.code = operation.code if is_ordered else "malformed: page order"
    return next_after


async def list_newest_streams(client: Client, streams: list[Stream], partition_key: str) -> None:
    """A stream that `limit` may have excluded gets no status, and is ranked after the last entry."""
    limit = random.choice([3, 1000])
    page, answer = await fetch_page(client, {"prefix": partition_key, "order": "-updated", "limit": limit})
    if not answer:
        return
    members = {s.name: s for s in streams if s.name.startswith(partition_key) and not s.is_name_reused}
    entries = {entry["name"]: entry for entry in answer["streams"]}
    times = [entry["updated_at"] for entry in answer["streams"]]
    is_ordered = len(entries) == len(times) and times == sorted(times, reverse=True)
    is_ordered &= len(entries) == limit if answer["has_more"] else len(entries) <= limit
    newer_stream = None
    for name in [*entries, *(members.keys() - entries.keys())]:
        if name in members:
            operation = record_listing(members[name], page, entries.get(name))
            if name not in entries and answer["has_more"]:
                operation.status, operation.code = 0, ""
            operation.code = operation.code if is_ordered else "malformed: page order"
            operation.newer_stream = newer_stream
        if name in entries:
            newer_stream = members.get(name)


async def read_entry(client: Client, stream: Stream) -> Operation:
    operation = begin_operation(stream, "metadata")
    response = await client.send_request(operation, Request(f"GET /v1/metadata/{stream.name}"))
    if operation.is_success and response.is_complete:
        record_entry(operation, json.loads(response.body))
    elif operation.is_success:
        operation.status = 0
    return operation


async def send_patch(
    client: Client, stream: Stream, version: str | None, fields: dict[str, Any], delay_seconds: float = 0
) -> Operation:
    """Also adds an attribute that no other attempt has. `version` is the condition, if any."""
    key = str(len(stream.operations))
    patch = begin_operation(stream, "patch", attribute_keys=frozenset([key]), metadata_version=version)
    headers = {"content-type": "application/merge-patch+json"} | stream.conditions
    headers |= {"stream-metadata-version": version} if version else {}
    body = json.dumps(fields | {"attributes": {key: 0}}).encode()
    await client.send_request(patch, Request(f"PATCH /v1/stream/{stream.name}", headers, body, delay_seconds))
    return patch
