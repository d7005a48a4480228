"""Reducers for pyarrow, without chunk boundaries or the bytes outside a slice.

`pyarrow.array(values)` copies nothing. If both are among the saved variables, the array keeps its own buffers
and chunks, so that it is restored on the memory of `values`.
"""

import pickle
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, make_call, reduce_immutable, register_reducer

register_reducer(
    pyarrow.DataType,
    pyarrow.Field,
    pyarrow.Schema,
    pyarrow.Scalar,
    pyarrow.Table,
    pyarrow.RecordBatch,
    subclasses=True,
)(reduce_immutable)


def iterate_buffers(values: Iterable[Any]) -> Iterator[Any]:
    """Yield the buffers in main memory of the pyarrow objects among `values`."""
    for value in values:
        if issubclass(cls := type(value), pyarrow.Buffer) and value.is_cpu and value.size:
            yield value
        elif issubclass(cls, pyarrow.DictionaryArray):
            yield from iterate_buffers([value.indices, value.dictionary])
        elif issubclass(cls, pyarrow.Array):
            yield from iterate_buffers(value.buffers())
        elif issubclass(cls, pyarrow.ChunkedArray):
            yield from iterate_buffers(value.chunks)
        elif issubclass(cls, pyarrow.Table | pyarrow.RecordBatch):
            yield from iterate_buffers(value.columns)


def _shares_memory(value: Any, encoder: Encoder) -> bool:
    """Report the buffers of `value`, and return whether an earlier pass found one in an array's memory."""
    if encoder.context.namespace is None:
        return False
    encoder.findings.foreign_buffers += (buffers := list(iterate_buffers([value])))
    if not (layouts := encoder.context.array_layouts):
        return False
    from recell.fingerprint.adapters.array_memory import make_layout_key, view_buffer

    return any(make_layout_key(view_buffer(buffer)) in layouts for buffer in buffers)


@register_reducer(pyarrow.Buffer, subclasses=True)
def _reduce_buffer(buffer: Any, encoder: Encoder) -> Reduction:
    if _shares_memory(buffer, encoder):
        from recell.fingerprint.adapters.array_memory import view_buffer

        return make_call(pyarrow.py_buffer, view_buffer(buffer))
    return make_call(pyarrow.py_buffer, pickle.PickleBuffer(buffer))


@register_reducer(pyarrow.Array, subclasses=True)
def _reduce_array(array: Any, encoder: Encoder) -> Reduction | Reference:
    if _shares_memory(array, encoder):
        return reduce_immutable(array, encoder)
    # Concatenation copies exactly the viewed range, with offsets that start at zero.
    return reduce_immutable(pyarrow.concat_arrays([array]), encoder)


@register_reducer(pyarrow.ChunkedArray)
def _reduce_chunked_array(array: Any, encoder: Encoder) -> Reduction:
    if _shares_memory(array, encoder):
        return make_call(pyarrow.chunked_array, tuple(array.chunks), array.type)
    try:
        chunks = [reduce_immutable(pyarrow.concat_arrays(array.chunks), encoder)] if len(array) else []
    except (pyarrow.ArrowInvalid, pyarrow.ArrowCapacityError, pyarrow.ArrowNotImplementedError):
        # 32-bit offsets cannot address the whole column, or its dictionaries cannot be unified.
        chunks = array.chunks
    return make_call(pyarrow.chunked_array, tuple(chunks), array.type)
