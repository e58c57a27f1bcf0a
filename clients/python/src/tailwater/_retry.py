"""Which failures are retried, and after which delay."""

import email.utils
import random
import time
from collections.abc import Mapping
from dataclasses import dataclass, field

from ._errors import ResponseError
from ._protocol import InvalidResponseError
from ._transport import NetworkError

RETRYABLE_STATUSES = (408, 429, 502, 503, 504)
PERMANENT_PROXY_STATUSES = (501, 505)
MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 1.0
# Above the 1 s for which a node holds an append that is out of sequence, or waits for a leader election.
FIRST_ATTEMPT_TIMEOUT_SECONDS = 2.0
MIN_UPLOAD_BYTES_PER_SECOND = 128 * 1024
# A token that has expired within this time of its refresh was not a new one.
MIN_TOKEN_LIFETIME_SECONDS = 1.0
# A live reader is idle after this time without stream bytes.
IDLE_READER_SECONDS = 10.0
# The longer a stream has been idle, the less likely it is to wake during a delay. The greatest delay
# is therefore the idle time divided by IDLE_TIME_DIVISOR, within these seconds.
IDLE_TIME_DIVISOR = 5
IDLE_READER_DELAY_LIMITS = (3.0, 10.0)


class TokenProviderError(Exception):
    """A retryable failure of the application's token provider."""


ATTEMPT_ERRORS = (NetworkError, ResponseError, InvalidResponseError, TokenProviderError)


@dataclass(frozen=True)
class RetryPolicy:
    retry_timeout: float = 60
    """The seconds for which a request is retried after its first failure."""
    idle_timeout: float = 30
    """The most seconds without progress after which a connection is replaced."""


@dataclass(eq=False, slots=True)
class RetryState:
    """Consecutive failures of one operation."""

    timeout: float
    start_time: float = field(default_factory=time.monotonic)
    endpoint_url: str | None = None
    """The endpoint of the last attempt."""
    attempt_timeout: float = FIRST_ATTEMPT_TIMEOUT_SECONDS
    """Doubles each time that it expires, so that a slow network or cluster still makes progress."""
    expects_hold: bool = False
    """Whether a node has just ended a tail or refused it for overload.

    The network then works, and while many readers resume, the next node holds an idle tail's request until it
    has verified the token, or the stream has an append.
    """
    failure_count: int = 0
    retry_after: float = 0
    backoff: float = MIN_BACKOFF_SECONDS
    token_refresh_time: float | None = None
    """Set if the last failure has caused a refresh of the token."""
    is_outcome_unknown: bool = False
    """Whether a node may have executed a failed attempt, or may yet execute it."""
    may_have_accepted_copy: bool = False
    """Whether a node may execute a copy of a refused attempt, which a proxy has sent by itself."""

    def restart(self, timeout: float) -> None:
        """Forgets all failures, after the current attempt has made progress."""
        self.timeout, self.start_time = timeout, time.monotonic()
        self.attempt_timeout, self.backoff = FIRST_ATTEMPT_TIMEOUT_SECONDS, MIN_BACKOFF_SECONDS
        self.failure_count, self.retry_after, self.token_refresh_time = 0, 0, None
        self.expects_hold = False

    def get_tail_timeout(self, idle_timeout: float) -> float:
        """Returns the seconds to wait for the head of a live read."""
        return idle_timeout if self.expects_hold else self.attempt_timeout

    def exceeds_timeout(self, delay: float = 0) -> bool:
        return time.monotonic() + delay - self.start_time > self.timeout

    def try_refresh_token(self, error: ResponseError) -> bool:
        """A second 401 in a row is permanent, unless the new token may have expired in a paused node."""
        now = time.monotonic()
        if self.token_refresh_time is not None:
            is_late = now - self.token_refresh_time > MIN_TOKEN_LIFETIME_SECONDS
            if error.code != "token_expired" or not is_late or self.exceeds_timeout():
                return False
        self.token_refresh_time = now
        return True

    def take_delay(self, error: Exception, endpoint_count: int) -> float:
        """There is no delay until every endpoint has failed, or one reports an overload."""
        if self.failure_count == 0:
            # A long download or a suspended process must not use up the retries.
            self.start_time = time.monotonic()
        self.failure_count += 1
        if isinstance(error.__cause__, TimeoutError):
            self.attempt_timeout, self.expects_hold = 2 * self.attempt_timeout, False
        is_overload = False
        if isinstance(error, ResponseError):
            self.retry_after = max(self.retry_after, parse_retry_after(error.headers))
            is_overload = error.code == "overloaded"
            self.expects_hold |= is_overload
        if self.failure_count % endpoint_count and not is_overload:
            return 0
        delay = self.retry_after * random.uniform(1, 1.5) + self.backoff * random.uniform(0.5, 1)
        self.retry_after, self.backoff = 0, min(MAX_BACKOFF_SECONDS, self.backoff * 2)
        return delay


