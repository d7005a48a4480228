"""Reducers for SciPy, without the attributes that are computed on first use."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, reduce_with_state, register_reducer

_CACHED_FLAGS = ("_has_canonical_format", "_has_sorted_indices")
_CACHED_TABLES = ("_transform", "_vertex_to_simplex", "_vertex_neighbor_vertices")


@register_reducer("scipy.sparse._compressed._cs_matrix", subclasses=True)
def _reduce_compressed_matrix(matrix: Any, encoder: Encoder) -> Reduction:
    state = {name: value for name, value in sorted(vars(matrix).items()) if name not in _CACHED_FLAGS}
    return reduce_with_state(matrix, state)


@register_reducer("scipy.spatial._qhull.Delaunay")
def _reduce_triangulation(triangulation: Any, encoder: Encoder) -> Reduction:
    return reduce_with_state(triangulation, vars(triangulation) | dict.fromkeys(_CACHED_TABLES))
