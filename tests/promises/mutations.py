"""Shows that each check can fail: it must detect one falsified operation in the recorded history."""

import math
from collections.abc import Callable
from dataclasses import replace

from checks import CHECKS, StreamChecker
from feeds import FEED_CHECKS, Event, Feed
from history import Operation, Stream

Mutation = Callable[[Operation], Operation | bool]
"""Returns the falsified operation, or `False` if it does not apply."""
MAX_ATTEMPT_COUNT = 500


def is_stored(operation: Operation) -> bool:
    return operation.kind == "append" and operation.status == 200


def has_read_data(operation: Operation) -> bool:
    return operation.kind in ("read", "tail") and bool(operation.data)


def has_selection(operation: Operation, parameter: str) -> bool:
    return bool(operation.data) and parameter in (operation.selection or {})


def replace_last_closure(feed: Feed, replace_event: Callable[[Event], list[Event]]) -> Feed:
    """The last closure by a writer belongs to a stream that was created after the feed."""
    index = max(
        index
        for index, event in enumerate(feed.events)
        if event.kind == "closed" and event.close_reason == "completed"
    )
    return replace(
        feed, events=feed.events[:index] + replace_event(feed.events[index]) + feed.events[index + 1 :]
    )


MUTATIONS: dict[str, Mutation] = {
    "durability": lambda o: is_stored(o) and replace(o, data=b"<lost>"),
    "exact_reads": lambda o: has_read_data(o) and replace(o, data=o.data[:-1] + b"!"),
    "dense_offsets": lambda o: is_stored(o) and replace(o, start_time=o.start_time + 1000),
    "exactly_once": lambda o: is_stored(o) and replace(o, producer=("a", 0, 0)),
    "original_offsets": lambda o: bool(o.producer) and o.status == 204 and replace(o, next_offset=1),
    "producer_order": lambda o: is_stored(o) and replace(o, producer=("b", 0, 1000)),
    "fencing": lambda o: o.status == 403 and replace(o, status=200),
    "refusals": lambda o: is_stored(o) and replace(o, status=503),
    "read_after_acknowledgement": lambda o: o.kind == "head" and replace(o, next_offset=0),
    "closure": lambda o: o.kind == "head" and o.is_closed and replace(o, is_closed=False),
    "lifetime": lambda o: o.kind == "list" and o.is_success and replace(o, status=404),
    "deadlines": lambda o: o.kind == "head" and o.is_success and replace(o, status=404),
    "deadlines: ignored read": lambda o: (
        o.kind == "read" and o.is_success and replace(o, start_time=o.start_time + 1000)
    ),
    "trimming": lambda o: o.code == "offset_trimmed" and replace(o, status=200, code=""),
    "forks": lambda o: has_read_data(o) and o.offset == 0 and replace(o, data=b"!" + o.data[1:]),
    "trimming: start offset": lambda o: o.start_offset == 0 and replace(o, start_offset=2**40),
    "exact_reads: resumed item": lambda o: (
        bool(o.partial_bytes) and replace(o, data=o.data[o.partial_bytes :])
    ),
    "exact_reads: skipped item": lambda o: o.kind == "item" and bool(o.data) and replace(o, data=b""),
    "incarnations": lambda o: o.kind == "create" and o.status == 200 and replace(o, incarnation=0),
    "incarnations: second creation": lambda o: (
        o.kind == "create" and o.status == 200 and replace(o, status=201)
    ),
    "barriers": lambda o: is_stored(o) and bool(o.barrier_index) and replace(o, barrier_index=0),
    "barriers: lost index": lambda o: (
        o.kind == "barrier" and o.is_success and replace(o, reported_barrier_index=0)
    ),
    "barriers: needless refusal": lambda o: (
        o.code == "stale_barrier_index" and replace(o, barrier_index=None)
    ),
    "selected_ranges": lambda o: has_selection(o, "tail_bytes") and replace(o, offset=o.offset + 1),
    "selected_ranges: messages": lambda o: has_selection(o, "tail_messages") and replace(o, offset=0),
    "selected_ranges: end": lambda o: has_selection(o, "max_bytes") and replace(o, next_offset=o.offset),
    "attributes": lambda o: (
        o.kind == "metadata" and bool(o.attribute_keys) and replace(o, attribute_keys=frozenset())
    ),
    "attributes: refused patch": lambda o: o.kind == "patch" and o.is_success and replace(o, status=503),
    "conditional_patches": lambda o: o.code == "stale_metadata_version" and replace(o, status=204),
    "conditional_patches: needless refusal": lambda o: o.status == 412 and replace(o, end_time=0),
    "changed_expiry": lambda o: o.kind == "read" and o.is_success and replace(o, status=404),
    "changed_expiry: ignored patch": lambda o: (
        o.kind == "patch" and bool(o.expiry_time) and replace(o, expiry_time=math.inf)
    ),
    "update_order": lambda o: (
        o.kind == "append" and o.status == 200 and replace(o, start_time=math.inf, end_time=0)
    ),
    "authorization": lambda o: o.is_success and replace(o, is_authorized=False),
    "documented_responses": lambda o: replace(o, status=400, code="offset_beyond_tail"),
    "answer_time": lambda o: replace(o, end_time=o.end_time + o.excused_seconds + 33),
    "answer_time: silent tail": lambda o: o.kind == "delivery" and replace(o, code="timeout"),
    "answer_time: timeout": lambda o: replace(o, status=0, code="timeout"),
}
FEED_MUTATIONS: dict[str, Callable[[Feed], Feed]] = {
    "feed_completeness": lambda f: replace(f, trims=[], events=[e for e in f.events if e.kind != "expired"]),
    "feed_causes": lambda f: replace_last_closure(f, lambda e: [replace(e, receive_time=0)]),
    "feed_causes: wrong end": lambda f: replace_last_closure(f, lambda e: [replace(e, next_offset=-1)]),
    "feed_causes: gap": lambda f: replace_last_closure(f, lambda e: [e, replace(e, kind="gap", name="")]),
    "feed_order": lambda f: replace_last_closure(f, lambda e: [e, e]),
    "feed_order: reversed": lambda f: replace(f, events=f.events[::-1]),
    "feed_order: partition": lambda f: replace_last_closure(f, lambda e: [replace(e, partition=-1)]),
    "feed_retention": lambda f: replace(f, trims=[(1, 0.0)]),
}