@dataclass(slots=True)
class ReaderActivity:
    """Spreads the reconnections of a failed node's idle readers, so that its active readers resume first."""

    data_time: float = field(default_factory=lambda: time.monotonic())
    is_connected: bool = False

    def record_event(self, has_data: bool) -> None:
        self.is_connected = True
        if has_data:
            self.data_time = time.monotonic()

    def take_delay(self, has_failed: bool) -> float:
        """Call it at the end of each attempt. Returns the seconds to wait in addition to the retry delay."""
        was_connected, self.is_connected = self.is_connected, False
        idle_seconds = time.monotonic() - self.data_time
        if has_failed and was_connected and idle_seconds >= IDLE_READER_SECONDS:
            lowest_limit, highest_limit = IDLE_READER_DELAY_LIMITS
            return random.uniform(0, min(highest_limit, max(lowest_limit, idle_seconds / IDLE_TIME_DIVISOR)))
        return 0


def is_timeout(error: BaseException) -> bool:
    return isinstance(error, NetworkError) and isinstance(error.__cause__, TimeoutError)


def is_retryable(error: Exception) -> bool:
    if isinstance(error, ResponseError):
        return error.status in RETRYABLE_STATUSES or is_proxy_failure(error)
    return isinstance(error, ATTEMPT_ERRORS)


def is_definite_refusal(error: Exception) -> bool:
    """Whether `error` proves that its attempt has no effect. A proxy's retryable status does not."""
    if not isinstance(error, ResponseError):
        return isinstance(error, TokenProviderError) or (
            isinstance(error, NetworkError) and error.is_request_unsent()
        )
    return not is_retryable(error) or (error.status in (429, 503) and error.code != "http_error")


def may_differ_for_copy(error: Exception) -> bool:
    """Whether `error` is a refusal that may not hold for another copy of its attempt."""
    return isinstance(error, ResponseError) and error.code not in ("token_missing", "token_insufficient")


def is_proxy_failure(error: ResponseError) -> bool:
    """A node's own 500 has an error code, and is permanent."""
    return error.code == "http_error" and error.status >= 500 and error.status not in PERMANENT_PROXY_STATUSES


def is_endpoint_failure(error: BaseException) -> bool:
    """Whether requests for other streams would fail at the same endpoint too."""
    if isinstance(error, ResponseError):
        return error.code in ("not_ready", "shutting_down") or is_proxy_failure(error)
    return isinstance(error, NetworkError | InvalidResponseError)


def get_retry_after(error: Exception) -> float:
    """Returns the `Retry-After` of the refusal that has caused `error`, in seconds, or 0."""
    refusal = error.__cause__
    return parse_retry_after(refusal.headers) if isinstance(refusal, ResponseError) else 0


def parse_retry_after(headers: Mapping[str, str]) -> float:
    """Returns seconds."""
    if (milliseconds := headers.get("retry-after-ms", "")).isdecimal():
        return float(milliseconds) / 1000
    value = headers.get("retry-after", "")
    if value.isdecimal():
        return float(value)
    date = email.utils.parsedate_tz(value)
    return email.utils.mktime_tz(date) - time.time() if date else 0
