"""Submits the stages of a graph as batches of ordinary tasks."""

import dataclasses
import importlib
from collections import Counter, defaultdict
from collections.abc import Container
from typing import Any

from dask.utils import key_split

from recell.client.batch import Batch
from recell.client.dask.annotations import Annotations
from recell.client.dask.futures import wait_for_failure
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.hooks.progress import report_progress
from recell.client.dask.local.fallback import report_local_fallback, withdraw_tasks
from recell.client.dask.local.process_use import SharedProcess
from recell.client.dask.local.steps import load_finished_results
from recell.client.dask.planning.affinity import assign_affinities
from recell.client.dask.planning.constants import CapturedConstant, ConstantTable
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.local_blocks import replace_cheap_blocks
from recell.client.dask.planning.program_task import ProgramTask
from recell.client.dask.planning.saved_nodes import (
    mark_always_saved,
    plan_graph,
    propagate_local_nodes,
)
from recell.client.dask.planning.separate_reads import separate_reads
from recell.client.dask.planning.stages import (
    Part,
    Source,
    Stage,
    StageBuilder,
    count_transient_uses,
    identify_functions,
)
from recell.client.dask.planning.subtrees import SubtreePlanner, UntranslatedSubtreeError
from recell.client.dask.planning.tiles import group_small_results
from recell.client.dask.planning.windows import select_window_nodes
from recell.client.dask.program import CallOptions, ProgramRunner, ResultMode
from recell.client.dask.sample_counts import sample_counts
from recell.client.dask.summaries.extension import extend_summaries
from recell.client.dask.summaries.index import retain_summaries
from recell.client.dask.summaries.reuse import SavedBlocks
from recell.client.dask.uploads import ChunkUploads
from recell.client.dask.writes import are_writes_independent, distribute_writes, list_writes
from recell.client.refs import Ref, RefList
from recell.client.samples import SampleSequence, has_run_subprocess
from recell.client.session import get_session
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.digest import Digest


