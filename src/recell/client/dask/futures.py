"""The interface of `distributed.Future` over a Ref."""

import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import CancelledError
from types import TracebackType
from typing import Any

from recell.client.callbacks import call_when_done
from recell.client.dask.persisted_blocks import persisted_blocks
from recell.client.refs import Ref, RefList, is_finished
from recell.formats.arguments import replace_leaves


class Future:
    """The result of one task. Like its Ref, it survives a checkpoint and belongs to no client.

    The block of a persisted array has an `array_label` (see persisted_blocks.py).
    """

    __recell_immutable__ = True

    def __init__(self, ref: Ref, key: Any = None, array_label: str = "") -> None:
        self.ref, self.array_label = ref, array_label
        self.key = f"{ref.column.name or 'value'}-{uuid.uuid4().hex}" if key is None else key

    @property
    def status(self) -> str:
        if not self.done():
            return "pending"
        return "cancelled" if self.cancelled() else "error" if has_failed(self.ref) else "finished"

    def result(self, timeout: float | str | None = None) -> Any:
        return self.get_present_ref().result(parse_timeout(timeout))

    def get_present_ref(self) -> Ref:
        """Return `ref`, unless this is a persisted block that a function has modified."""
        return persisted_blocks.get_present_ref(self.key, self.ref, self.array_label)

    def exception(self, timeout: float | str | None = None) -> BaseException | None:
        refs = RefList([self.ref])
        if not refs.wait(parse_timeout(timeout)):
            raise TimeoutError(f"Task {self.key} is still running after timeout={timeout!r}")
        try:
            refs.get_contents()
        except Exception as error:
            return error
        return None

    def traceback(self, timeout: float | str | None = None) -> TracebackType | None:
        error = self.exception(timeout)
        return None if error is None else error.__traceback__

    def done(self) -> bool:
        return self.ref.done()

    def cancel(self, **options: Any) -> None:
        self.ref.cancel()

    def cancelled(self) -> bool:
        return isinstance(self.ref.column.errors.get(self.ref.index), CancelledError)

    def release(self) -> None:
        """Do nothing: results are in the store, not in the memory of workers."""

    def add_done_callback(self, fn: Callable[["Future"], object]) -> None:
        call_when_done(self.ref, lambda: fn(self))

    def __dask_tokenize__(self) -> str:
        """Dask caches expressions by token, so it must identify the value. Blocks until that is saved."""
        return self.ref.digest

    def __reduce__(self) -> tuple[Any, ...]:
        return Future, (self.ref, self.key, *filter(None, [self.array_label]))

    def __repr__(self) -> str:
        status = self.status if is_finished(self.ref) else "pending"
        return f"<Future: {status}, key: {self.key}>"


def has_failed(ref: Ref) -> bool:
    return ref.index in ref.column.errors


def wait_for_failure(refs: Iterable[Ref]) -> bool:
    """Wait for `refs` in order. Return True at the first that fails."""
    return any(RefList([ref]).wait() and has_failed(ref) for ref in refs)


def parse_timeout(timeout: float | str | None) -> float | None:
    """Return `timeout`, which may be text such as "5s", in seconds."""
    from dask.utils import parse_timedelta

    return None if timeout is None else float(parse_timedelta(timeout))


def load_persisted_block(block: Any) -> Any:
    """The task of a persisted block. With it, any Dask scheduler can compute a persisted collection."""
    return block.result() if isinstance(block, Future) else block


def replace_futures(value: Any) -> Any:
    """Return `value` with Refs for the Futures in its lists, tuples and dicts."""
    return replace_leaves(value, (Future,), Future.get_present_ref)


def gather_futures(value: Any) -> Any:
    """Return `value` with results for the Futures, Refs and RefLists in its lists, tuples and dicts."""
    futures: list[Future] = []
    replace_leaves(value, (Future,), futures.append)
    results = (
        dict(zip(futures, RefList(future.get_present_ref() for future in futures).result(), strict=True))
        if futures
        else {}
    )
    return replace_leaves(
        value,
        (Future, Ref, RefList),
        lambda leaf: results[leaf] if isinstance(leaf, Future) else leaf.result(),
    )
