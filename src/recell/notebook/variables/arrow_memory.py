"""Finding the numpy arrays whose memory a pyarrow value uses.

`pyarrow.array(values)` copies nothing, so a later write to `values` changes the result. Its saved form is a
copy, which such a write would not reach.
"""

import sys
from collections.abc import Iterable, Iterator
from typing import Any

from recell.notebook.variables.value_description import search_references


def find_borrowed_arrays(value: object, candidates: Iterable[Any]) -> dict[int, object]:
    """Return, by id, the numpy arrays among `candidates` that share memory with pyarrow data in `value`."""
    numpy, pyarrow = sys.modules.get("numpy"), sys.modules.get("pyarrow")
    if numpy is None or pyarrow is None:
        return {}
    if not (arrays := [item for item in candidates if issubclass(type(item), numpy.ndarray)]):
        return {}
    buffers = _iterate_buffers(search_references(value)[0].values(), pyarrow)
    views = [numpy.frombuffer(buffer, "u1") for buffer in buffers if buffer is not None and buffer.is_cpu]
    return {
        id(array): array for array in arrays if any(numpy.may_share_memory(array, view) for view in views)
    }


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
