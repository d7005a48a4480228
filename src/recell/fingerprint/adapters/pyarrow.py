"""Reducers for pyarrow, without chunk boundaries or the bytes outside a slice."""

import pickle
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


@register_reducer(pyarrow.Buffer, subclasses=True)
def _reduce_buffer(buffer: Any, encoder: Encoder) -> Reduction:
    return make_call(pyarrow.py_buffer, pickle.PickleBuffer(buffer))


@register_reducer(pyarrow.Array, subclasses=True)
def _reduce_array(array: Any, encoder: Encoder) -> Reduction | Reference:
    # Concatenation copies exactly the viewed range, with offsets that start at zero.
    return reduce_immutable(pyarrow.concat_arrays([array]), encoder)


@register_reducer(pyarrow.ChunkedArray)
def _reduce_chunked_array(array: Any, encoder: Encoder) -> Reduction:
    try:
        chunks = [reduce_immutable(pyarrow.concat_arrays(array.chunks), encoder)] if len(array) else []
    except (pyarrow.ArrowInvalid, pyarrow.ArrowCapacityError, pyarrow.ArrowNotImplementedError):
        # 32-bit offsets cannot address the whole column, or its dictionaries cannot be unified.
        chunks = array.chunks
    return make_call(pyarrow.chunked_array, tuple(chunks), array.type)
