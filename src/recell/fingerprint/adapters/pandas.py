"""Reducers for pandas, without its caches.

A frame is saved block by block, because the layout shows in results: it decides the order of floating-point
sums, which columns an operation upcasts together, and whether `.values` is a view.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy
import pandas
from pandas._libs.internals import BlockPlacement, BlockValuesRefs
from pandas.core.internals.blocks import new_block
from pandas.core.internals.managers import BlockManager, SingleBlockManager

from recell.fingerprint.adapters.array_memory import ArrayUse
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    convert_reduction,
    find_reducer,
    make_call,
    reduce_by_protocol,
    reduce_immutable,
    reduce_with_state,
    register_reducer,
)

_MAJOR_VERSION = int(pandas.__version__.partition(".")[0])
# pandas warns about fragmentation above 100 blocks, so wider frames are consolidated by a copy.
_MAX_UNCONSOLIDATED_COLUMNS = 32

# By class of extension array, the function that other adapters substitute for its `__reduce__`.
array_reducers: dict[type, Callable[[Any], Any]] = {}

find_reducer(numpy.ndarray)
register_reducer(
    pandas.Timestamp,
    pandas.Timedelta,
    pandas.Period,
    pandas.Interval,
    type(pandas.NaT),
    pandas.offsets.BaseOffset,
    subclasses=True,
)(reduce_immutable)


def _has_copy_on_write() -> bool:
    return _MAJOR_VERSION >= 3 or pandas.get_option("mode.copy_on_write") is True


def _borrow_values(values: Any, is_private: bool = False) -> Any:
    """Return a stand-in for the arrays in `values`, which a pandas object holds."""
    if type(values) is numpy.ndarray:
        return ArrayUse(values, _has_copy_on_write(), is_private)
    if isinstance(values, pandas.api.extensions.ExtensionArray):
        find_reducer(type(values))  # Imports the adapter of its library.
        return _reduce_parts(values, lambda part: _borrow_values(part, is_private), Sharing.IGNORED)
    return values


def _reduce_parts(value: Any, convert: Any, sharing: Sharing) -> Reduction | Reference:
    """Reduce `value` as pickle would, without caches and with `convert` applied to each part."""

    def visit(part: Any) -> Any:
        if type(part) is dict:
            return {key: visit(item) for key, item in part.items() if key not in ("_cache", "_readonly")}
        return type(part)(map(visit, part)) if type(part) in (tuple, list) else convert(part)

    reduce = array_reducers.get(type(value))
    reduction = (
        convert_reduction(value, reduce(value), sharing) if reduce else reduce_by_protocol(value, sharing)
    )
    if isinstance(reduction, Reference):
        return reduction
    state = visit(reduction.state)
    if type(value) is pandas.arrays.ArrowExtensionArray and value.dtype.kind in "iufMm":
        state["_pa_array"] = value._pa_array  # The pickle has a copy, which shares no memory with an array.
    if isinstance(value, pandas._libs.arrays.NDArrayBacked) and type(state) is tuple and not any(state[2:]):
        # The instance dict is in the state only once something has created it. pandas 2 needs one to load.
        state = state[:2] if _MAJOR_VERSION >= 3 else (*state[:2], {})
    return reduction._replace(arguments=visit(reduction.arguments), state=state)


@register_reducer(pandas.api.extensions.ExtensionDtype, subclasses=True)
def _reduce_dtype(dtype: Any, encoder: Encoder) -> Reduction | Reference:
    reduction = _reduce_parts(dtype, _borrow_values, Sharing.IGNORED)
    return (
        reduction._replace(state=reduction.state or None) if isinstance(reduction, Reduction) else reduction
    )


@register_reducer(pandas.api.extensions.ExtensionArray, subclasses=True)
def _reduce_extension_array(array: Any, encoder: Encoder) -> Reduction | Reference:
    return _reduce_parts(array, lambda part: part, Sharing.ALIASED)


@register_reducer(pandas.Index, subclasses=True)
def _reduce_index(index: Any, encoder: Encoder) -> Reduction | Reference:
    encoder.findings.indexes.append(index)
    reduction = _reduce_parts(index, lambda part: Unaliased(_borrow_values(part, True)), Sharing.IGNORED)
    if isinstance(reduction, Reduction) and type(index) is pandas.MultiIndex and index.name is not None:
        return reduction._replace(state={"_name": index.name})  # xarray sets it, and pandas drops it.
    return reduction


def _reduce_block(block: Any, encoder: Encoder) -> tuple[Any, Any]:
    """Return stand-ins for the array of `block`, and for its list of the blocks that share that array.

    That list decides whether a write copies the array first. It shows only if the payload also holds the
    memory outside pandas, and is None otherwise.
    """
    values, context = block.values, encoder.context
    if type(values) is not numpy.ndarray:
        encoder.findings.borrowed[id(values)] = values
        if id(values) in context.variable_ids:
            return values, block.refs
    return _borrow_values(values), block.refs if context.array_layouts else None


@register_reducer(BlockValuesRefs)
def _reduce_block_references(references: Any, encoder: Encoder) -> Reduction:
    return Reduction(BlockValuesRefs, (), sharing=Sharing.PRESERVED)  # Each new block adds itself.


@register_reducer(pandas.Series)
def _reduce_series(series: Any, encoder: Encoder) -> Reduction:
    _link_cached_columns(series, encoder)
    arguments = _list_series_arguments(series._mgr, series.name, encoder)
    return Reduction(restore_series, arguments, _get_metadata(series), state_setter=set_metadata)


def _list_series_arguments(manager: Any, name: object, encoder: Encoder) -> tuple[Any, ...]:
    values, references = _reduce_block(manager.blocks[0], encoder)
    return (values, manager.index, name) if references is None else (values, manager.index, name, references)


def restore_series(values: Any, index: Any, name: Any, references: Any = None) -> Any:
    block = new_block(values, BlockPlacement(slice(0, len(values))), ndim=1, refs=references)
    series = pandas.Series._from_mgr(SingleBlockManager(block, index), [index])
    series._name = name
    return series


@register_reducer(pandas.DataFrame)
def _reduce_frame(frame: Any, encoder: Encoder) -> Reduction:
    _link_cached_columns(frame, encoder)
    blocks = tuple(
        (*_reduce_block(block, encoder), _describe_positions(block.mgr_locs.as_array.tolist()))
        for block in frame._mgr.blocks
    )
    arguments = (blocks, frame.index, frame.columns)
    return Reduction(restore_blocks, arguments, _get_metadata(frame), state_setter=set_metadata)


def _describe_positions(positions: list[int]) -> Sequence[int]:
    run = range(positions[0], positions[0] + len(positions)) if len(positions) > 2 else ()
    return run if positions == list(run) else tuple(positions)


def restore_blocks(blocks: tuple[tuple[Any, Any, Sequence[int]], ...], index: Any, columns: Any) -> Any:
    """Return the frame with `blocks`, each an array, its references and the positions of its columns."""
    restored = tuple(
        new_block(values, BlockPlacement(numpy.array(positions, numpy.intp)), ndim=2, refs=references)
        for values, references, positions in blocks
    )
    manager = BlockManager(restored, [columns, index])
    return pandas.DataFrame._from_mgr(manager, manager.axes)


def restore_frame(arrays: tuple[Any, ...], index: Any, columns: Any) -> Any:
    """Load a frame that release 0.1 saved column by column."""
    positions = pandas.RangeIndex(len(index))
    # The constructor would infer another dtype for a bare object array.
    data = {
        position: restore_series(array, positions, None) if array.dtype == object else array
        for position, array in enumerate(arrays)
    }
    frame = pandas.DataFrame(data, positions, copy=len(arrays) > _MAX_UNCONSOLIDATED_COLUMNS)
    frame.index, frame.columns = index, columns
    return frame


@register_reducer(
    "pandas.core.internals.managers.BlockManager", "pandas.core.internals.managers.SingleBlockManager"
)
def _reduce_manager(manager: Any, encoder: Encoder) -> Reduction:
    """A subclass such as GeoDataFrame pickles its manager, whose own pickle loses copy-on-write."""
    if manager.ndim == 1:
        values = make_call(restore_series, *_list_series_arguments(manager, None, encoder))
    else:
        values = _reduce_frame(pandas.DataFrame._from_mgr(manager, manager.axes), encoder)
    return make_call(getattr, values._replace(sharing=Sharing.IGNORED), "_mgr")


@register_reducer("pandas.core.generic.NDFrame", subclasses=True)
def _reduce_subclass(value: Any, encoder: Encoder) -> Reduction | Reference:
    """Add the attributes that the class does not list in `_metadata`."""
    _link_cached_columns(value, encoder)
    reduction = reduce_by_protocol(value)
    if isinstance(reduction, Reduction) and type(value).__getstate__ is pandas.DataFrame.__getstate__:
        return reduction._replace(state=reduction.state | dict(_get_metadata(value)[2]))
    return reduction


def _link_cached_columns(value: Any, encoder: Encoder) -> None:
    """Without copy-on-write, `frame[label]` is one series, which writes itself back to the frame.

    That is saved if the payload holds both, or if the series has attributes of its own.
    """
    for label, column in list(vars(value).get("_item_cache", {}).items()):
        if encoder.has_encoded(column) or _has_own_metadata(column, value, label):
            encoder.defer_statement((cache_column, id(column)), make_call(cache_column, value, label, column))
    label, reference = vars(value).get("_cacher") or (None, lambda: None)
    if (frame := reference()) is not None and frame._item_cache.get(label) is value:
        encoder.findings.objects[id(frame)] = frame
        if encoder.has_encoded(frame):
            encoder.defer_statement((cache_column, id(value)), make_call(cache_column, frame, label, value))


def _has_own_metadata(column: Any, frame: Any, label: object) -> bool:
    """A new column has a copy of the frame's `attrs`, whose values need not be comparable by `==`."""
    has_attributes = bool(column.attrs or frame.attrs) and repr(column.attrs) != repr(frame.attrs)
    return has_attributes or bool(_get_metadata(column)[2]) or hash(column.name) != hash(label)