class Submission:
    """Plans a graph and runs its tasks. The blocks that they save extend the summaries of `saved_blocks`.

    With `shared`, the calls behave as under Dask's threaded scheduler. `mutated_blocks` are then the
    persisted blocks that they modify in place.
    """

    _graph: Graph

    def __init__(self, source: GraphSource, saved_blocks: SavedBlocks, shared: SharedProcess | None) -> None:
        self.mutated_blocks: list[Node] = []
        self.uploads = ChunkUploads()
        self._saved_blocks = saved_blocks
        self._shared = shared
        self._may_write = source.may_write
        self._annotations = Annotations(source.annotations)
        self._constants = ConstantTable()
        self._builder = StageBuilder(self._constants.captured, forbids_mutation=shared is not None)
        self.subtrees = SubtreePlanner(source, saved_blocks, self._constants, self._builder)
        self._submitted_count = 0
        self._refs: dict[Source, Ref] = {}

    def list_batches(self) -> set[Batch]:
        return {ref.column for ref in self._refs.values() if isinstance(ref.column, Batch)}

    def submit_window(self, window: Graph) -> bool:
        """Start the tasks of the newest nodes of an unfinished graph. Return False if that could mislead."""
        self._add_saved_results(window)
        self._submit_stages()
        # An outdated summary restarts the submission, whose random calls would then draw other samples.
        allows_calls = not self._saved_blocks.layers
        nodes = select_window_nodes(window, self._builder.sources, allows_calls, self._may_write)
        if not nodes:
            return nodes is not None
        window.nodes = nodes
        if errors := self._constants.capture_graph(window):
            report_local_fallback(errors[0])
            return False
        slices = plan_graph(window)
        if any(node.task_tile for node in window.nodes):
            self._builder.add_tasks(group_saved_nodes(window, slices, set(self._builder.sources)))
        else:
            self._builder.add_tasks([[node] for node in window.nodes if node.is_saved])
        self._submit_stages()
        return True

    def _add_saved_results(self, graph: Graph) -> None:
        for node in graph.saved_results:
            if node not in self._builder.sources:
                self._builder.sources[node] = self._saved_blocks.sources[node.key]
                mark_always_saved(node, graph)

    def cancel_tasks(self) -> None:
        RefList(self._refs.values()).cancel()

    def run_tasks(self, graph: Graph, should_wait: bool) -> dict[Node, Ref]:
        """Return a Ref for each node that the client needs from a task.

        If `should_wait`, the Refs are saved, and the nodes that turned out to need this process are LOCAL.
        """
        self._graph = graph
        results = self._plan_tasks()
        if should_wait:
            report_progress([self._refs[stage] for stage in self._builder.stages])
            graph.loaded_values = load_finished_results(graph, results)
            while self._withdraw_tasks(wait_for_failure(results.values())):
                if any(root.kind is Kind.LOCAL for root in self.subtrees.roots):
                    raise UntranslatedSubtreeError
                results = self._submit_nodes(self._list_local_operands())
            RefList(results.values()).get_contents()
        self._count_samples(should_wait)
        if should_wait:
            extend_summaries(self._saved_blocks, self._builder.sources, self._refs, graph.grids)
        retain_summaries(self._saved_blocks.summaries)
        if should_wait:
            get_session().submitter.print_task_output(can_raise=True)
        return results

    @pause_cyclic_gc()
    def _plan_tasks(self) -> dict[Node, Ref]:
        graph = self._graph
        writes = list_writes(graph)
        if are_independent := are_writes_independent(graph, writes):
            distribute_writes(graph, writes)
        self.uploads.distribute_uploads(graph, writes)
        propagate_local_nodes(graph)
        if errors := self._constants.capture_graph(graph):
            report_local_fallback(errors[0])
            propagate_local_nodes(graph)
        self._add_saved_results(graph)
        if self._builder.stages:
            graph = dataclasses.replace(graph, nodes=_list_remaining_nodes(graph, self._builder.sources))
        else:
            separate_reads(graph)
        self._builder.add_tasks(group_saved_nodes(graph, plan_graph(graph), set(self._builder.sources)))
        needed = self._list_local_operands()
        if are_independent:
            needed = replace_cheap_blocks(needed, is_streamed=bool(writes))
        self._builder.add_tasks(group_small_results(graph, needed))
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
        return withdraw_tasks(
            self._graph, self._list_node_tasks(), has_failure, self._shared, self.mutated_blocks
        )

    def _count_samples(self, has_waited: bool) -> None:
        """Make later graphs draw new samples."""
        calls: defaultdict[tuple[CapturedConstant, ...], list[tuple[Digest, Ref]]] = defaultdict(list)
        for stage in self._builder.stages:
            if stage.root.kind is Kind.OPAQUE:
                ref = self._refs[stage]
                # Equal blocks have one key, so a Client that persists them shares their result in Dask too.
                is_counted = not stage.root.is_block or (has_waited and _has_run_subprocess(ref))
                calls[stage.functions].append((stage.digest if is_counted else b"", ref))
        for functions, pairs in calls.items():
            sample_counts.add_calls(identify_functions(functions), pairs)

    def _submit_stages(self) -> None:
        batches: defaultdict[tuple[Any, ...], list[Stage]] = defaultdict(list)
        new_stages, self._submitted_count = (
            self._builder.stages[self._submitted_count :],
            len(self._builder.stages),
        )
        use_counts = count_transient_uses(new_stages)
        for stage in sorted(new_stages, key=lambda stage: stage.depth):
            scheduling = self._annotations.collect_options(stage.root)
            batches[stage.depth, stage.functions, stage.packages, scheduling].append(stage)
        for (_, functions, packages, scheduling), stages in batches.items():
            runner = ProgramRunner(
                tuple(function.argument for function in functions),
                tuple(map(importlib.import_module, sorted(packages))),
            )
            name = f"dask:{key_split(stages[0].root.key)}"
            refs = ProgramTask(runner, name=name, **scheduling.get_task_options()).map_programs(
                [stage.code for stage in stages],
                [list(map(self._get_argument, stage.inputs)) for stage in stages],
                [self._collect_options(stage, use_counts) for stage in stages],
                assign_affinities(stages),
                sample_counts.get_sequence(identify_functions(functions)) if functions else SampleSequence(),
                bool(use_counts) or any(stage.transient_positions for stage in stages),
                [(stage.root.key, stage.part_count) for stage in stages],
                identify_functions(functions) if functions else b"",
            )
            for stage, ref in zip(stages, refs, strict=True):
                self._refs[stage] = ref
                if stage.mode is ResultMode.PARTS:
                    for position, part in enumerate(ref.split(stage.part_count)):
                        self._refs[Part(stage, position)] = part

    def _get_argument(self, source: Source) -> Any:
        return source.argument if isinstance(source, CapturedConstant) else self._refs[source]

    def _collect_options(self, stage: Stage, use_counts: Counter[Source]) -> CallOptions | None:
        if positions := stage.transient_positions:
            return {}, None, tuple(use_counts[Part(stage, position)] for position in positions)
        if stage.root.kind is not Kind.OPAQUE:
            return None
        recipes = {
            index: (source.code, list(map(self._get_argument, source.inputs)))
            for index, source in enumerate(stage.inputs)
            if isinstance(source, Stage) and source.mode is ResultMode.DIGEST
        }
        return recipes, tuple(self._shared) if self._shared else None, ()


def _list_remaining_nodes(graph: Graph, submitted: Container[Node]) -> list[Node]:
    """Return the nodes of `graph` without those that only `submitted` nodes use."""
    needed = set(graph.outputs)
    for node in reversed(graph.nodes):
        if node in needed and node not in submitted:
            needed.update(node.operands)
    return [node for node in graph.nodes if node in needed]


def _has_run_subprocess(ref: Ref) -> bool:
    effects = ref.column.effects.get(ref.index) if isinstance(ref.column, Batch) else None
    return effects is not None and has_run_subprocess(effects.stderr)


def _is_task_step(node: Node) -> bool:
    return Kind.LITERAL < node.kind < Kind.LOCAL
