"""Reducer for scikit-learn's neighbour trees, whose pickles count the work of earlier queries."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, Sharing, convert_reduction, register_reducer

# The positions of `n_trims`, `n_leaves`, `n_splits` and `n_calls` in a tree's state.
_COUNTERS = slice(7, 11)


@register_reducer("sklearn.neighbors._ball_tree.BallTree", "sklearn.neighbors._kd_tree.KDTree")
def _reduce_tree(tree: Any, encoder: Encoder) -> Reduction | Reference:
    function, arguments, (*state,) = tree.__reduce__()
    if state[_COUNTERS] == [*tree.get_tree_stats(), tree.get_n_calls()]:
        state[_COUNTERS] = [0] * 4
    return convert_reduction(tree, (function, arguments, tuple(state)), Sharing.ALIASED)
