"""The conditions of writes.

A node can execute an abandoned attempt arbitrarily late, so each write names the incarnation that it is meant
for, and each creation has a token that a deletion of the name invalidates.
"""

import asyncio
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import NamedTuple, TypeVar

from ._connection import Connection
from ._errors import ResponseError, TailwaterError, build_response_error
from ._protocol import Incarnation, build_stream_path, parse_incarnation, parse_offset
from ._transport import Request, RequestClass

T = TypeVar("T")

CREATION_RETRY_DELAY_SECONDS = 0.05


class NameState(NamedTuple):
    incarnation: Incarnation | None
    """`None` if the name is free."""
    creation_token: str
    metadata_version: str | None

    def require_incarnation(self, name: str) -> Incarnation:
        """Raises `stream_not_found` if `name` is free."""
        if self.incarnation is None:
            problem = {"code": "stream_not_found", "detail": f"stream {name!r} does not exist"}
            raise build_response_error(404, {}, problem)
        return self.incarnation


def add_condition(request: Request, header_name: str, value: str) -> Request:
    return replace(request, headers={**request.headers, header_name: value})


def parse_name_state(headers: Mapping[str, str], _: bytes) -> NameState:
    incarnation, creation_token = parse_incarnation(headers), headers.get("stream-creation-token")
    if creation_token and (incarnation or "stream-incarnation" not in headers):
        return NameState(incarnation, creation_token, headers.get("stream-metadata-version"))
    if not creation_token:
        # A response without a token or an offset is not a node's, and is retried.
        parse_offset(headers)
    cause = "the node is older than release 0.3, or a proxy has changed the request or its answer"
    header_name = "Stream-Barrier-Index" if creation_token else "Stream-Creation-Token"
    raise TailwaterError("unsupported_node", f"the lookup has no {header_name} header; {cause}")


async def fetch_name_state(
    connection: Connection, name: str, request_class: RequestClass = "write"
) -> NameState:
    request = Request("HEAD", f"{build_stream_path(name)}?incarnation=true", {}, request_class=request_class)
    return await connection.send_request(request, parse_name_state)


async def fetch_incarnation(
    connection: Connection, name: str, request_class: RequestClass = "write"
) -> Incarnation:
    return (await fetch_name_state(connection, name, request_class)).require_incarnation(name)


async def send_to_incarnation(
    connection: Connection,
    request: Request,
    parse_response: Callable[[Mapping[str, str], bytes], T],
) -> T:
    """Sends `request` to the incarnation that a lookup finds.

    A cached one could not be replaced after a refusal, because a proxy may have sent an earlier copy of
    `request` that took effect.
    """
    incarnation = await fetch_incarnation(connection, connection.name, request.get_class())
    return await connection.send_request(
        add_condition(request, "stream-incarnation", incarnation.id), parse_response
    )


async def send_creation(
    connection: Connection,
    request: Request,
    parse_response: Callable[[Mapping[str, str], bytes], T],
    source_name: str | None,
) -> T:
    """Creates the stream, as a fork if `source_name` is set, or confirms that it exists."""
    if source_name is None:
        name_state = await fetch_name_state(connection, connection.name)
    else:
        name_state, source_incarnation = await asyncio.gather(
            fetch_name_state(connection, connection.name), fetch_incarnation(connection, source_name)
        )
        request = add_condition(request, "stream-source-incarnation", source_incarnation.id)
    state = connection.create_retry_state()
    may_have_created = False
    while True:
        conditional_request = add_condition(request, "stream-creation-token", name_state.creation_token)
        try:
            return await connection.send_request(conditional_request, parse_response, state)
        except ResponseError as error:
            if error.code != "stale_creation_token" or state.exceeds_timeout():
                raise
            # The token of an existing stream creates nothing. That of a free name may have created one
            # despite the refusal, because a proxy may have sent an earlier copy of the request.
            may_have_created |= name_state.incarnation is None
            state.is_outcome_unknown = may_have_created
            await asyncio.sleep(CREATION_RETRY_DELAY_SECONDS)
            name_state = await fetch_name_state(connection, connection.name)
            # An earlier attempt may have created the stream that has been deleted since.
            if may_have_created and name_state.incarnation is None:
                raise
