"""Reducers for numpy. An array is its dtype, shape, axis order, writability and viewed bytes."""

import mmap
import operator
import os
import pickle
import posix
from collections.abc import Sequence
from typing import Any

import numpy

from recell.fingerprint.adapters.array_memory import (
    Array,
    ArrayUse,
    SharedItems,
    ensure_writable,
    find_memory_owner,
    get_address,
    get_bounds,
    is_writable_array,
    make_layout_key,
)
from recell.fingerprint.adapters.process_memory import copy_to_shared_mapping, is_process_shared
from recell.fingerprint.adapters.standard_library import register_singletons
from recell.fingerprint.context import copies_arrays
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.instance_state import create_instance
from recell.fingerprint.mapped_copies import has_call_returned, restore_mapped_copy
from recell.fingerprint.open_handles import reduce_held_file
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    make_call,
    reduce_immutable,
    reduce_unchecked,
    register_reducer,
)

# x87 extended precision uses 10 bytes of each item and leaves the others uninitialized.
_EXTENDED_PRECISION_SIZE = 10 if numpy.finfo(numpy.longdouble).nmant == 63 else None

register_singletons("numpy.random.mtrand.RandomState", Reference("numpy.random.mtrand", "_rand"))


def _describe_dtype(dtype: Any) -> Any:
    is_simple = dtype.kind in "biufcSUMmO" and dtype.metadata is None and dtype.isbuiltin != 2
    return dtype.str if is_simple and dtype.names is None else dtype


@register_reducer(numpy.dtype, subclasses=True)
def _reduce_dtype(dtype: Any, encoder: Encoder) -> Reduction | Reference:
    description = _describe_dtype(dtype)
    if description is not dtype:
        return make_call(numpy.dtype, description)
    function, arguments, *state = dtype.__reduce__()
    # The state holds the dtype's own dict of fields, whose identity is not part of the value.
    parts = tuple(dict(part) if isinstance(part, dict) else part for part in state[0]) if state else None
    return Reduction(function, arguments, parts and Unaliased(parts), sharing=Sharing.IGNORED)


@register_reducer(numpy.generic, subclasses=True)
def _reduce_scalar(scalar: Any, encoder: Encoder) -> Reduction | Reference:
    if scalar.dtype.names:  # A row is a view of its structured array.
        return make_call(operator.getitem, numpy.asarray(scalar), ())
    if type(scalar) is not (base := scalar.dtype.type):  # Its pickle loads as `base`.
        return make_call(create_instance, type(scalar), base, numpy.asarray(scalar)[()])
    if scalar.dtype.kind not in "biufcMm":
        return reduce_immutable(scalar, encoder)
    return make_call(restore_scalar, scalar.dtype.str, _clear_padding(numpy.asarray(scalar)).tobytes())


def restore_scalar(dtype: str, data: bytes) -> Any:
    return numpy.frombuffer(data, dtype)[0]


@register_reducer(numpy.ndarray, subclasses=True)
def _reduce_array(array: Array, encoder: Encoder) -> Reduction | Reference:
    cls = type(array)
    if cls is numpy.ndarray:
        if not array.size and id(array) not in encoder.context.variable_ids and _is_in_collection(encoder):
            # Dask collections share such arrays as their `meta`.
            encoder.findings.borrowed[id(array)] = array
            return _reduce_array_use(ArrayUse(array, False), encoder, Sharing.PRESERVED)
        return _reduce_array_use(ArrayUse(array, False), encoder, Sharing.ALIASED)
    if any(
        getattr(cls, name) is not getattr(numpy.ndarray, name) for name in ("__reduce__", "__reduce_ex__")
    ):
        _report_memory(ArrayUse(array, False), encoder)
        return reduce_unchecked(array, encoder)
    arguments = (numpy.ndarray.view(array, numpy.ndarray), cls)
    return Reduction(numpy.ndarray.view, arguments, object.__getstate__(array), state_setter=set_attributes)


def _is_in_collection(encoder: Encoder) -> bool:
    return any("dask" in str(cls.__module__).split(".") for cls in encoder.enclosing_types)


def set_attributes(array: Array, state: Any) -> None:
    for attributes in state if isinstance(state, tuple) else (state,):
        for name, value in (attributes or {}).items():
            object.__setattr__(array, name, value)


