"""Checks what the tasks of one computation read, if part of its graph is from `load_checkpoint`.

Tasks fuse the loaded steps with those that the caller added, which may read newer files. So if a task read an
input that has changed, the loaded part is computed by itself, to observe whether it reads that input too.
"""

from collections.abc import Callable, Collection, Iterable
from typing import Any

from dask._task_spec import Task, TaskRef
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

from recell.client.dask.evaluation import compute_keys
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Node
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.graph_data import inspect_objects
from recell.client.dask.internals import is_finalize_key
from recell.client.dask.layers.segments import InnerLayers
from recell.client.dask.layers.writer import get_key_name
from recell.client.dask.local.steps import local_step_listener
from recell.client.dask.recorded_calls import create_result_error, find_changed_results
from recell.client.observed_reads import TaskReads, create_unchecked_error
from recell.client.recorded_files import RecordedFiles
from recell.client.recorded_inputs import LoadedInputs
from recell.formats.context_variables import use_value
from recell.formats.errors import InputChangedError

# Returns a graph, and the keys of its loaded part that the computation needs.
GraphBuilder = Callable[[], tuple[Any, list[Any]]]
_SINK_NAME = "recell-observed-block"


class GraphObserver(TaskReads):
    """Also notices the steps that may open a file and that run in this process, which has no tracer."""

    has_local_step = False

    def add_local_steps(self, steps: Iterable[Node]) -> None:
        self.has_local_step |= bool(_find_untraced_step(steps))

    def check_part(
        self, files: RecordedFiles, checkpoint: LoadedInputs | None, build_graph: GraphBuilder
    ) -> None:
        """Raise an error if the loaded part from `build_graph` read an input that differs in `files`."""
        changed = self.list_changed_inputs(files)
        names = find_changed_results(self.all_batches, checkpoint) if checkpoint else set()
        if not (changed or names or self.has_local_step or self.find_unobserved_read()):
            return
        own_reads = TaskReads()
        with use_value(local_step_listener, _refuse_untraced_step):
            compute_keys(*_discard_outputs(*build_graph()))
        own_inputs = {item for item, _ in own_reads.list_inputs()}
        if shared := next(filter(own_inputs.__contains__, changed), None):
            raise InputChangedError(shared.name)
        own_reads.check_inputs(files)
        if checkpoint and (names := find_changed_results(own_reads.all_batches, checkpoint)):
            raise create_result_error(min(names))


def select_used_keys(graph: HighLevelGraph, names: Collection[str]) -> tuple[Any, list[Any]]:
    """Return `graph`, and the keys of its layers `names` that its outputs are or use."""
    source, used_keys = GraphSource(graph), []
    layers = (graph.layers[name] for name, dependents in graph.dependents.items() if not dependents)
    pending = [key for layer in layers if type(layer) is not InnerLayers for key in layer.get_output_keys()]
    visited = set(pending)
    while pending:
        if get_key_name(key := pending.pop()) in names:
            used_keys.append(key)
        else:
            operands = set(source.define_key(key)[1]) - visited
            visited |= operands
            pending += operands
    return graph, used_keys or [key for name in names for key in graph.layers[name].get_output_keys()]


def discard_block(block: object) -> None:
    """Keeps `block` from being saved or fetched."""


def _discard_outputs(graph: Any, keys: list[Any]) -> tuple[Any, list[Any]]:
    sinks = {
        (_SINK_NAME, index): Task((_SINK_NAME, index), discard_block, TaskRef(key))
        for index, key in enumerate(keys)
    }
    if not isinstance(graph, HighLevelGraph):
        return {**graph.__dask_graph__(), **sinks}, list(sinks)
    layers = {**graph.layers, _SINK_NAME: MaterializedLayer(sinks)}
    names = graph.layers.keys() & set(map(get_key_name, keys))
    return HighLevelGraph(layers, {**graph.dependencies, _SINK_NAME: names}), list(sinks)


def _find_untraced_step(steps: Iterable[Node]) -> str:
    """Return the name of one of `steps` that may open any file, or "". Dask's writers open only targets."""
    constants = [
        constant.value
        for step in steps
        if not (
            step.operation.is_data or step.operation.profile.kind is Kind.LOCAL or is_finalize_key(step.key)
        )
        for node in (step, *(item for item in step.operands if item.operation.is_data))
        for constant in node.operation.constants
    ]
    return inspect_objects(item for item in constants if item is not discard_block).traced_name


def _refuse_untraced_step(steps: Iterable[Node]) -> None:
    if name := _find_untraced_step(steps):
        raise create_unchecked_error(f"({name}) must run in this process, where recell does not trace it")
