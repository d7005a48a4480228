"""Submits the stages of a graph as batches of ordinary tasks."""

import importlib
from collections import defaultdict
from typing import Any

from dask.utils import key_split

from recell.client.batch import Batch
from recell.client.capture import Unhashed
from recell.client.dask.constants import CapturedConstant, ConstantTable
from recell.client.dask.costs import Kind
from recell.client.dask.futures import Future
from recell.client.dask.graph import Graph, Node
from recell.client.dask.local_blocks import replace_cheap_blocks
from recell.client.dask.planning import plan_graph, propagate_local_nodes
from recell.client.dask.program import ProgramRunner, Recipe, ResultMode
from recell.client.dask.stages import Part, Source, Stage, StageBuilder, identify_functions
from recell.client.dask.writes import distribute_writes, find_independent_writes
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.client.task import Task
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.errors import SerializationError


def report_local_fallback(reason: object) -> None:
    get_session().notify(f"part of a Dask graph runs in this process, without task reuse: {reason}")


def _is_task_step(node: Node) -> bool:
    return Kind.LITERAL < node.kind < Kind.LOCAL


class Submission:
    """The running tasks of `graph`. `results` has a Ref for each node that the client needs from a task."""

    @pause_cyclic_gc()
    def __init__(self, graph: Graph) -> None:
        writes = find_independent_writes(graph)
        distribute_writes(graph, writes or [])
        propagate_local_nodes(graph)
        constants = ConstantTable()
        if errors := constants.capture_graph(graph):
            report_local_fallback(errors[0])
            propagate_local_nodes(graph)
        builder = StageBuilder(constants.captured, get_session().random_graph_counts)
        builder.add_saved_nodes(graph, plan_graph(graph))
        operands = [operand for node in graph.nodes if node.kind is Kind.LOCAL for operand in node.operands]
        needed = list(filter(_is_task_step, operands))
        if writes is not None:
            needed = replace_cheap_blocks(needed, is_streamed=bool(writes))
        sources = {
            node: builder.get_source(node) for node in (*needed, *filter(_is_task_step, graph.outputs))
        }
        self._stages = builder.stages
        self._refs: dict[Source, Ref] = {}
        try:
            self._submit_stages()
        except BaseException:
            self.cancel_tasks()
            raise
        self.results: dict[Node, Ref] = {node: self._get_argument(source) for node, source in sources.items()}

    def cancel_tasks(self) -> None:
        RefList(self._refs.values()).cancel()

    def record_random_functions(self, has_finished: bool) -> None:
        """Make this cell's later graphs draw new samples. Unfinished tasks are judged by their code."""
        session = get_session()

        def is_random(stage: Stage) -> bool:
            if not has_finished:
                return any(function.may_be_random for function in stage.functions)
            ref = self._refs[stage]
            return isinstance(ref.column, Batch) and session.is_random_task(
                ref.column.fingerprints[ref.index]
            )

        stages = [stage for stage in self._stages if stage.root.kind is Kind.OPAQUE and is_random(stage)]
        session.random_graph_counts.update({identify_functions(stage.functions) for stage in stages})

    def list_opaque_calls(self) -> dict[Node, Ref]:
        return {stage.root: self._refs[stage] for stage in self._stages if stage.root.kind is Kind.OPAQUE}

    def find_unserializable_nodes(self) -> list[Node]:
        """Wait for every task. Return the nodes with a result or an input that cannot be transferred."""
        errors = {stage.root: Future(self._refs[stage]).exception() for stage in self._stages}
        return [node for node, error in errors.items() if isinstance(error, SerializationError)]

    def _submit_stages(self) -> None:
        batches: defaultdict[tuple[Any, ...], list[Stage]] = defaultdict(list)
        for stage in sorted(self._stages, key=lambda stage: stage.depth):
            batches[stage.depth, stage.functions, stage.packages].append(stage)
        for (_, functions, packages), stages in batches.items():
            runner = ProgramRunner(
                tuple(function.argument for function in functions),
                tuple(map(importlib.import_module, sorted(packages))),
            )
            refs = Task(runner, name=f"dask:{key_split(stages[0].root.key)}").map(
                [stage.code for stage in stages],
                [self._collect_inputs(stage) for stage in stages],
                [Unhashed(self._collect_recipes(stage)) for stage in stages],
            )
            for stage, ref in zip(stages, refs, strict=True):
                self._refs[stage] = ref
                if stage.mode is ResultMode.PARTS:
                    for position, part in enumerate(ref.split(stage.part_count)):
                        self._refs[Part(stage, position)] = part

    def _get_argument(self, source: Source) -> Any:
        return source.argument if isinstance(source, CapturedConstant) else self._refs[source]

    def _collect_inputs(self, stage: Stage) -> RefList | list[Any]:
        arguments = list(map(self._get_argument, stage.inputs))
        return RefList(arguments) if set(map(type, arguments)) == {Ref} else arguments

    def _collect_recipes(self, stage: Stage) -> dict[int, Recipe] | None:
        recipes = {
            index: (source.code, list(map(self._get_argument, source.inputs)))
            for index, source in enumerate(stage.inputs)
            if isinstance(source, Stage) and source.mode is ResultMode.DIGEST
        }
        return recipes or None
