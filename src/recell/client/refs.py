"""`Ref` and `RefList`: handles on results that may not be computed yet."""

import bisect
import itertools
import operator
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Literal, TypeAlias, cast, get_args, overload

import msgspec

from recell.client.failures import DeferredFailure, TaskError
from recell.client.fetching import fetch_values, load_value
from recell.client.pickled_refs import add_unpickled_holder, confirm_unpickled_values, retain_pickled_values
from recell.client.polls import record_poll
from recell.client.read_ahead import record_read
from recell.client.result_source import current
from recell.client.results import ResultColumn, Segment, wait_for_segments
from recell.cluster.process_store import get_process_store
from recell.fingerprint.input_binding import bind_inputs, get_binding
from recell.formats.content import Content, Links, get_digest, get_size, pack_links
from recell.formats.errors import SerializationError
from recell.tracing.scope import mark_volatile

# `RefList.result` fetches each block of results while later tasks still run.
FETCH_BLOCK_LENGTH = 1024
TIMEOUT_REASON = "stopped waiting for a task after a timeout"

ErrorPolicy: TypeAlias = Literal["raise", "return"]


class Ref:
    """The result of one task, or a value saved with `recell.put`."""

    __slots__ = ("column", "index")
    __recell_immutable__ = True

    def __init__(self, column: ResultColumn, index: int) -> None:
        self.column = column
        self.index = index

    def result(self, timeout: float | None = None, *, errors: ErrorPolicy = "raise") -> Any:
        """Block until the result is saved, then return its value or raise the task's exception.

        With `errors="return"`, that exception is returned.
        """
        refs = RefList([self])
        if errors != "raise":
            return refs.result(timeout, errors=errors)[0]
        _require_done(refs, timeout)
        record_read(self.column, self.index)
        frames = self.column.prefetched_frames.pop(self.index, None)
        return refs.result()[0] if frames is None else load_value(frames)

    @property
    def digest(self) -> str:
        """The hex content digest of the result. Blocks until it is saved."""
        return get_digest(RefList([self]).get_contents()[0]).hex()

    def done(self) -> bool:
        return record_poll([(self.column, range(self.index, self.index + 1))], is_finished(self))

    def cancel(self) -> None:
        """Stop waiting for the task. It keeps running if another client waits for it."""
        RefList([self]).cancel()

    def add_done_callback(self, callback: Callable[["Ref"], object]) -> None:
        """Call `callback(self)` once done. It may run on the I/O thread, so it must not block."""
        if is_finished(self):
            callback(self)
        else:
            current.get_or_start().evaluator.add_callback(self.column, self.index, lambda: callback(self))

    def split(self, count: int) -> list["Ref"]:
        """Return at once the Refs in this result, which must be a sequence of `count` Refs."""
        confirm_unpickled_values()
        return list(
            RefList.from_column(current.get_or_start().evaluator.split_result(self.column, self.index, count))
        )

    def __eq__(self, other: object) -> bool:
        """Refs are equal if their results are, as they are after a restore. Blocks until both are saved."""
        if not isinstance(other, Ref):
            return NotImplemented
        return (self.column, self.index) == (other.column, other.index) or self.digest == other.digest

    def __hash__(self) -> int:
        # Hashing by content would block, which silently serializes `{f.submit(x): x for x in xs}`.
        raise TypeError("A Ref is not hashable; make it the dictionary value, or use ref.digest as the key")

    def __copy__(self) -> "Ref":
        """A copy writes the reference nowhere, so it must not retain the value as a pickle does."""
        return self

    def __deepcopy__(self, memo: dict[int, object]) -> "Ref":
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        (content,) = _get_contents_to_serialize(RefList([self]))
        retain_pickled_values([content], sys._getframe(1))
        return restore_ref, (content, Links(pack_links([content])))

    def __dask_tokenize__(self) -> object:
        """Dask would otherwise hash a pickle, which retains the value."""
        return "recell.Ref", _get_contents_to_serialize(RefList([self]))

    def __repr__(self) -> str:
        content = self.column.results[self.index] if is_finished(self) else None
        if not content:
            return f"<Ref {self.column.name}: {'pending' if content is None else 'failed'}>"
        return f"<Ref {get_digest(content).hex()[:12]}, {get_size(content):,} bytes>"


