"""Tracks which tasks of a batch have all their inputs."""

import functools
from collections.abc import Callable, Sequence

from recell.client.batch import Batch, are_contents
from recell.client.capture import get_segments
from recell.client.refs import RefList
from recell.client.results import ResultColumn


class DependencyTracker:
    """Reports each task of `batch` to `on_ready` once, unless it fails with the error of an input.

    It lives on the I/O thread, in the listeners of the columns that it waits for.
    """

    def __init__(
        self,
        batch: Batch,
        on_ready: Callable[[Batch, Sequence[int]], None],
        on_failure: Callable[[Batch, Sequence[int], BaseException], None],
    ) -> None:
        self._batch = batch
        self._on_ready = on_ready
        self._on_failure = on_failure
        # Each count starts at 1 so that no task is released before all its inputs are registered.
        self._counts = [1] * len(batch.results)

    def start(self) -> None:
        batch = self._batch
        all_indices = range(len(batch.results))
        for keyword in batch.keywords.values():
            for source, source_indices in get_segments(keyword):
                self._add_dependency(source, source_indices, all_indices)
        for column in batch.arguments:
            if isinstance(column, RefList):
                offset = 0
                for source, source_indices in column.segments:
                    self._add_elementwise_dependency(source, source_indices, offset)
                    offset += len(source_indices)
            elif not are_contents(column):
                for index, argument in enumerate(column):
                    for source, source_indices in get_segments(argument):
                        self._add_dependency(source, source_indices, (index,))
        self._release_tasks(all_indices)

    def _add_dependency(self, source: ResultColumn, source_indices: range, indices: Sequence[int]) -> None:
        """Make each of `indices` wait for all of `source_indices`."""
        if source.pending_count or source.errors:
            for index in indices:
                self._counts[index] += 1
            self._advance_dependency(source, source_indices, indices)

    def _advance_dependency(
        self, source: ResultColumn, source_indices: range, indices: Sequence[int]
    ) -> None:
        # Waiting in order needs one listener, and makes the first failure in the list the one reported.
        for position, source_index in enumerate(source_indices):
            if source.results[source_index]:
                continue
            if error := source.errors.get(source_index):
                self._on_failure(self._batch, indices, error)
            else:
                resume = functools.partial(
                    self._advance_dependency, source, source_indices[position:], indices
                )
                source.index_listeners.setdefault(source_index, []).append(resume)
            return
        self._release_tasks(indices)

    def _add_elementwise_dependency(self, source: ResultColumn, source_indices: range, offset: int) -> None:
        """Make task `offset + i` wait for `source_indices[i]`."""
        if len(source_indices) == 1:
            self._add_dependency(source, source_indices, (offset,))
            return

        def release_consumers(finished: Sequence[int]) -> None:
            released = []
            for source_index in filter(source_indices.__contains__, finished):
                index = offset + source_indices.index(source_index)
                if source.results[source_index]:
                    released.append(index)
                else:
                    self._on_failure(self._batch, (index,), source.errors[source_index])
            self._release_tasks(released)

        if source.pending_count or source.errors:
            for index in range(offset, offset + len(source_indices)):
                self._counts[index] += 1
            release_consumers([index for index in source_indices if source.results[index] is not None])
        if source.pending_count:
            source.listeners.append(release_consumers)

    def _release_tasks(self, indices: Sequence[int]) -> None:
        counts = self._counts
        for index in indices:
            counts[index] -= 1
        if ready := [index for index in indices if not counts[index]]:
            self._on_ready(self._batch, ready)