def detect_feed_mutation(name: str, feed: Feed, streams: list[Stream]) -> bool:
    check = FEED_CHECKS[name.partition(":")[0]]
    return not all(is_satisfied for is_satisfied, _ in check(FEED_MUTATIONS[name](feed), streams))


def list_mutation_names(check_name: str) -> list[str]:
    """A check's first mutation has its name, and the others add a colon and a description."""
    return [check_name, *(name for name in MUTATIONS if name.startswith(f"{check_name}:"))]


def detect_mutation(name: str, streams: list[Stream]) -> bool:
    """Returns whether its check rejects mutation `name` of a stream that it otherwise accepts."""
    check, attempt_count = CHECKS[name.partition(":")[0]], 0
    for stream in streams:
        results = [is_satisfied for is_satisfied, _ in check(StreamChecker(stream))]
        for index, operation in enumerate(stream.operations if results and all(results) else []):
            if isinstance(mutant := MUTATIONS[name](operation), Operation):
                operations = [*stream.operations[:index], mutant, *stream.operations[index + 1 :]]
                checker = StreamChecker(replace(stream, operations=operations))
                if not all(is_satisfied for is_satisfied, _ in check(checker)):
                    return True
                if (attempt_count := attempt_count + 1) == MAX_ATTEMPT_COUNT:
                    return False
    return False
