import json
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import httpx

from ._protocol import Closure, parse_closure
from ._transport import Response, describe_proxy

# The stream, or the incarnation that the request names, does not exist or is soft-deleted.
# A proxy's 404 does not show that.
ABSENT_CODES = ("stream_not_found", "stream_soft_deleted", "stream_recreated")
# After such a refusal of an append, no attempt of its producer can be stored any more.
FINAL_REFUSAL_CODES = (*ABSENT_CODES, "stream_closed", "stale_epoch")


class TailwaterError(Exception):
    """An error that the client does not retry. `code` is the server's error code, or one of the client's."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code

    def __reduce__(self) -> tuple[Any, ...]:
        # By default, `pickle` would pass `args`, which is only the message, to `__init__`.
        return Exception.__new__, (type(self), *self.args), self.__dict__


class ResponseError(TailwaterError):
    """The server refused the request."""

    def __init__(self, code: str, detail: str, response: httpx.Response) -> None:
        super().__init__(code, detail)
        self.status = response.status_code
        self.headers = response.headers


class StreamClosedError(ResponseError):
    """The append was refused because the stream is closed."""

    @property
    def closure(self) -> Closure:
        return parse_closure(self.headers)


class FencedError(ResponseError):
    """The append was refused because a producer with the same ID and a higher epoch has appended."""

    @property
    def current_epoch(self) -> int:
        return int(self.headers["Producer-Epoch"])


class RetryTimeoutError(TailwaterError):
    """No attempt succeeded within `retry_timeout`. A write may or may not have been stored."""


def build_response_error(status: int, headers: Mapping[str, str], problem: Any) -> ResponseError:
    error_types = {"stream_closed": StreamClosedError, "stale_epoch": FencedError}
    error_type = error_types.get(problem["code"], ResponseError)
    raw_headers = [(name.encode(), value.encode(errors="replace")) for name, value in headers.items()]
    # With `stream`, the constructor neither decodes a body nor adds headers.
    response = httpx.Response(status, headers=raw_headers, stream=httpx.ByteStream(b""))
    return error_type(problem["code"], problem["detail"], response)


async def read_response_error(response: Response) -> ResponseError:
    body = await response.read_body()
    if response.headers.get("content-type") == "application/problem+json":
        # The answer to `HEAD` has no body, and a proxy's problem has other fields.
        with suppress(ValueError, KeyError, TypeError):
            return build_response_error(response.status, response.headers, json.loads(body))
    problem = {
        "code": response.headers.get("stream-error-code", "http_error"),
        "detail": f"status {response.status}{describe_proxy(response.proxy_host)}",
    }
    return build_response_error(response.status, response.headers, problem)
