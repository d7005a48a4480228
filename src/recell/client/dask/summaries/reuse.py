"""Replaces the saved blocks of a graph by the results that summaries name, once those are confirmed."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

from recell.client.batch import Batch, TaskDefinition
from recell.client.dask.graph.costs import Kind, Profile
from recell.client.dask.graph.nodes import Graph, Grid, Node, Operation
from recell.client.dask.local.fallback import explain_process_use
from recell.client.dask.local.mutation import OperandReport, read_report
from recell.client.dask.local.process_use import SharedProcess
from recell.client.dask.planning.constants import CapturedConstant
from recell.client.dask.summaries.index import Summary
from recell.client.dask.summaries.records import Block, RowGroup
from recell.client.dask.summaries.tables import (
    RowSet,
    SavedTask,
    TableReader,
    add_dependent_tasks,
    find_invalid_tasks,
    list_column,
)
from recell.client.recorded_inputs import LoadedInputs
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.execution.messages import TaskGroup
from recell.formats.content import NO_CONTENT, Content
from recell.formats.digest import Digest
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_records
from recell.formats.trace import Effects, Observation

_LOAD_RESULT = Operation(b"", (), Profile(Kind.PERSISTED), is_data=False)


class SavedBlocks:
    """The blocks of `summaries`. Translation asks for their nodes, and `confirm_nodes` then checks those.

    `layers` has the tables of each layer by name, newest first. `batches` stand for the confirmed tasks,
    and `sources` for the blocks, by key. The argument of each is its Ref, once it is confirmed.
    """

    def __init__(self, summaries: Sequence[Summary], shared: SharedProcess | None) -> None:
        self.summaries = summaries
        self.layers: dict[str, list[tuple[TableReader, dict[tuple[int, ...], Block]]]] = {}
        self.grids: dict[str, Grid] = {}
        self.batches: list[Batch] = []
        self.sources: defaultdict[Any, CapturedConstant] = defaultdict(CapturedConstant)
        self._shared = shared
        # The block of each key that awaits confirmation, and the result of each confirmed row.
        self._used_rows: defaultdict[TableReader, dict[Any, Block]] = defaultdict(dict)
        self._row_results: defaultdict[TableReader, dict[int, Content]] = defaultdict(dict)
        self._recorded_fingerprints: set[Digest] = set()
        self._unchanged: set[Observation] = set()
        self._rejected_keys: set[Any] = set()
        self._is_outdated = False
        for summary in summaries:
            self._add_summary(summary)

    def _add_summary(self, summary: Summary) -> None:
        index, checkpoint = summary.segment.index, summary.checkpoint
        digests = {digest for table in summary.tables.values() for digest in table.blocks}
        is_listed = digests <= {record.digest for record in index.records}
        names = defaultdict(list)
        for record in index.records if is_listed else index.all_records.values():
            names[record.digest].append(record.name)
        is_bound = checkpoint is not None and summary.segment.binding is checkpoint
        for table in reversed(summary.tables.values()):
            if table.is_sampled and not (is_bound and isinstance(checkpoint, LoadedInputs)):
                continue
            reader = TableReader(table, checkpoint, is_bound)
            for digest, blocks in table.blocks.items():
                for name in names[digest]:
                    self.layers.setdefault(name, []).append((reader, blocks))
            self.grids |= {name: grid for digest, grid in table.grids.items() for name in names[digest]}

    def __contains__(self, key: Any) -> bool:
        return self._find_block(key) is not None

    def _find_block(self, key: Any) -> tuple[TableReader, Block] | None:
        name, indices = split_key(key)
        for reader, blocks in self.layers.get(name, ()):
            if block := blocks.get(indices):
                return reader, block
        return None

    def create_node(self, key: Any) -> Node | None:
        """Return a node without operands for `key`, if a summary has that block."""
        if type(key) is tuple and key and key[0] not in self.layers:  # True of most keys of a graph.
            return None
        if (block := self.use_block(key)) is None:
            return None
        node = Node(key, _LOAD_RESULT, (), Kind.PERSISTED, block.size, block.is_block, level=block.level)
        node.is_library_step = block.is_library_step
        return node

    def use_block(self, key: Any) -> Block | None:
        """Return the block for `key`, if a summary has it, and include it in the next confirmation."""
        if (found := self._find_block(key)) is None or (self._rejected_keys and key in self._rejected_keys):
            return None
        reader, block = found
        self._used_rows[reader][key] = block
        return block

    def list_tasks(self) -> dict[CapturedConstant, SavedTask]:
        """Return the task of each of `sources`."""
        blocks = {source: self._find_block(key) for key, source in self.sources.items()}
        return {source: SavedTask(found[0], found[1].row) for source, found in blocks.items() if found}

    def find_results(self, keys: Iterable[Any]) -> dict[Any, Ref]:
        """Return the confirmed results among `keys`, without replaying the effects of their tasks."""
        for key in keys:
            self.use_block(key)
        results: dict[Any, Ref] = {}
        while self._used_rows:
            reader, rows = self._used_rows.popitem()
            row_sets = list(reader.load_rows(list_column(rows.values(), "row"), self._row_results[reader]))
            if not find_invalid_tasks(row_sets, self._unchanged):
                results.update(self._collect_results({reader: rows}, row_sets))
        return results

    def confirm_nodes(self, graph: Graph) -> bool:
        """Fill in `graph.saved_results`. Return False if the graph must be translated again instead."""
        used_rows, self._used_rows = self._used_rows, defaultdict(dict)
        try:
            rejected = self._confirm_tasks(graph, used_rows) if used_rows else []
        except ContentMissingError:
            rejected = list(itertools.chain(*used_rows.values()))
        self._rejected_keys.update(rejected)
        self._is_outdated |= bool(rejected)
        if self.sources:
            nodes = (node for node in graph.nodes if node.operation is _LOAD_RESULT)
            graph.saved_results = {node: self.sources[node.key].argument for node in nodes}
        return not self._is_outdated

    def forget_nodes(self) -> None:
        """Prepare for another translation. The tasks that were recorded for this one count as withdrawn."""
        withdraw_batches(self.batches)
        self.batches, self._recorded_fingerprints = [], set()
        self.sources.clear()
        self._row_results.clear()
        self._is_outdated = False

    def _confirm_tasks(self, graph: Graph, used_rows: dict[TableReader, dict[Any, Block]]) -> list[Any]:
        """Return the keys that cannot be used. If there are none, record the tasks as reused."""
        row_sets = [
            item
            for reader, rows in used_rows.items()
            for item in reader.load_rows(list_column(rows.values(), "row"), self._row_results[reader])
        ]
        if self._shared and (watched := _list_watched_keys(graph)):
            return watched
        invalid = find_invalid_tasks(row_sets, self._unchanged)
        entries = itertools.chain(*list_column(row_sets, "entries"))
        contents = list(set(list_column(entries, "effects")) - {NO_CONTENT})
        effects = dict(zip(contents, load_records(get_session().store, contents, Effects), strict=True))
        if effects and (shared := self._shared):
            needs_process = {
                content for content, item in effects.items() if explain_process_use(item.stderr, shared)
            }
            # Whether a mutated operand matters depends on the graph, which would then have to include it.
            mutations = {
                content
                for content, item in effects.items()
                if (read_report(item.stderr) or OperandReport()).mutated
            }
            reads_inputs = any(node.kind in (Kind.READ, Kind.OPAQUE) for node in graph.nodes)
            names = {split_key(key)[0] for rows in used_rows.values() for key in rows}
            needs_process |= mutations if reads_inputs or len(names) > 1 else set()
            for item in row_sets:
                invalid.update(item.select_tasks(entry.effects in needs_process for entry in item.entries))
        if invalid:
            add_dependent_tasks(invalid, row_sets)
            return [
                key
                for reader, rows in used_rows.items()
                for key in rows
                if (reader, rows[key].row) in invalid
            ]
        self._record_tasks(row_sets, effects)
        for key, ref in self._collect_results(used_rows, row_sets):
            self.sources[key].argument = ref
        return []

    def _collect_results(
        self, used_rows: dict[TableReader, dict[Any, Block]], row_sets: list[RowSet]
    ) -> Iterable[tuple[Any, Ref]]:
        """Remember that `row_sets` are confirmed, and return the result of each key of `used_rows`."""
        for item in row_sets:
            self._row_results[item.reader].update(
                zip(item.numbers, list_column(item.entries, "result"), strict=True)
            )
        contents: list[Content] = []
        for reader, rows in used_rows.items():
            contents += map(self._row_results[reader].__getitem__, list_column(rows.values(), "row"))
        refs = list(RefList.from_contents(contents))
        parts: dict[Content, list[Ref]] = {}
        for index, block in enumerate(itertools.chain(*map(dict.values, used_rows.values()))):
            if block.part_count:
                if contents[index] not in parts:
                    parts[contents[index]] = refs[index].split(block.part_count)
                refs[index] = parts[contents[index]][block.position]
        return zip(itertools.chain(*used_rows.values()), refs, strict=True)

    def _record_tasks(self, row_sets: list[RowSet], effects: dict[Content, Effects]) -> None:
        """Do for each task what a hit does: log it with its inputs, and replay its files and output."""
        session = get_session()
        view = session.file_view.get_task_view()
        groups: defaultdict[RowGroup, list[RowSet]] = defaultdict(list)
        for row_set in row_sets:
            groups[row_set.group].append(row_set)
        batches = []
        for group, members in sorted(groups.items()):
            fingerprints = list_column(itertools.chain(*list_column(members, "rows")), "fingerprint")
            entries = dict(zip(fingerprints, itertools.chain(*list_column(members, "entries")), strict=True))
            for fingerprint in self._recorded_fingerprints.intersection(entries):
                del entries[fingerprint]
            if not entries:
                continue
            self._recorded_fingerprints.update(entries)
            task_group = TaskGroup(group.name, NO_CONTENT, view, dict(group.environment), [])
            batch = Batch(TaskDefinition(b"", task_group, {}), len(entries), [], {}, [], session.namespace)
            batch.fingerprints, batch.variants = list(entries), list_column(entries.values(), "variant")
            batch.set_results(range(len(entries)), list_column(entries.values(), "result"))
            batch.observations.update(*map(RowSet.iterate_observations, members))
            batch.subtrees.update(list_column(entries.values(), "tasks"))
            if effects:
                contents = list_column(entries.values(), "effects")
                batch.effects = {index: effects[content] for index, content in enumerate(contents) if content}
            batches.append(batch)
        if files := [file for batch in batches for item in batch.effects.values() for file in item.files]:
            session.file_view.install_effects(files)
        for batch in batches:
            session.submitter.add_batch(batch)
            if batch.written_files:
                batch.written_files.add_task_reads(batch.observations, view)
                batch.written_files.add_task_writes(
                    [file for item in batch.effects.values() for file in item.files], view
                )
            for index in batch.effects:
                session.submitter.task_output.add_output(batch, index)
        self.batches += batches


def withdraw_batches(batches: Iterable[Batch]) -> None:
    """Discard the output and the failures of `batches`, whose tasks will be submitted again."""
    for batch in batches:
        batch.withdrawn_indices.update(range(len(batch.results)))


def split_key(key: Any) -> tuple[Any, tuple[Any, ...]]:
    """Return the name and the indices of a Dask key. A key that is only a name has the index -1."""
    return (key[0], key[1:]) if type(key) is tuple and key else (key, (-1,))


def _list_watched_keys(graph: Graph) -> list[Any]:
    """Return the saved values whose mutation by a call would be traced back to the tasks behind them."""
    opaque_kind = Kind.OPAQUE
    operands = (operand for node in graph.nodes if node.kind is opaque_kind for operand in node.operands)
    return [operand.key for operand in operands if not operand.is_block and operand.operation is _LOAD_RESULT]