def _report_memory(use: ArrayUse, encoder: Encoder) -> None:
    owner = find_memory_owner(use.array)
    if type(owner) is not bytes:
        (encoder.findings.borrowed if use.is_borrowed else encoder.findings.objects)[id(owner)] = owner


@register_reducer(ArrayUse)
def _reduce_array_use(use: ArrayUse, encoder: Encoder, sharing: Sharing = Sharing.IGNORED) -> Reduction:
    if encoder.context.namespace is None and use.array.base is not None and _is_writable_map(use.array):
        content = _reduce_array_content(use, encoder, Sharing.IGNORED)
        return Reduction(restore_mapped_copy, (content,), sharing=sharing)
    return _reduce_array_content(use, encoder, sharing)


def _reduce_array_content(use: ArrayUse, encoder: Encoder, sharing: Sharing) -> Reduction:
    array = use.array
    dtype, flags = _describe_dtype(array.dtype), array.flags
    is_writable = use.is_borrowed or is_writable_array(array)
    if array.nbytes:
        _report_memory(use, encoder)
        encoder.findings.arrays.append(use)
        if use.is_private and encoder.context.namespace is not None:
            encoder.findings.label_arrays.append(use)
    layouts = encoder.context.array_layouts
    memory = layouts.get(make_layout_key(use)) if layouts else None
    if memory is not None and array.dtype.kind == "T":  # Its items point into an arena of the dtype.
        if is_writable and not use.is_borrowed and encoder.context.namespace is not None:
            raise TypeError("overlapping views of a StringDType array cannot be restored as views")
    elif memory is not None:
        offset = get_address(array) - memory.start
        arguments: tuple[Any, ...] = (memory, dtype, array.shape, is_writable, array.strides, offset)
        return Reduction(restore_array, arguments, sharing=sharing)
    if array.dtype.hasobject:
        return _reduce_object_array(array, is_writable, sharing)
    strides = None
    if not flags.c_contiguous:
        array, strides = _compact_array(array)
    data: Any = _clear_padding(array).reshape(-1).view(numpy.uint8) if array.nbytes else b""
    arguments = (pickle.PickleBuffer(data), dtype, use.array.shape, is_writable, strides)
    base = use.array.base if array.nbytes else None
    if base is not None and is_process_shared(find_memory_owner(base), use.array, encoder):
        mapping = make_call(copy_to_shared_mapping, arguments[0])
        return Reduction(restore_array, (mapping, *arguments[1:], 0), sharing=sharing)
    if not flags.forc and encoder.context.namespace is not None and (spacing := _describe_spacing(use.array)):
        return Reduction(spread_array, (make_call(restore_array, *arguments), spacing), sharing=sharing)
    return Reduction(restore_array, arguments, sharing=sharing)


def _is_writable_map(array: Array) -> bool:
    """Return whether a write to `array` reaches the file of a `numpy.memmap`."""
    owner: Any = array
    while isinstance(owner.base, numpy.ndarray):
        owner = owner.base
    is_mapped = isinstance(owner, numpy.memmap) and isinstance(owner.base, mmap.mmap) and owner.mode != "c"
    return (
        is_mapped
        and owner.filename is not None
        and array.size > 0
        and is_writable_array(array)
        and not has_call_returned()
    )


def _reduce_object_array(array: Array, is_writable: bool, sharing: Sharing) -> Reduction:
    state = (_reduce_items(array.ravel().tolist()), is_writable)
    arguments = (array.shape, _describe_dtype(array.dtype), "F" if array.flags.fnc else "C")
    return Reduction(numpy.empty, arguments, state, state_setter=fill_array, sharing=sharing)


@register_reducer(SharedItems)
def _reduce_shared_items(memory: SharedItems, encoder: Encoder) -> Reduction:
    return _reduce_object_array(memory.items, True, Sharing.PRESERVED)


def _reduce_items(items: list[Any]) -> Reduction | list[Any]:
    if not items or type(items[0]).__module__ != "cftime._cftime":
        return items
    from recell.fingerprint.adapters.cftime import reduce_dates

    return reduce_dates(items)


