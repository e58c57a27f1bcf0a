"""Compares one stream's operations with each promise."""

import bisect
import itertools
import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from history import Operation, ProducerTuple, Stream

CLOCK_SKEW_SECONDS = 0.5
MAX_ANSWER_SECONDS = 30
LONG_POLL_SECONDS = 2
READ_KINDS = ("read", "tail")
RETRYABLE_CODES = {"no_leader", "hot_budget_exhausted", "overloaded", "storage_unavailable", "shutting_down"}
CODES_BY_STATUS = {
    400: {"epoch_must_start_at_zero"},
    403: {"stale_epoch"},
    404: {"stream_not_found"},
    409: {"stream_closed", "producer_seq_gap"},
    410: {"stream_soft_deleted", "stream_recreated", "offset_trimmed"},
    412: {"stale_creation_token"},
    500: {"storage_corrupt"},
    503: RETRYABLE_CODES | {"not_initialized", "not_ready", "fork_in_progress"},
    504: {"outcome_unknown"},
}
Results = Iterator[tuple[bool, object]]
"""For each comparison, whether the promise holds, and the evidence."""


class RunningMaximum:
    """The greatest value among (time, value) pairs before a given time."""

    def __init__(self, pairs: Iterable[tuple[float, int]]) -> None:
        ordered_pairs = sorted(pairs)
        self.times = [time for time, _ in ordered_pairs]
        self.maxima = list(itertools.accumulate((value for _, value in ordered_pairs), max, initial=-1))

    def get_before(self, time: float) -> int:
        return self.maxima[bisect.bisect_left(self.times, time)]


def merge_reads(stream: Stream) -> bytes:
    """Returns the longest prefix that the reads cover. The earliest-starting range decides each byte."""
    content = bytearray()
    reads = (o for o in stream.operations if o.kind in READ_KINDS and o.is_success)
    for read in sorted(reads, key=lambda read: read.offset):
        if read.offset <= len(content):
            content += read.data[len(content) - read.offset :]
    return bytes(content)


