"""Splits items into consecutive batches of bounded length or size."""

from collections.abc import Callable, Iterable, Iterator
from typing import Protocol, Self, TypeVar


class _Sliceable(Protocol):
    def __len__(self) -> int: ...

    def __getitem__(self, span: slice, /) -> Self: ...


T = TypeVar("T")
S = TypeVar("S", bound=_Sliceable)


def split_by_length(items: S, batch_length: int) -> list[S]:
    """Return slices of `batch_length` items. The last may be shorter."""
    return [items[start : start + batch_length] for start in range(0, len(items), batch_length)]


def split_by_size(items: Iterable[T], get_size: Callable[[T], int], batch_size: int) -> Iterator[list[T]]:
    """Yield consecutive batches, each ending with the item that brings it to `batch_size`."""
    batch: list[T] = []
    size = 0
    for item in items:
        batch.append(item)
        size += get_size(item)
        if size >= batch_size:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