def restore_array(
    buffer: Any,
    dtype: Any,
    shape: tuple[int, ...],
    is_writable: bool,
    strides: tuple[int, ...] | None,
    offset: int | None = None,
) -> Array:
    """`offset` is given only if other arrays share `buffer`."""
    array: Array = numpy.ndarray(shape, dtype, ensure_writable(buffer), offset or 0, strides)
    if offset is None and copies_arrays.get() and array.flags.forc:
        array = array.copy("A")
    if not is_writable:
        array.flags.writeable = False
    return array


def fill_array(array: Array, state: tuple[Sequence[Any], bool]) -> None:
    items, is_writable = state
    array[...] = numpy.fromiter(items, array.dtype, len(items)).reshape(array.shape)
    array.flags.writeable = is_writable


def _compact_array(array: Array) -> tuple[Array, tuple[int, ...] | None]:
    """Return the items in a C-contiguous array, and the strides that give `array` from its bytes.

    The order of axes in memory is kept, because it decides the order of floating-point sums.
    Broadcast axes are stored once.
    """
    distinct = array[tuple(slice(None) if stride else slice(1) for stride in array.strides)]
    axes = sorted(range(array.ndim), key=lambda axis: -abs(array.strides[axis]))
    compact = numpy.ascontiguousarray(distinct.transpose(axes))
    view = compact.transpose(numpy.argsort(axes))
    if view.shape == array.shape and view.flags.c_contiguous:
        return compact, None
    return compact, tuple(
        stride * (length > 1) for length, stride in zip(view.shape, view.strides, strict=True)
    )


def _describe_spacing(array: Array) -> tuple[tuple[int, bool, bool], ...]:
    """Return each axis from the innermost on, whether its items have gaps, and whether it runs backwards.

    Those decide which of numpy's loops runs, and so the rounding of sums, and whether `reshape` gives a view.
    The width of a gap does not. Return () if there are neither gaps nor reversed axes.
    """
    axes = [axis for axis, stride in enumerate(array.strides) if stride and array.shape[axis] > 1]
    spacing, dense_stride = [], array.itemsize
    for axis in sorted(axes, key=lambda axis: abs(array.strides[axis])):
        stride = array.strides[axis]
        spacing.append((axis, abs(stride) != dense_stride, stride < 0))
        dense_stride = abs(stride) * array.shape[axis]
    return tuple(spacing) if any(has_gaps or is_reversed for _, has_gaps, is_reversed in spacing) else ()


def spread_array(compact: Array, spacing: tuple[tuple[int, bool, bool], ...]) -> Array:
    """Return a copy of `compact` with the `spacing` of `_describe_spacing`. Each gap is one item wide."""
    strides, size, offset = [0] * compact.ndim, compact.itemsize, 0
    for axis, has_gaps, is_reversed in spacing:
        stride = size + compact.itemsize if has_gaps else size
        size = stride * compact.shape[axis]
        strides[axis] = -stride if is_reversed else stride
        offset += size - stride if is_reversed else 0
    array: Array = numpy.ndarray(
        compact.shape, compact.dtype, numpy.zeros(size, numpy.uint8), offset, strides
    )
    array[...] = compact
    array.flags.writeable = compact.flags.writeable
    return array


def _clear_padding(array: Array) -> Array:
    """Return the C-contiguous `array`, or a copy with zeros in the bytes that belong to no field."""
    if array.dtype.char not in "VgG":
        return array
    mask = _build_data_mask(array.dtype)
    if mask.all():
        return array
    cleared: Array = array.reshape(-1).view(numpy.uint8).reshape(-1, array.itemsize) * mask
    return cleared


def _build_data_mask(dtype: Any) -> Array:
    if dtype.subdtype is not None:
        return numpy.tile(_build_data_mask(dtype.base), int(numpy.prod(dtype.shape)))
    mask = numpy.full(dtype.itemsize, dtype.names is None)
    for field_dtype, offset, *_ in (dtype.fields or {}).values():
        mask[offset : offset + field_dtype.itemsize] |= _build_data_mask(field_dtype)
    if dtype.char in "gG" and dtype.isnative and _EXTENDED_PRECISION_SIZE:
        mask.reshape(-1, numpy.dtype("g").itemsize)[:, _EXTENDED_PRECISION_SIZE:] = False
    return mask