class StreamChecker:
    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        self.operations = stream.operations
        self.successes = [o for o in self.operations if o.is_success]
        self.appends = self.select("append")
        self.content = merge_reads(stream)
        attempts = {append.data: append for append in self.appends}
        matches = re.compile(rb"<[^<>]*>|[^<]+|<").finditer(self.content, stream.fork_offset)
        self.records = [(match.start(), match.end(), attempts.get(match[0])) for match in matches]
        self.stored = [(start, end, append) for start, end, append in self.records if append]
        self.visible_tail = RunningMaximum((o.end_time, o.next_offset or 0) for o in self.successes)
        self.acknowledgement_times: dict[ProducerTuple, float] = {}
        for append in sorted(self.appends, key=lambda append: -append.end_time):
            if append.producer and append.is_success:
                self.acknowledgement_times[append.producer] = append.end_time

    def select(self, *kinds: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.kind in kinds]

    def find_first_attempt_time(self, kind: str) -> float:
        return min((o.start_time for o in self.select(kind) if not o.is_refused), default=math.inf)

    def find_first_success_time(self, kind: str) -> float:
        return min((o.end_time for o in self.select(kind) if o.is_success), default=math.inf)

    def is_acknowledged_before(self, producer: ProducerTuple, operation: Operation) -> bool:
        return self.acknowledgement_times.get(producer, math.inf) < operation.start_time

    def check_durability(self) -> Results:
        for append in self.appends:
            is_new = append.status == 200 or (append.status == 204 and not append.producer)
            if is_new and not self.stream.ttl_seconds:
                end = append.next_offset or 0
                yield self.content[end - len(append.data) : end] == append.data, append
        if self.stream.read_back_time and not self.stream.ttl_seconds and not self.select("delete"):
            last_read = self.select("read")[-1]
            yield last_read.is_success and last_read.next_offset == self.visible_tail.maxima[-1], last_read

    def check_exact_reads(self) -> Results:
        for read in self.select(*READ_KINDS):
            if read.is_success:
                end = read.offset + len(read.data)
                yield read.next_offset == end and self.content[read.offset : end] == read.data, read

    def check_dense_offsets(self) -> Results:
        for start, end, append in self.records:
            yield append is not None, f"bytes {start}..{end} are not one append"
        for start, _, append in self.stored:
            yield start >= self.visible_tail.get_before(append.start_time), append

    def check_exactly_once(self) -> Results:
        copy_counts = Counter(append.producer or append.data for _, _, append in self.stored)
        for _, _, append in self.stored:
            yield copy_counts[append.producer or append.data] == 1, append

    def check_original_offsets(self) -> Results:
        ends = {append.producer: end for _, end, append in self.stored}
        for append in self.appends:
            has_offset = append.is_success or (append.status == 403 and append.next_offset is not None)
            if append.producer and has_offset and not self.stream.ttl_seconds:
                yield append.next_offset == ends.get(append.producer), append
            elif append.producer and append.status == 409:
                name, epoch, _ = append.producer
                is_fenced = (name, epoch + 1, 0) in ends
                yield is_fenced or not self.is_acknowledged_before(append.producer, append), append

    def check_producer_order(self) -> Results:
        last_tuples: dict[str, tuple[int, int]] = {}
        for _, _, append in self.stored:
            if append.producer:
                name, epoch, sequence = append.producer
                last_epoch, last_sequence = last_tuples.get(name, (-1, -1))
                is_successor = (epoch, sequence) == (last_epoch, last_sequence + 1)
                yield is_successor or (epoch > last_epoch and sequence == 0), append
                last_tuples[name] = epoch, sequence
        for append in self.appends:
            if append.producer and append.code == "producer_seq_gap":
                name, epoch, sequence = append.producer
                yield not self.is_acknowledged_before((name, epoch, sequence - 1), append), append

    def check_fencing(self) -> Results:
        stored_tuples = {append.producer for _, _, append in self.stored}
        for append in self.appends:
            if append.producer:
                successor = (append.producer[0], append.producer[1] + 1, 0)
                if self.is_acknowledged_before(successor, append):
                    yield not append.is_success, append
                elif append.status == 403:
                    yield successor in stored_tuples, append

    def check_refusals(self) -> Results:
        stored_data = {append.data for _, _, append in self.stored}
        for append in self.appends:
            if append.is_refused:
                yield append.data not in stored_data, append

    def check_read_after_acknowledgement(self) -> Results:
        for operation in self.successes:
            if operation.is_up_to_date:
                tail = self.visible_tail.get_before(operation.start_time)
                yield (operation.next_offset or 0) >= tail, (operation, f"expected at least {tail}")

    def check_closure(self) -> Results:
        reports = [operation for operation in self.operations if operation.is_closed]
        attempt_time = 0 if self.stream.writer_timeout_seconds else self.find_first_attempt_time("close")
        for report in reports:
            is_at_end = report.kind == "append" and report.is_success
            is_at_end |= report.next_offset == self.visible_tail.maxima[-1]
            yield is_at_end and report.end_time > attempt_time, report
        closure_time = min((report.end_time for report in reports), default=math.inf)
        for operation in self.successes:
            if operation.is_up_to_date and operation.start_time > closure_time:
                yield operation.is_closed, operation

    def check_lifetime(self) -> Results:
        creation_time = self.find_first_success_time("create")
        attempt_time = 0 if self.stream.ttl_seconds else self.find_first_attempt_time("delete")
        absences = [o for o in self.operations if is_absence(o) and o.start_time > creation_time]
        for absence in absences:
            yield absence.end_time > attempt_time, absence
        end_time = min([self.find_first_success_time("delete"), *(o.end_time for o in absences)])
        for operation in self.operations:
            if operation.start_time > end_time:
                yield not operation.is_success, operation

    def check_deadlines(self) -> Results:
        seconds = self.stream.ttl_seconds or self.stream.writer_timeout_seconds
        if not seconds:
            return
        creation_time = self.find_first_success_time("create")
        append_times = [append.start_time for append in self.appends if append.status == 200]
        deadline = max([self.find_first_attempt_time("create"), *append_times]) + seconds
        for operation in self.operations:
            if operation.start_time > creation_time and (operation.is_closed or is_absence(operation)):
                yield operation.end_time >= deadline - CLOCK_SKEW_SECONDS, operation

    def check_trimming(self) -> Results:
        trims = self.select("trim")
        possible_start = RunningMaximum((o.start_time, o.offset) for o in trims if not o.is_refused)
        certain_start = RunningMaximum((o.end_time, o.offset) for o in trims if o.is_success)
        for read in self.select(*READ_KINDS):
            if read.code == "offset_trimmed":
                yield read.offset < possible_start.get_before(read.end_time), read
            elif read.is_success and trims:
                yield read.offset >= certain_start.get_before(read.start_time), read

    def check_forks(self) -> Results:
        if self.stream.source:
            offset = self.stream.fork_offset
            is_equal = self.content[:offset] == merge_reads(self.stream.source)[:offset]
            yield is_equal and len(self.content) >= offset, f"the first {offset} bytes differ from the source"

    def check_documented_responses(self) -> Results:
        for operation in self.operations:
            codes = (
                {"", "timeout"} if operation.status < 300 else CODES_BY_STATUS.get(operation.status, set())
            )
            # A writer timeout may close a stream before a repeated PUT. A response may have no body.
            is_late_creation = self.stream.writer_timeout_seconds and operation.kind == "create"
            is_excused = is_late_creation and operation.code == "configuration_mismatch"
            # Only a deletion makes a creation token stale, and only reused names have one.
            codes = codes if self.stream.is_name_reused else codes - {"stale_creation_token"}
            yield bool(is_excused or operation.code in codes or (codes and not operation.code)), operation

    def check_answer_time(self) -> Results:
        for operation in self.operations:
            limit_seconds = MAX_ANSWER_SECONDS + LONG_POLL_SECONDS * (operation.kind == "tail")
            yield operation.code != "timeout" and operation.answer_seconds <= limit_seconds, operation


def is_absence(operation: Operation) -> bool:
    return operation.status in (404, 410) and operation.code != "offset_trimmed"


Check = Callable[[StreamChecker], Results]
CHECKS: dict[str, Check] = {
    name.removeprefix("check_"): check
    for name, check in vars(StreamChecker).items()
    if name.startswith("check_")
}


@dataclass
class Report:
    comparison_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=dict)

    def add_results(self, name: str, subject: str, results: Iterable[tuple[bool, object]]) -> None:
        violations = self.violations.setdefault(name, [])
        for is_satisfied, evidence in results:
            self.comparison_counts[name] += 1
            if not is_satisfied:
                violations.append(f"{subject}: {evidence}")