def cache_column(frame: Any, label: object, column: Any) -> None:
    if "_item_cache" in vars(frame):  # A payload may be loaded with a later pandas.
        frame._item_cache[label] = column
        column._set_as_cached(label, frame)


def _get_metadata(value: Any) -> tuple[Any, ...]:
    attributes = tuple(item for item in vars(value).items() if _is_user_attribute(value, item[0]))
    return value.attrs or None, value.flags.allows_duplicate_labels, attributes


def _is_user_attribute(value: Any, name: str) -> bool:
    return name not in value._internal_names_set and name != "_attrs" and not hasattr(type(value), name)


def set_metadata(value: Any, metadata: tuple[Any, ...]) -> None:
    attrs, value.flags.allows_duplicate_labels, attributes = metadata
    vars(value).update(attributes, _attrs=attrs or {})


@register_reducer(
    "pandas.core.groupby.groupby.BaseGroupBy",
    "pandas.core.groupby.ops.BaseGrouper",
    "pandas.core.groupby.grouper.Grouping",
    "pandas.core.window.rolling.BaseWindow",
    subclasses=True,
)
def _reduce_grouping(grouping: Any, encoder: Encoder) -> Reduction:
    return reduce_with_state(
        grouping, {name: item for name, item in vars(grouping).items() if name != "_cache"}
    )
