"""pandas' copy-on-write references between frames that are saved apart.

A write to a frame reaches an array that was taken from it, unless another frame or series references the same
block, in which case pandas copies the block first. Derived frames are saved in separate groups, so a loaded
block has lost those references. Each block's set of references is therefore tracked like a shared index (see
shared_indexes.py), and gets a stand-in for the holders that this process has not linked to it. A
displayed result is such a holder too, because IPython's `Out` keeps it.
"""

import sys
from collections.abc import Iterable
from typing import Any

# In `CellRecord.cached_arrays`, it marks the references of a block that the cell's result has.
DISPLAYED_BLOCK = b"displayed"


def list_block_references(objects: Iterable[Any]) -> list[object]:
    """Return the set of references of each block of the pandas objects among `objects`."""
    frame_type = getattr(sys.modules.get("pandas.core.generic"), "NDFrame", ())
    frames = (item for item in objects if issubclass(type(item), frame_type))
    return [block.refs for frame in frames for block in frame._mgr.blocks]


def is_block_references(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("pandas._libs.internals"), "BlockValuesRefs", None)


def add_stand_in(references: Any) -> object:
    """Return an object that counts among `references` for as long as it lives."""
    stand_in = sys.modules["pandas"].RangeIndex(0)
    references.add_index_reference(stand_in)
    return stand_in