class RefList(Sequence[Ref]):
    """An immutable sequence of Refs. As a task argument it arrives as a list of values."""

    __slots__ = ("_offsets", "segments")
    __recell_immutable__ = True

    def __init__(self, refs: Iterable[Ref] = (), *, segments: Iterable[Segment] = ()) -> None:
        self.segments = [*((ref.column, range(ref.index, ref.index + 1)) for ref in refs), *segments]
        self._offsets = list(itertools.accumulate((len(indices) for _, indices in self.segments), initial=0))

    @classmethod
    def from_column(cls, column: ResultColumn) -> "RefList":
        return cls(segments=[(column, range(len(column.results)))])

    @classmethod
    def from_contents(cls, contents: Sequence[Content]) -> "RefList":
        return cls.from_column(ResultColumn("", contents))

    def result(self, timeout: float | None = None, *, errors: ErrorPolicy = "raise") -> list[Any]:
        """Return the values in order, or raise the exception of the first task in the list that fails.

        With `errors="return"`, the exception of each failed task takes its place among the values.
        """
        if errors not in get_args(ErrorPolicy):
            raise ValueError(f"errors must be 'raise' or 'return', not {errors!r}")
        if timeout is not None or errors == "return":
            _require_done(self, timeout)
        if errors == "return" and any(column.errors for column, _ in self.segments):
            values = iter(RefList(ref for ref in self if not _has_task_failed(ref)).result())
            return [_create_exception(ref) if _has_task_failed(ref) else next(values) for ref in self]
        record_poll(self.segments, is_done=True)
        with bind_inputs(binding := self.segments[0][0].binding if self.segments else None):
            results = fetch_values(self._iterate_blocks())
        if binding:
            binding.bind_values(results)
        return results

    def wait(self, timeout: float | None = None) -> bool:
        """Block until every task is saved or has failed, fetching nothing. Return False on timeout."""
        is_done = wait_for_segments(self.segments, timeout)
        if timeout and not is_done:
            mark_volatile(TIMEOUT_REASON)
        return record_poll(self.segments, is_done)

    def done(self) -> bool:
        return self.wait(0)

    def cancel(self) -> None:
        if not wait_for_segments(self.segments, 0):
            current.get_or_start().evaluator.cancel_segments(self.segments)

    def get_contents(self, reads_failure: bool = True) -> list[Content]:
        """As `result`, but return the contents instead of fetching their values.

        Without `reads_failure`, a failed task raises TaskError, and is still reported as never read.
        """
        contents: list[Content | None] = []
        for column, indices in self.segments:
            column.wait(indices)
            if column.errors and (error := next(filter(None, map(column.errors.get, indices)), None)):
                mark_volatile(f"received the failure of a {column.name} task")
                if isinstance(error, DeferredFailure):
                    raise (
                        error.create_exception(get_process_store())
                        if reads_failure
                        else TaskError(str(error))
                    )
                raise error
            contents += map(column.results.__getitem__, indices)
        return cast(list[Content], contents)

    def _iterate_blocks(self) -> Iterator[list[Content]]:
        """Yield the contents in blocks, and an empty block before waiting for a task."""
        start = 0
        while start < len(self):
            block = self[start : start + FETCH_BLOCK_LENGTH]
            if any(column.has_pending(indices) for column, indices in block.segments):
                yield []
                # Blocks shrink towards the end, so that little is left to fetch after the last task.
                block = block[: max((len(self) - start) // 4, 1)]
            yield block.get_contents()
            start += len(block)

    def __len__(self) -> int:
        return self._offsets[-1]

    def __iter__(self) -> Iterator[Ref]:
        return (Ref(column, index) for column, indices in self.segments for index in indices)

    @overload
    def __getitem__(self, index: int) -> Ref: ...

    @overload
    def __getitem__(self, index: slice) -> "RefList": ...

    def __getitem__(self, index: int | slice) -> "Ref | RefList":
        if isinstance(index, slice):
            if len(self.segments) == 1:
                return RefList(segments=[(column, indices[index]) for column, indices in self.segments])
            return RefList(self[position] for position in range(len(self))[index])
        if not -len(self) <= operator.index(index) < len(self):
            raise IndexError(f"Index {index} is out of range for a RefList of length {len(self)}")
        position = index % len(self)
        segment_index = bisect.bisect_right(self._offsets, position) - 1
        column, indices = self.segments[segment_index]
        return Ref(column, indices[position - self._offsets[segment_index]])

    def __add__(self, other: "RefList") -> "RefList":
        return (
            RefList(segments=self.segments + other.segments) if isinstance(other, RefList) else NotImplemented
        )

    def __eq__(self, other: object) -> bool:
        return self.get_contents() == other.get_contents() if isinstance(other, RefList) else NotImplemented

    def __copy__(self) -> "RefList":
        return self

    def __deepcopy__(self, memo: dict[int, object]) -> "RefList":
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        contents = _get_contents_to_serialize(self)
        retain_pickled_values(contents, sys._getframe(1))
        return restore_ref_list, (msgspec.msgpack.encode(contents), Links(pack_links(contents)))

    def __dask_tokenize__(self) -> object:
        return "recell.RefList", msgspec.msgpack.encode(_get_contents_to_serialize(self))

    def __repr__(self) -> str:
        for column, indices in self.segments:
            column.wait(indices, 0)  # Counts as a poll.
        results = [column.results[index] for column, indices in self.segments for index in indices]
        saved = [result for result in results if result]
        if len(saved) == len(results):
            return f"<RefList of {len(self):,}, {sum(map(get_size, saved)):,} bytes>"
        return (
            f"<RefList of {len(self):,}: {len(saved):,} saved, "
            f"{results.count(None):,} pending, {results.count(b''):,} failed>"
        )


def is_finished(ref: Ref) -> bool:
    """As `ref.done()`, for a caller whose outcome does not depend on the answer."""
    return ref.column.wait(range(ref.index, ref.index + 1), 0)


def _has_task_failed(ref: Ref) -> bool:
    """A cancellation or an error of the cluster is no outcome of the task."""
    return isinstance(ref.column.errors.get(ref.index), DeferredFailure | TaskError)


def _create_exception(ref: Ref) -> BaseException:
    mark_volatile(f"received the failure of a {ref.column.name} task")
    error = ref.column.errors[ref.index]
    return error.create_exception(get_process_store()) if isinstance(error, DeferredFailure) else error


def restore_ref(content: Content, links: Links) -> Ref:
    return Ref(_restore_column([content], links), 0)


def restore_ref_list(packed_contents: bytes, links: Links) -> RefList:
    contents = msgspec.msgpack.decode(packed_contents, type=list[Content])
    return RefList.from_column(_restore_column(contents, links))


def _restore_column(contents: list[Content], links: Links) -> ResultColumn:
    column = ResultColumn("", contents)
    column.binding = get_binding()
    if links.digests:  # recell's own serializer moves them to the payload.
        add_unpickled_holder(column)
    return column


def _require_done(refs: RefList, timeout: float | None) -> None:
    if not refs.wait(timeout):
        mark_volatile(TIMEOUT_REASON)
        raise TimeoutError(f"Tasks are still running after timeout={timeout} seconds")


def _get_contents_to_serialize(refs: RefList) -> list[Content]:
    wait_for_segments(refs.segments, None)
    try:
        return refs.get_contents(reads_failure=False)
    except Exception as error:
        if isinstance(error.__context__, SerializationError):  # Later readers of `refs` get the same `error`.
            error.__context__ = None
        raise SerializationError(f"Cannot serialize the Ref of a failed task: {error!r}") from error
