"""Changes of a stream's metadata. Each attempt names a version, so that a late one changes nothing."""

import asyncio
import json
import random
from collections.abc import Mapping

from ._connection import Connection
from ._errors import ResponseError, RetryTimeoutError, TailwaterError
from ._incarnation import add_condition, fetch_name_state
from ._protocol import (
    MetadataPatch,
    StreamInfo,
    build_stream_path,
    generate_request_id_header,
    get_incarnation_id,
)
from ._retry import RetryState
from ._transport import Request

# The longest random delay before a patch is repeated, after the first conflict with another one.
FIRST_CONFLICT_DELAY_SECONDS = 0.01
MAX_CONFLICT_DELAY_SECONDS = 1.0
# A stream remembers the request IDs of this many patches, each of which raises its version by one.
MAX_RECENT_PATCH_COUNT = 16


def convert_mapping(value: object) -> dict[object, object]:
    if not isinstance(value, Mapping):
        raise TypeError(f"a value of type {type(value).__name__} has no JSON encoding")
    return dict(value)


def build_patch(name: str, patch: MetadataPatch) -> Request:
    body = json.dumps(patch, allow_nan=False, default=convert_mapping).encode()
    headers = {"content-type": "application/merge-patch+json", **generate_request_id_header()}
    return Request("PATCH", build_stream_path(name), headers, body, expected_status=204)


def build_unknown_outcome_error() -> TailwaterError:
    detail = "the metadata has changed, possibly by an attempt of this call whose answer was lost"
    return TailwaterError("outcome_unknown", detail)


async def send_to_version(
    connection: Connection, request: Request, incarnation_id: str, version: str, state: RetryState
) -> None:
    request = add_condition(request, "stream-incarnation", incarnation_id)
    await connection.send_request(
        add_condition(request, "stream-metadata-version", version), lambda *_: None, state
    )


async def send_patch(connection: Connection, patch: MetadataPatch) -> None:
    """Repeats `patch` for the current version until no other patch comes between."""
    request, max_delay = build_patch(connection.name, patch), FIRST_CONFLICT_DELAY_SECONDS
    name_state = await fetch_name_state(connection, connection.name)
    incarnation, state = name_state.require_incarnation(connection.name), connection.create_retry_state()
    while True:
        version = name_state.metadata_version or "0"
        try:
            # If the stream is gone or replaced, the answer to any version tells that.
            return await send_to_version(connection, request, incarnation.id, version, state)
        except ResponseError as error:
            if error.code != "stale_metadata_version":
                raise
            if max_delay > FIRST_CONFLICT_DELAY_SECONDS and state.exceeds_timeout():
                detail = f"other patches came first for {state.timeout} s"
                raise RetryTimeoutError("retry_timeout", detail) from error
        await asyncio.sleep(random.uniform(0, max_delay))
        max_delay = min(2 * max_delay, MAX_CONFLICT_DELAY_SECONDS)
        name_state = await fetch_name_state(connection, connection.name)
        patch_count = int(name_state.metadata_version or 0) - int(version)
        if state.is_outcome_unknown and patch_count > MAX_RECENT_PATCH_COUNT:
            raise build_unknown_outcome_error()


async def send_conditional_patch(
    connection: Connection, patch: MetadataPatch, info: StreamInfo | None
) -> None:
    """Applies `patch` at most once, to the version in `info`."""
    if info is None:
        raise ValueError(
            "if_unchanged is None, as for a stream that did not exist; omit it for an unconditional update"
        )
    if info.metadata_version is None:
        raise ValueError("if_unchanged must come from get_metadata or a listing, not from get_info")
    request, state = build_patch(connection.name, patch), connection.create_retry_state()
    try:
        await send_to_version(
            connection, request, get_incarnation_id(info.next_offset), info.metadata_version, state
        )
    except ResponseError as error:
        if error.code == "stale_metadata_version" and state.is_outcome_unknown:
            raise build_unknown_outcome_error() from error
        raise
