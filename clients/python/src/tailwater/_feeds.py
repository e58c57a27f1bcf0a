"""Creates, describes and deletes feeds. A consumer reads their streams like any other."""

import json
from collections.abc import Mapping, Sequence
from typing import Any, Literal, Required, TypedDict
from urllib.parse import quote

from ._connection import Connection
from ._errors import ResponseError, TailwaterError
from ._protocol import CloseReason, InvalidResponseError
from ._retry import RetryState
from ._transport import Request

FeedEventKind = Literal["created", "closed", "deleted", "expired"]


class FeedOptions(TypedDict, total=False):
    destination: Required[str]
    """The feed's streams are `DESTINATION/0` and so on."""
    prefix: str
    events: Sequence[FeedEventKind]
    partitions: int
    retention: str
    """How long events are kept, such as `12h`."""


class Feed(TypedDict):
    id: str
    destination: str
    prefix: str
    events: list[FeedEventKind]
    partitions: int
    retention: str


class FeedEvent(TypedDict):
    """A message in a feed's stream. In a gap, all fields but `event` and `time` are `None`."""

    event: FeedEventKind | Literal["gap"]
    stream: str | None
    incarnation: str | None
    next_offset: str | None
    close_reason: CloseReason | None
    time: str


def build_feed_path(feed_id: str) -> str:
    if not feed_id:
        raise ValueError("feed_id is empty")
    return f"/v1/feeds/{quote(feed_id, safe='')}"


async def fetch_json(connection: Connection, request: Request, state: RetryState | None = None) -> Any:
    def parse_body(_: Mapping[str, str], body: bytes) -> Any:
        try:
            return json.loads(body)
        except ValueError as error:
            raise InvalidResponseError("the response is not JSON") from error

    return await connection.send_request(request, parse_body, state)


async def fetch_change_path(connection: Connection, feed_id: str) -> str:
    """The version keeps an attempt that arrives late from undoing a later change."""
    path = build_feed_path(feed_id)
    version = (await fetch_json(connection, Request("GET", "/v1/feeds", {}))).get("version")
    return path if version is None else f"{path}?version={version}"


async def create_feed(connection: Connection, feed_id: str, options: FeedOptions) -> Feed:
    headers, body = {"content-type": "application/json"}, json.dumps(options).encode()
    while True:
        request = Request("PUT", await fetch_change_path(connection, feed_id), headers, body)
        state = connection.create_retry_state()
        try:
            feed: Feed = await fetch_json(connection, request, state)
        except ResponseError as error:
            if error.code != "precondition_failed":
                raise
            if state.is_outcome_unknown:
                detail = "the feed is absent, but an attempt whose answer was lost may have created it before"
                raise TailwaterError("outcome_unknown", detail) from error
        else:
            return feed


async def list_feeds(connection: Connection) -> list[Feed]:
    feeds: list[Feed] = (await fetch_json(connection, Request("GET", "/v1/feeds", {})))["feeds"]
    return feeds


async def delete_feed(connection: Connection, feed_id: str) -> None:
    request = Request("DELETE", await fetch_change_path(connection, feed_id), {}, expected_status=204)
    try:
        await connection.send_request(request, lambda *_: None)
    except ResponseError as error:
        if error.code != "feed_not_found":
            raise
