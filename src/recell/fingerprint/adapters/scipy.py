"""Reducer for scipy.sparse, without the format flags that are computed on first use."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, reduce_with_state, register_reducer

_CACHED_FLAGS = ("_has_canonical_format", "_has_sorted_indices")


@register_reducer("scipy.sparse._compressed._cs_matrix", subclasses=True)
def _reduce_compressed_matrix(matrix: Any, encoder: Encoder) -> Reduction:
    state = {name: value for name, value in sorted(vars(matrix).items()) if name not in _CACHED_FLAGS}
    return reduce_with_state(matrix, state)
