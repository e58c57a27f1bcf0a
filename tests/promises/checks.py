"""Compares one stream's operations with each promise."""

import bisect
import itertools
import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from history import MESSAGE_END, Operation, ProducerTuple, Stream

CLOCK_SKEW_SECONDS = 0.5
MAX_ANSWER_SECONDS = 30
LONG_POLL_SECONDS = 2
READ_KINDS = ("read", "range", "tail", "item")
WRITE_KINDS = ("create", "append", "close", "patch")
RECORD_PATTERN = re.compile(rb"<[^<>]*>(?:%b)?|[^<]+|<" % re.escape(MESSAGE_END))
RETRYABLE_CODES = {"no_leader", "hot_budget_exhausted", "overloaded", "storage_unavailable", "shutting_down"}
CODES_BY_STATUS = {
    400: {"epoch_must_start_at_zero"},
    401: {"token_insufficient"},
    403: {"stale_epoch"},
    404: {"stream_not_found"},
    409: {"stream_closed", "producer_seq_gap", "stale_barrier_index"},
    410: {"stream_soft_deleted", "stream_recreated", "offset_trimmed"},
    412: {"stale_creation_token", "stale_metadata_version"},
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
        matches = RECORD_PATTERN.finditer(self.content, stream.fork_offset)
        self.records = [(match.start(), match.end(), attempts.get(match[0])) for match in matches]
        self.stored = [(start, end, append) for start, end, append in self.records if append]
        self.visible_tail = RunningMaximum((o.end_time, o.next_offset or 0) for o in self.successes)
        self.has_expired = stream.may_expire and any(o.is_absence for o in self.select("head"))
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
            if append.is_new_append and not self.has_expired:
                end = append.next_offset or 0
                yield self.content[end - len(append.data) : end] == append.data, append
        if self.stream.read_back_time and not self.has_expired and not self.select("delete"):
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
            if append.producer and has_offset and not self.has_expired:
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
        attempt_time = 0 if self.stream.may_expire else self.find_first_attempt_time("delete")
        absences = [o for o in self.operations if o.is_absence and o.start_time > creation_time]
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
        read_times = [o.start_time for o in self.select("read") if o.is_success and self.stream.ttl_seconds]
        deadline = max([self.find_first_attempt_time("create"), *append_times, *read_times]) + seconds
        for operation in self.operations:
            if operation.start_time > creation_time and (operation.is_closed or operation.is_absence):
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
        for operation in self.operations:
            if operation.start_offset is not None:
                max_offset = max(0, possible_start.get_before(operation.end_time))
                yield (
                    certain_start.get_before(operation.start_time) <= operation.start_offset <= max_offset,
                    operation,
                )

    def check_forks(self) -> Results:
        if self.stream.source:
            offset = self.stream.fork_offset
            is_equal = self.content[:offset] == merge_reads(self.stream.source)[:offset]
            yield is_equal and len(self.content) >= offset, f"the first {offset} bytes differ from the source"

    def check_incarnations(self) -> Results:
        """No request, for example to an archived stream, creates the stream again or finds another one."""
        for operation in self.successes:
            if operation.incarnation is not None:
                yield operation.incarnation == self.stream.incarnation, operation
        yield sum(operation.status == 201 for operation in self.operations) <= 1, "several PUTs got 201"

    def check_barriers(self) -> Results:
        barriers = self.select("barrier")
        for barrier in (barrier for barrier in barriers if barrier.is_success):
            index = barrier.barrier_index or 0
            yield barrier.is_closed or (barrier.reported_barrier_index or 0) >= index, barrier
            for _, end, append in self.stored:
                if append.barrier_index is not None and append.barrier_index < index:
                    yield end <= (barrier.next_offset or 0), (append, barrier)
        reports = [
            (o, o.reported_barrier_index) for o in self.operations if o.reported_barrier_index is not None
        ]
        possible_index = RunningMaximum(
            (o.start_time, o.barrier_index or 0) for o in barriers if not o.is_refused
        )
        certain_index = RunningMaximum((report.end_time, index) for report, index in reports)
        for report, index in reports:
            max_index = max(0, possible_index.get_before(report.end_time))
            yield certain_index.get_before(report.start_time) <= index <= max_index, report
        for append in self.appends:
            if append.code == "stale_barrier_index":
                index = append.reported_barrier_index or 0
                yield append.barrier_index is not None and append.barrier_index < index, append

    def iterate_boundaries(self, first: int, last: int, step: int) -> Iterator[int]:
        """Yields the positions from `first` to `last` that divide no JSON message or character."""
        for position in range(first, last + step, step):
            if self.stream.is_json:
                is_boundary = position == 0 or self.content.endswith(MESSAGE_END, 0, position)
            else:
                is_boundary = position >= len(self.content) or self.content[position] & 0xC0 != 0x80
            if is_boundary:
                yield position

    def compute_first_offset(self, selection: dict[str, int], start_offset: int, end: int) -> int:
        if "offset" in selection:
            return selection["offset"]
        earlier_boundaries = self.iterate_boundaries(end - 1, start_offset, -1)
        if "tail_messages" in selection:
            return min(itertools.islice(earlier_boundaries, selection["tail_messages"]), default=end)
        first = next(self.iterate_boundaries(max(start_offset, end - selection["tail_bytes"]), end, 1), end)
        return next(earlier_boundaries, end) if first == end and selection["tail_bytes"] else first

    def compute_max_end(self, selection: dict[str, int]) -> float:
        if "max_bytes" not in selection:
            return selection.get("before", math.inf)
        first, length = selection["offset"], len(self.content)
        fitting_boundaries = self.iterate_boundaries(
            min(first + selection["max_bytes"], length), first + 1, -1
        )
        end = next(itertools.chain(fitting_boundaries, self.iterate_boundaries(first + 1, length, 1)), first)
        return min(end, selection.get("before", math.inf))

    def check_selected_ranges(self) -> Results:
        for read in self.select("range"):
            if read.is_success and read.selection:
                end, max_end = read.next_offset or 0, self.compute_max_end(read.selection)
                first = self.compute_first_offset(read.selection, read.start_offset or 0, end)
                is_end_correct = end == max_end or (end < max_end and read.is_up_to_date)
                yield read.offset == first and is_end_correct, (read, f"expected {first}..{max_end}")

    def check_attributes(self) -> Results:
        """Each attempt of a patch adds its own key, so an entry's keys are the patches that took effect."""
        patches = {key: patch for patch in self.select("patch") for key in patch.attribute_keys or ()}
        entries = [
            (o, o.attribute_keys) for o in self.select("metadata", "list") if o.attribute_keys is not None
        ]
        key_sets = sorted({keys for _, keys in entries}, key=len)
        for earlier_keys, later_keys in itertools.pairwise(key_sets):
            yield earlier_keys < later_keys, f"{earlier_keys} is no subset of {later_keys}"
        visible_key_count = RunningMaximum((entry.end_time, len(keys)) for entry, keys in entries)
        for entry, keys in entries:
            certain = {key for key, o in patches.items() if o.is_success and o.end_time < entry.start_time}
            possible = {
                key for key, o in patches.items() if not o.is_refused and o.start_time < entry.end_time
            }
            yield (
                certain <= keys <= possible and len(keys) >= visible_key_count.get_before(entry.start_time),
                entry,
            )

    def check_conditional_patches(self) -> Results:
        entries = [
            (o, o.attribute_keys) for o in self.select("metadata", "list") if o.attribute_keys is not None
        ]
        keys_by_version = {entry.metadata_version: keys for entry, keys in entries}
        for entry, keys in entries:
            yield keys_by_version[entry.metadata_version] == keys, entry
        patches = self.select("patch")
        applied_keys = frozenset().union(*keys_by_version.values())
        applied = [o for o in patches if o.is_success or applied_keys & (o.attribute_keys or set())]
        version_counts = Counter(patch.metadata_version for patch in applied)
        for patch in (patch for patch in patches if patch.metadata_version):
            base_keys = keys_by_version[patch.metadata_version]
            others = [o for o in patches if o is not patch and not base_keys & (o.attribute_keys or set())]
            if patch in applied:
                next_keys = base_keys | (patch.attribute_keys or set())
                is_next = all(keys <= base_keys or keys >= next_keys for keys in keys_by_version.values())
                is_next &= not any(o.is_success and o.end_time < patch.start_time for o in others)
                yield is_next and version_counts[patch.metadata_version] == 1, patch
            elif patch.status == 412:
                yield any(not o.is_refused and o.start_time < patch.end_time for o in others), patch

    def check_changed_expiry(self) -> Results:
        """The patches are conditional, so none takes effect after a later one has succeeded."""
        settings = [o for o in self.operations if o.expiry_time is not None and not o.is_refused]
        if not settings:
            return
        last_success_time = max((o.start_time for o in settings if o.is_success), default=0)
        expiry_time = min(o.expiry_time or 0 for o in settings if o.start_time >= last_success_time)
        creation_time = self.find_first_success_time("create")
        for operation in self.operations:
            if operation.start_time > creation_time:
                yield (
                    not operation.is_absence or operation.end_time >= expiry_time - CLOCK_SKEW_SECONDS,
                    operation,
                )

    def check_update_order(self) -> Results:
        """A stream is not listed after one whose last write certainly preceded one of its own."""
        writes = [o for o in self.successes if o.is_new_append or o.kind == "patch" or o.status == 201]
        may_be_absent = self.stream.may_expire or self.select("delete")
        for listing in self.select("list"):
            if listing.newer_stream and (listing.is_success or not may_be_absent):
                write_time = max((o.start_time for o in writes if o.end_time < listing.start_time), default=0)
                newer_write_time = find_latest_write_time(listing.newer_stream, listing.end_time)
                if newer_write_time < math.inf:
                    yield newer_write_time >= write_time, (listing, f"after {listing.newer_stream.name}")

    def check_authorization(self) -> Results:
        for operation in self.operations:
            if not operation.is_authorized or operation.status == 401:
                yield not operation.is_authorized and operation.status in (0, 401, 503), operation

    def check_documented_responses(self) -> Results:
        for operation in self.operations + self.stream.ambiguous_operations:
            codes = (
                {"", "timeout"} if operation.status < 300 else CODES_BY_STATUS.get(operation.status, set())
            )
            # Only a deletion makes a creation token stale, and only reused names have one.
            codes = codes if self.stream.is_name_reused else codes - {"stale_creation_token"}
            # A writer timeout may close a stream before a repeated PUT.
            is_late_creation = operation.kind == "create" and bool(self.stream.ambiguous_operations)
            if is_late_creation and self.stream.writer_timeout_seconds and operation.status == 409:
                codes = codes | {"configuration_mismatch"}
            yield operation.code in codes, operation

    def check_answer_time(self) -> Results:
        for operation in self.operations + self.stream.ambiguous_operations:
            limit_seconds = MAX_ANSWER_SECONDS + LONG_POLL_SECONDS * (operation.kind == "tail")
            yield operation.code != "timeout" and operation.answer_seconds <= limit_seconds, operation


def find_latest_write_time(stream: Stream, time: float) -> float:
    """Returns the latest time at which a write that was sent before `time` may have taken effect."""
    writes = (
        o for o in stream.operations if o.kind in WRITE_KINDS and o.start_time < time and not o.is_refused
    )
    end_times = (write.end_time if write.is_success else math.inf for write in writes)
    return math.inf if stream.writer_timeout_seconds else max(end_times, default=math.inf)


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
