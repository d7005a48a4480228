"""Submits the stages of a graph as batches of ordinary tasks."""

import importlib
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from dask.utils import key_split

from recell.client.batch import Batch
from recell.client.capture import Unhashed
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.hooks.progress import report_progress
from recell.client.dask.local.fallback import report_local_fallback, wait_for_failure, withdraw_tasks
from recell.client.dask.local.process_use import SharedProcess
from recell.client.dask.planning.constants import CapturedConstant, ConstantTable
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.local_blocks import replace_cheap_blocks
from recell.client.dask.planning.saved_nodes import plan_graph, propagate_local_nodes
from recell.client.dask.planning.stages import Part, Source, Stage, StageBuilder, identify_functions
from recell.client.dask.program import CallOptions, ProgramRunner, ResultMode
from recell.client.dask.sample_counts import sample_counts
from recell.client.dask.summaries.extension import extend_summaries
from recell.client.dask.summaries.index import Summary, retain_summaries
from recell.client.dask.writes import distribute_writes, find_independent_writes
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.client.task import Task
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.digest import Digest


class _GraphTask(Task[..., Any]):
    separates_samples = True


class Submission:
    """Plans `graph` and runs its tasks. The blocks that they save are added to `summaries`.

    With `shared`, the calls behave as under Dask's threaded scheduler.
    """

    def __init__(self, graph: Graph, summaries: Sequence[Summary], shared: SharedProcess | None) -> None:
        self._graph, self._summaries = graph, summaries
        self._shared = shared
        self._constants = ConstantTable()
        self._builder = StageBuilder(self._constants.captured, forbids_mutation=shared is not None)
        self._builder.sources.update(
            (node, CapturedConstant(ref)) for node, ref in graph.saved_results.items()
        )
        self._refs: dict[Source, Ref] = {}

    def list_batches(self) -> set[Batch]:
        return {ref.column for ref in self._refs.values() if isinstance(ref.column, Batch)}

    def run_tasks(self, should_wait: bool) -> dict[Node, Ref]:
        """Return a Ref for each node that the client needs from a task.

        If `should_wait`, the Refs are saved, and the nodes that turned out to need this process are LOCAL.
        """
        try:
            results = self._plan_tasks()
            if should_wait:
                report_progress([self._refs[stage] for stage in self._builder.stages])
                while self._withdraw_tasks(wait_for_failure(results.values())):
                    results = self._submit_nodes(self._list_local_operands())
                RefList(results.values()).get_contents()
        except BaseException:
            RefList(self._refs.values()).cancel()
            raise
        self._count_samples()
        if should_wait:
            extend_summaries(self._summaries, self._builder.sources, self._refs)
        retain_summaries(self._summaries)
        if should_wait:
            get_session().print_task_output(can_raise=True)
        return results

    @pause_cyclic_gc()
    def _plan_tasks(self) -> dict[Node, Ref]:
        graph = self._graph
        writes = find_independent_writes(graph)
        distribute_writes(graph, writes or [])
        propagate_local_nodes(graph)
        if errors := self._constants.capture_graph(graph):
            report_local_fallback(errors[0])
            propagate_local_nodes(graph)
        self._builder.add_tasks(group_saved_nodes(graph, plan_graph(graph)))
        needed = self._list_local_operands()
        if writes is not None:
            needed = replace_cheap_blocks(needed, is_streamed=bool(writes))
        return self._submit_nodes(needed)

    def _list_local_operands(self) -> list[Node]:
        local_nodes = (node for node in self._graph.nodes if node.kind is Kind.LOCAL)
        return [operand for node in local_nodes for operand in node.operands if _is_task_step(operand)]

    def _submit_nodes(self, needed: list[Node]) -> dict[Node, Ref]:
        """Return the Refs of the `needed` nodes and of the outputs that tasks compute."""
        nodes = (*needed, *filter(_is_task_step, self._graph.outputs))
        sources = {node: self._builder.get_source(node) for node in nodes}
        self._submit_stages()
        return {node: self._get_argument(source) for node, source in sources.items()}

    def _list_node_tasks(self) -> dict[Node, Ref]:
        sources = self._builder.sources.items()
        return {
            node: self._refs[item] for node, item in sources if item in self._refs and _is_task_step(node)
        }

    def _withdraw_tasks(self, has_failure: bool) -> bool:
        if not (has_failure or self._shared):
            return False
        return withdraw_tasks(self._graph, self._list_node_tasks(), has_failure, self._shared)

    def _count_samples(self) -> None:
        """Make later graphs draw new samples."""
        calls: defaultdict[tuple[CapturedConstant, ...], list[tuple[Digest, Ref]]] = defaultdict(list)
        for stage in self._builder.stages:
            if stage.root.kind is Kind.OPAQUE:
                calls[stage.functions].append((stage.call_digest, self._refs[stage]))
        for functions, pairs in calls.items():
            sample_counts.add_calls(identify_functions(functions), pairs)

    def _submit_stages(self) -> None:
        batches: defaultdict[tuple[Any, ...], list[Stage]] = defaultdict(list)
        for stage in sorted(self._builder.stages, key=lambda stage: stage.depth):
            if stage not in self._refs:
                batches[stage.depth, stage.functions, stage.packages].append(stage)
        for (_, functions, packages), stages in batches.items():
            runner = ProgramRunner(
                tuple(function.argument for function in functions),
                tuple(map(importlib.import_module, sorted(packages))),
            )
            refs = _GraphTask(runner, name=f"dask:{key_split(stages[0].root.key)}").map(
                [stage.code for stage in stages],
                [self._collect_inputs(stage) for stage in stages],
                [Unhashed(self._collect_options(stage)) for stage in stages],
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

    def _collect_options(self, stage: Stage) -> CallOptions | None:
        if stage.root.kind is not Kind.OPAQUE:
            return None
        recipes = {
            index: (source.code, list(map(self._get_argument, source.inputs)))
            for index, source in enumerate(stage.inputs)
            if isinstance(source, Stage) and source.mode is ResultMode.DIGEST
        }
        return recipes, tuple(self._shared) if self._shared else None


def _is_task_step(node: Node) -> bool:
    return Kind.LITERAL < node.kind < Kind.LOCAL
