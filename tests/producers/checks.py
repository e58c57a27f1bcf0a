"""The properties that every history must have. See docs/producers.md."""

from collections.abc import Iterator
from dataclasses import dataclass, field


@dataclass
class ProducerHistory:
    name: str
    submitted_count: int = 0
    acknowledgements: list[tuple[int, str]] = field(default_factory=list)
    """The number of values so far, and the returned offset."""
    error: str | None = None
    is_healthy: bool = False
    """Whether all its faults are transient, and it is never stopped."""
    text_after_stop: str | None = None
    """The first read after the producer has stopped. After a kill, that follows `fence_appends`."""

    def list_values(self, count: int) -> list[str]:
        return [f"{self.name}:{index}\n" for index in range(count)]

    def find_values(self, text: str) -> list[str]:
        return [line for line in text.splitlines(keepends=True) if line.startswith(f"{self.name}:")]


def list_violations(history: ProducerHistory, final_text: str) -> Iterator[str]:
    stored_values = history.find_values(final_text)
    for count, offset in history.acknowledgements:
        if history.find_values(final_text[: int(offset.partition("_")[2])]) != history.list_values(count):
            yield f"{count} acknowledged values are not stored once and in order before {offset}"
    if stored_values != history.list_values(history.submitted_count)[: len(stored_values)]:
        yield f"the stored values are not a prefix of the submitted ones: {stored_values}"
    if history.text_after_stop is not None and history.find_values(history.text_after_stop) != stored_values:
        yield f"a value was stored after the barrier: {stored_values}"
    if history.is_healthy and history.error:
        yield f"a healthy producer has failed: {history.error}"
