"""Reducers for pandas, by logical content: block layout, caches and copy-on-write sharing are left out."""

from typing import Any

import numpy
import pandas

from recell.fingerprint.adapters.array_memory import ArrayUse
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    find_reducer,
    make_call,
    reduce_by_protocol,
    reduce_immutable,
    reduce_with_state,
    register_reducer,
)

_HAS_COPY_ON_WRITE = int(pandas.__version__.partition(".")[0]) >= 3
# pandas warns about fragmentation above 100 blocks, so wider frames are consolidated by a copy.
_MAX_UNCONSOLIDATED_COLUMNS = 32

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


def _borrow_values(values: Any) -> Any:
    """Return a stand-in for the arrays in `values`, which a pandas object holds."""
    if type(values) is numpy.ndarray:
        return ArrayUse(values, _HAS_COPY_ON_WRITE)
    if isinstance(values, pandas.api.extensions.ExtensionArray):
        return _reduce_parts(values, _borrow_values, Sharing.IGNORED)
    return values


def _reduce_parts(value: Any, convert: Any, sharing: Sharing) -> Reduction | Reference:
    """Reduce `value` as pickle would, without caches and with `convert` applied to each part."""

    def visit(part: Any) -> Any:
        if type(part) is dict:
            return {key: visit(item) for key, item in part.items() if key not in ("_cache", "_readonly")}
        return type(part)(map(visit, part)) if type(part) in (tuple, list) else convert(part)

    reduction = reduce_by_protocol(value, sharing)
    if isinstance(reduction, Reference):
        return reduction
    state = visit(reduction.state)
    if isinstance(value, pandas._libs.arrays.NDArrayBacked) and type(state) is tuple and state[2:] == ({},):
        # The instance dict is in the state only once something has created it.
        state = state[:2]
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
    reduction = _reduce_parts(index, lambda part: Unaliased(_borrow_values(part)), Sharing.IGNORED)
    if isinstance(reduction, Reduction) and type(index) is pandas.MultiIndex and index.name is not None:
        return reduction._replace(state={"_name": index.name})  # xarray sets it, and pandas drops it.
    return reduction


@register_reducer(pandas.Series)
def _reduce_series(series: Any, encoder: Encoder) -> Reduction:
    arguments = (_borrow_values(series._values), series.index, series.name)
    return Reduction(restore_series, arguments, _get_metadata(series), state_setter=set_metadata)


def restore_series(values: Any, index: Any, name: Any) -> Any:
    return pandas.Series(values, index, values.dtype, name, copy=False)


@register_reducer(pandas.DataFrame)
def _reduce_frame(frame: Any, encoder: Encoder) -> Reduction:
    arguments = (tuple(map(_borrow_values, frame._iter_column_arrays())), frame.index, frame.columns)
    return Reduction(restore_frame, arguments, _get_metadata(frame), state_setter=set_metadata)


def restore_frame(arrays: tuple[Any, ...], index: Any, columns: Any) -> Any:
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
        values = make_call(restore_series, _borrow_values(manager.internal_values()), manager.index, None)
    else:
        values = _reduce_frame(pandas.DataFrame._from_mgr(manager, manager.axes), encoder)
    return make_call(getattr, values._replace(sharing=Sharing.IGNORED), "_mgr")


@register_reducer("pandas.core.generic.NDFrame", subclasses=True)
def _reduce_subclass(value: Any, encoder: Encoder) -> Reduction | Reference:
    """Add the attributes that the class does not list in `_metadata`."""
    reduction = reduce_by_protocol(value)
    if isinstance(reduction, Reduction) and type(value).__getstate__ is pandas.DataFrame.__getstate__:
        return reduction._replace(state=reduction.state | dict(_get_metadata(value)[2]))
    return reduction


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