@register_reducer("numpy.ma.MaskedArray", "numpy.ma.core.MaskedArray")
def _reduce_masked_array(array: Any, encoder: Encoder) -> Reduction:
    mask = None if array._mask is numpy.ma.nomask else array._mask
    # Reading `fill_value` stores the default, so the default is encoded as unset.
    fill_value = None
    if array._fill_value is not None:
        default = numpy.ma.empty(0, array.dtype).fill_value
        if array._fill_value.tobytes() != numpy.asarray(default).tobytes():
            fill_value = Unaliased(array._fill_value)
            if encoder.context.namespace is not None:  # Derived arrays share it, and the setter writes to it.
                encoder.findings.indexes.append(array._fill_value)
                encoder.findings.modules.add("numpy.ma")
    arguments = (array.data, mask, fill_value, array.hardmask, array.sharedmask)
    attributes = {name: value for name, value in vars(array).items() if not name.startswith("_")}
    return Reduction(restore_masked_array, arguments, attributes or None, state_setter=set_attributes)


def restore_masked_array(data: Array, mask: Any, fill_value: Any, is_hard: bool, is_shared: bool) -> Any:
    array: Any = data.view(numpy.ma.MaskedArray)
    array._mask = numpy.ma.nomask if mask is None else mask
    array._fill_value, array._hardmask, array._sharedmask = fill_value, is_hard, is_shared
    return array


@register_reducer(numpy.memmap)
def _reduce_memory_map(array: Any, encoder: Encoder) -> Reduction | Reference:
    """A variable that maps a file read-only is saved as a reference. A task receives the viewed bytes."""
    is_mapped = array.filename is not None and isinstance(find_memory_owner(array), mmap.mmap)
    if not is_mapped or encoder.context.namespace is None or array.mode == "c" or not array.size:
        return _reduce_array(array.view(numpy.ndarray), encoder)
    if array.mode != "r":
        raise TypeError(f"restoring it would open {array.filename} for writing")
    start, stop = get_bounds(array)
    mapping_address = get_address(numpy.frombuffer(array._mmap, numpy.uint8))
    if _is_file_replaced(str(array.filename), mapping_address, len(array._mmap)):
        return Reduction(restore_detached_map, (array.view(numpy.ndarray),))
    file_offset = array.offset - array.offset % mmap.ALLOCATIONGRANULARITY + start - mapping_address
    layout = (array.shape, array.dtype, get_address(array) - start, array.strides)
    path = reduce_held_file(str(array.filename), encoder)
    return Reduction(restore_memory_map, (path, file_offset, stop - start, layout))


def _is_file_replaced(path: str, address: int, size: int) -> bool:
    """Return whether Linux shows that `path` no longer leads to the file of the mapping at `address`."""
    try:
        location = posix.readlink(
            f"/proc/self/map_files/{address:x}-{address + size + -size % mmap.PAGESIZE:x}"
        )
        return location.endswith(" (deleted)") or not (
            os.path.exists(path) and os.path.samefile(location, path)
        )
    except OSError:
        return False


def restore_detached_map(array: Array) -> Any:
    return array.view(numpy.memmap)


def restore_memory_map(path: str, file_offset: int, size: int, layout: tuple[Any, ...]) -> Any:
    shape, dtype, offset, strides = layout
    mapping = numpy.memmap(path, numpy.uint8, "r", file_offset, (size,))
    array = numpy.ndarray.__new__(numpy.memmap, shape, dtype, mapping, offset, strides)
    vars(array).update(vars(mapping))
    return array


def _reduce_generator(generator: Any, encoder: Encoder) -> Reduction:
    return Reduction(type(generator), (generator.bit_generator,))


def _reduce_bit_generator(generator: Any, encoder: Encoder) -> Reduction:
    return Reduction(type(generator), (generator.seed_seq,), generator.state)


if numpy.__version__.startswith("1."):  # Its pickles omit the seed sequence, from which `spawn` draws.
    register_reducer("numpy.random._generator.Generator")(_reduce_generator)
    register_reducer("numpy.random.bit_generator.BitGenerator", subclasses=True)(_reduce_bit_generator)
