"""The arrays of labels that several pandas indexes share, as the views of one index do.

In pandas 2 such an array has the frequency of a time index, and is writable. It is tracked like a
shared index (see shared_indexes.py).
"""

import sys
from collections.abc import Iterable
from typing import Any

from recell.formats.digest import hash_parts


def list_labels(indexes: Iterable[object]) -> list[Any]:
    """Return the array of each pandas index among `indexes` that has one."""
    index_type = getattr(sys.modules.get("pandas"), "Index", ())
    attributes = (vars(index) for index in indexes if issubclass(type(index), index_type))
    return [item["_data"] for item in attributes if "_data" in item]


def list_label_state(labels: Any) -> list[Any]:
    """Return objects and digests of which one is replaced by any change to `labels`."""
    array = _find_numpy_array(labels)
    digest = None if array is None else hash_parts(array.tobytes())
    return [digest, getattr(labels, "_freq", None), getattr(labels, "_pa_array", None)]


def find_exposed_labels(labels: list[Any], array_uses: list[Any]) -> set[int]:
    """Return the ids of those of `labels` to which code can write through one of `array_uses`."""
    if not (labels and array_uses):
        return set()
    from recell.fingerprint.adapters.array_memory import find_source_arrays, get_bounds, list_writable_arrays

    arrays = {id(item): _find_numpy_array(item) for item in labels}
    bounds = {key: get_bounds(array) for key, array in arrays.items() if array is not None and array.size}
    sources = dict(find_source_arrays(bounds.values(), list_writable_arrays(array_uses)))
    return {key for key in bounds if bounds[key] in sources}


def _find_numpy_array(labels: Any) -> Any:
    candidates = (labels, getattr(labels, "_ndarray", None), getattr(labels, "__dict__", {}).get("_data"))
    return next((item for item in candidates if type(item) is sys.modules["numpy"].ndarray), None)
