"""Finds the tasks that work has awaited indirectly, as inputs of the tasks that it awaited."""

from collections.abc import Iterable, Iterator

from recell.client.batch import Batch
from recell.client.capture import get_segments
from recell.client.results import ResultColumn


def has_unawaited_poll(polls: dict[object, set[int]], awaited: Iterable[tuple[object, range]]) -> bool:
    """Return whether a task in `polls` is no transitive input of a successful task in `awaited`."""
    remaining = {(owner, index) for owner, indices in polls.copy().items() for index in indices.copy()}
    stack = list(awaited)
    visited = set(stack)
    while stack and remaining:
        column, indices = stack.pop()
        for index in indices:
            remaining.discard((column, index))
            if isinstance(column, ResultColumn) and column.results[index]:
                segments = set(_iterate_inputs(column, index)) - visited
                visited |= segments
                stack += segments
    return bool(remaining)


def _iterate_inputs(column: ResultColumn, index: int) -> Iterator[tuple[object, range]]:
    if column.parent is not None:
        parent_column, parent_index = column.parent
        yield parent_column, range(parent_index, parent_index + 1)
    if isinstance(column, Batch):
        for argument in (*column.keywords.values(), *(values[index] for values in column.arguments)):
            yield from get_segments(argument)
