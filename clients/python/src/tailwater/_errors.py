import httpx

from ._protocol import Closure, parse_closure


class TailwaterError(Exception):
    """An error that the client does not retry. `code` is the server's error code, or one of the client's."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code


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


def build_response_error(response: httpx.Response) -> ResponseError:
    if response.headers.get("Content-Type") != "application/problem+json":
        return ResponseError("http_error", f"status {response.status_code}", response)
    problem = response.json()
    error_types = {"stream_closed": StreamClosedError, "stale_epoch": FencedError}
    return error_types.get(problem["code"], ResponseError)(problem["code"], problem["detail"], response)
