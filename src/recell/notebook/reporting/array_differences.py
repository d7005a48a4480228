"""How far the arrays, tables and datasets of two checkpoints differ."""

import sys
from collections.abc import Mapping
from typing import Any

import msgspec

from recell.formats.errors import RecellError

ARRAY_TYPE_NAMES = frozenset({"ndarray", "MaskedArray", "Series", "DataFrame", "DataArray", "Dataset"})


class ArrayDifference(msgspec.Struct, omit_defaults=True):
    """`different_count` of `size` elements differ. Two missing values are equal.

    `max_difference` and `mean_difference` are absolute, over the differing elements that are both finite.
    If there is a `remark` and no `size`, it says why the elements were not compared.
    """

    remark: str = ""
    size: int | None = None
    different_count: int | None = None
    max_difference: float | None = None
    mean_difference: float | None = None

    def describe(self) -> str:
        parts = [self.remark] if self.remark else []
        if self.size is not None:
            parts.insert(0, f"{self.different_count:,} of {self.size:,} values differ")
        if self.max_difference is not None:
            parts[0] += f", by at most {self.max_difference:.3g} and {self.mean_difference:.3g} on average"
        return "; ".join(parts)


def is_array_type(type_name: str) -> bool:
    return type_name.rpartition(".")[2] in ARRAY_TYPE_NAMES


def compare_variable(name: str, old: Mapping[str, Any], new: Mapping[str, Any]) -> dict[str, ArrayDifference]:
    """Load `name` from both checkpoints. A table or dataset has an item for each column that differs."""
    try:
        old_columns, new_columns = _list_columns(name, old[name]), _list_columns(name, new[name])
        differences = {}
        for label in dict.fromkeys([*old_columns, *new_columns]):
            if label in old_columns and label in new_columns:
                differences[label] = _compare_arrays(old_columns[label], new_columns[label])
            else:
                differences[label] = ArrayDifference("added" if label in new_columns else "removed")
    except (RecellError, OSError, TypeError, ValueError) as error:
        return {name: ArrayDifference(f"not compared: {error}")}
    selected = {label: item for label, item in differences.items() if item.remark or item.different_count}
    return selected or {name: ArrayDifference("equal values; only metadata differs")}


def _list_columns(name: str, value: Any) -> dict[str, Any]:
    if hasattr(value, "data_vars") or hasattr(value, "columns"):
        return {f"{name}[{key!r}]": column for key, column in value.items()}
    return {name: value}


def _compare_arrays(old: Any, new: Any) -> ArrayDifference:
    import numpy as np

    if "dask" in sys.modules and any(map(sys.modules["dask"].is_dask_collection, (old, new))):
        return ArrayDifference("not compared: it is lazy")
    if getattr(old, "dims", ()) != getattr(new, "dims", ()):
        return ArrayDifference(f"dimensions {getattr(old, 'dims', ())} -> {getattr(new, 'dims', ())}")
    if np.shape(old) != np.shape(new):
        return ArrayDifference(f"shape {np.shape(old)} -> {np.shape(new)}")
    remarks = [f"dtype {old.dtype} -> {new.dtype}"] if old.dtype != new.dtype else []
    old_indexes, new_indexes = _get_indexes(old), _get_indexes(new)
    if old_indexes.keys() != new_indexes.keys() or not all(
        index.equals(new_indexes[key]) for key, index in old_indexes.items()
    ):
        remarks.append("the labels differ, and values were compared by position")
    (old, old_missing), (new, new_missing) = _flatten_array(old), _flatten_array(new)
    are_present = ~(old_missing | new_missing)
    old, new = old[are_present], new[are_present]
    are_different = np.asarray(old != new, bool)
    missing_count = int((old_missing != new_missing).sum())
    remarks += [f"{missing_count:,} are missing on one side"] * bool(missing_count)
    difference = ArrayDifference(
        "; ".join(remarks), are_present.size, int(are_different.sum()) + missing_count
    )
    if old.dtype.kind in "iufc" and new.dtype.kind in "iufc":
        dtype = np.result_type(old, new, np.longdouble)  # It holds every 64-bit integer on x86-64.
        distances = np.abs(old[are_different].astype(dtype) - new[are_different].astype(dtype))
        if (distances := distances[np.isfinite(distances)]).size:
            difference.max_difference, difference.mean_difference = (
                float(distances.max()),
                float(distances.mean()),
            )
    return difference


def _get_indexes(value: Any) -> dict[object, Any]:
    return (
        {"": value.index}
        if hasattr(value, "index") and not hasattr(value, "dims")
        else dict(getattr(value, "indexes", {}))
    )


def _flatten_array(value: Any) -> tuple[Any, Any]:
    """Return the elements of `value`, and whether each is missing."""
    import numpy as np

    elements = np.asarray(value).ravel()
    if hasattr(value, "isnull"):
        return elements, np.asarray(value.isnull()).ravel()
    are_masked = np.ma.getmaskarray(value).ravel() if np.ma.isMaskedArray(value) else False
    return elements, np.asarray(elements != elements, bool) | are_masked
