"""Checks a history of operations on one index key against the sequential specification."""

import dataclasses
import math

from recell.formats.entry import Entry

Entries = tuple[Entry, ...]

# Refuting a history can take exponential time, so a search for any violating seed sets a limit.
MAX_STATE_COUNT = math.inf


class UndecidedHistoryError(Exception):
    """The search visited more than MAX_STATE_COUNT states."""


@dataclasses.dataclass
class Operation:
    """A lookup, a publish (`new`), a discard (`expected`) or a replacement (both). Each `new` is unique.

    An operation without a `result` failed: it takes effect at any later time, or never.
    """

    expected: Entry | None
    new: Entry | None
    start_time: float
    end_time: float = math.inf
    result: Entries | None = None

    def apply_to(self, entries: Entries) -> Entries:
        if self.expected is not None:
            return tuple(filter(None, (self.new if entry == self.expected else entry for entry in entries)))
        if self.new is not None and all(entry.variant != self.new.variant for entry in entries):
            return (*entries, self.new)
        return entries


def find_violation(history: list[Operation]) -> Operation | None:
    """Return the first completed operation that no valid sequential order explains, or None."""
    completed = sorted((op for op in history if op.result is not None), key=lambda op: op.end_time)
    observed = {entry for operation in completed for entry in operation.result}
    # A failed write matters only if its entry was seen. Of equal failed discards, the earliest suffices.
    failed = {
        (op.expected, op.new): op
        for op in sorted(history, key=lambda op: -op.start_time)
        if op.result is None and (op.new in observed or (op.expected and not op.new))
    }
    operations = [*completed, *failed.values()]
    stack = [(0, ())]
    visited = set(stack)
    furthest_index = 0
    while stack:
        if len(visited) > MAX_STATE_COUNT:
            raise UndecidedHistoryError
        applied_mask, entries = stack.pop()
        next_index = (~applied_mask & (applied_mask + 1)).bit_length() - 1
        if next_index >= len(completed):
            return None
        furthest_index = max(furthest_index, next_index)
        successors = []
        for index, operation in enumerate(operations[next_index:], next_index):
            if operation.start_time > completed[next_index].end_time or applied_mask >> index & 1:
                continue
            result = operation.apply_to(entries)
            if result == operation.result or (operation.result is None and result != entries):
                successors.append((applied_mask | 1 << index, result))
        for successor in reversed(successors):
            if successor not in visited:
                visited.add(successor)
                stack.append(successor)
    return completed[furthest_index]
