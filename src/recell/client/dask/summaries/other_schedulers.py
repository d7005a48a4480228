"""Gives Dask's own schedulers the saved blocks of a checkpoint's variable, whose inputs may be absent."""

from typing import Any

from dask.highlevelgraph import MaterializedLayer

from recell.client.dask.futures import Future, load_persisted_block
from recell.client.dask.graph_data import inspect_segment, mark_layer
from recell.client.dask.internals import PersistedTask
from recell.client.dask.layers.segments import SavedLayer, Segment, list_closure
from recell.client.dask.summaries.index import load_summaries
from recell.client.dask.summaries.reuse import SavedBlocks


def substitute_saved_blocks(segment: Segment) -> None:
    """Make the layers of `segment` load each saved block instead of computing it."""
    providers: list[SavedBlocks] = []

    def substitute_tasks(saved_layer: SavedLayer, layer: Any) -> Any:
        if saved_layer.record.name in inspect_segment(segment):
            layer = mark_layer(layer)
        if not providers:
            summaries = load_summaries(list_closure([segment]), emulates_threads=False)
            providers.append(SavedBlocks([item for item in summaries if item.segment is segment], None))
        if saved_layer.record.name not in providers[0].layers:
            return layer
        tasks = {
            key: PersistedTask(key, load_persisted_block, Future(ref, key))
            for key, ref in providers[0].find_results(layer).items()
        }
        return MaterializedLayer({**layer, **tasks}, collection_annotations=layer.collection_annotations)

    segment.substitute_tasks = substitute_tasks
