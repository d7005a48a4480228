"""Serializes Dask's graph objects without their caches, so that computing a collection does not change it."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Sharing, reduce_with_state, register_reducer


def register_dask_reducers() -> None:
    register_reducer("dask.highlevelgraph.HighLevelGraph")(_reduce_graph)
    register_reducer("dask.highlevelgraph.Layer", subclasses=True)(_reduce_layer)
    register_reducer("dask.utils.SerializableLock")(_reduce_lock)


def _reduce_graph(graph: Any, encoder: Encoder) -> Reduction:
    return Reduction(type(graph), (graph.layers, graph.dependencies), sharing=Sharing.PRESERVED)


def _reduce_layer(layer: Any, encoder: Encoder) -> Reduction:
    from recell.client.dask.internals import get_layer_state

    return reduce_with_state(layer, get_layer_state(layer), Sharing.PRESERVED)


def _reduce_lock(lock: Any, encoder: Encoder) -> Reduction:
    """Leave out the lock's random token."""
    return Reduction(type(lock), (), sharing=Sharing.PRESERVED)
