"""Finding the numpy arrays whose memory a pyarrow value uses.

`pyarrow.array(values)` copies nothing, so a later write to `values` changes the result. Its saved form is a
copy, which such a write would not reach.
"""

import itertools
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from recell.notebook.variables.value_description import search_references


def find_borrowed_arrays(
    values: dict[str, object], candidates: Iterable[Any]
) -> Iterator[tuple[str, dict[int, object]]]:
    """Yield the names of `values` with the writable arrays among `candidates`, by id, that they use."""
    numpy, pyarrow = sys.modules.get("numpy"), sys.modules.get("pyarrow")
    if not values or numpy is None or pyarrow is None:
        return
    from recell.fingerprint.adapters.array_memory import get_bounds

    arrays = [item for item in candidates if issubclass(type(item), numpy.ndarray)]
    if not (arrays := [array for array in arrays if array.size and array.flags.writeable]):
        return
    starts, stops = numpy.array(list(map(get_bounds, arrays))).T
    for name, value in values.items():
        is_borrowed = numpy.zeros(len(arrays), bool)
        for buffer in _iterate_buffers(search_references(value)[0].values(), pyarrow):
            if buffer is not None and buffer.is_cpu:
                is_borrowed |= (starts < buffer.address + buffer.size) & (stops > buffer.address)
        if is_borrowed.any():
            yield name, {id(array): array for array in itertools.compress(arrays, is_borrowed)}


def _iterate_buffers(values: Iterable[Any], pyarrow: Any) -> Iterator[Any]:
    for value in values:
        if issubclass(cls := type(value), pyarrow.Buffer):
            yield value
        elif issubclass(cls, pyarrow.Array):
            yield from value.buffers()
        elif issubclass(cls, pyarrow.ChunkedArray):
            yield from _iterate_buffers(value.chunks, pyarrow)
        elif issubclass(cls, pyarrow.Table | pyarrow.RecordBatch):
            yield from _iterate_buffers(value.columns, pyarrow)
