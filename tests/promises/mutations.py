"""Shows that each check can fail: it must detect one falsified operation in the recorded history."""

from collections.abc import Callable
from dataclasses import replace

from checks import CHECKS, StreamChecker
from history import Operation, Stream

Mutation = Callable[[Operation], Operation | bool]
"""Returns the falsified operation, or `False` if it does not apply."""
MAX_ATTEMPT_COUNT = 500


def is_stored(operation: Operation) -> bool:
    return operation.kind == "append" and operation.status == 200


def has_read_data(operation: Operation) -> bool:
    return operation.kind in ("read", "tail") and bool(operation.data)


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
    "trimming": lambda o: o.code == "offset_trimmed" and replace(o, status=200, code=""),
    "forks": lambda o: has_read_data(o) and o.offset == 0 and replace(o, data=b"!" + o.data[1:]),
    "documented_responses": lambda o: replace(o, status=400, code="offset_beyond_tail"),
    "answer_time": lambda o: replace(o, end_time=o.end_time + o.excused_seconds + 33),
    "answer_time: timeout": lambda o: replace(o, status=0, code="timeout"),
}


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
