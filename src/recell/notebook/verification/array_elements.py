"""Finds the stale elements of an array whose other elements vary between executions."""

from collections.abc import Mapping
from typing import Any

from recell.formats.content import ContentStore, get_size
from recell.formats.errors import ContentMissingError, SerializationError
from recell.notebook.records import Group
from recell.notebook.variables.group_values import deserialize_group
from recell.notebook.verification.report import ArrayElements

# In bytes. The verifier keeps the elements of every differing array in memory.
MAX_GROUP_SIZE = 2**20

_ARRAY_TYPE_NAMES = ("numpy.ndarray", "pandas.DataFrame", "pandas.Series", "xarray.DataArray")


def compare_elements(
    name: str, saved_group: Group, fresh_values: Mapping[str, Any], store: ContentStore
) -> ArrayElements | None:
    """Return None unless both values of the variable `name` are small numeric arrays of one shape."""
    if get_size(saved_group.content) > MAX_GROUP_SIZE or any(
        item.error or item.has_notebook_code or item.type_name not in _ARRAY_TYPE_NAMES
        for item in saved_group.variables.values()
    ):
        return None
    try:
        saved_value = deserialize_group(saved_group, store.get([saved_group.content])[0], {})[name]
    except (ContentMissingError, SerializationError):
        return None
    if type(saved_value) is not type(fresh_values.get(name)):
        return None
    saved, fresh = _extract_numbers(saved_value), _extract_numbers(fresh_values[name])
    if saved is None or fresh is None or saved.shape != fresh.shape:
        return None
    mask = ((saved != fresh) & ((saved == saved) | (fresh == fresh))).tobytes()  # NaN differs from itself.
    return ArrayElements(fresh.tobytes(), mask, mask)


def _extract_numbers(value: Any) -> Any:
    import numpy

    if type(value).__name__ == "DataArray":
        value = value.variable._data  # `values` would compute a lazy array.
    elif type(value).__name__ == "DataFrame":
        value = value.select_dtypes("number", exclude="timedelta").to_numpy()
    elif type(value).__name__ == "Series":
        value = value.to_numpy()
    return value.astype("float64") if type(value) is numpy.ndarray and value.dtype.kind in "iuf" else None


def update_stale_mask(first: ArrayElements, repeated: ArrayElements) -> bool:
    """Keep in `first.stale_mask` the elements that `repeated` repeats, and return whether any remain.

    In a large array of discrete draws, some elements repeat by chance. Others then equal their saved values
    in only one of two executions, which excuses the whole array.
    """
    import numpy

    if first.difference_mask != repeated.difference_mask:
        return False
    is_repeated = numpy.frombuffer(first.values, "uint64") == numpy.frombuffer(repeated.values, "uint64")
    first.stale_mask = (numpy.frombuffer(first.stale_mask, bool) & is_repeated).tobytes()
    return any(first.stale_mask)
