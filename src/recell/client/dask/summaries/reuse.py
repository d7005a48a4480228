"""Replaces the saved blocks of a graph by the results that summaries name, once those are confirmed."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from recell.client.batch import Batch, TaskDefinition
from recell.client.dask.graph.costs import Kind, Profile
from recell.client.dask.graph.nodes import Graph, Grid, Node, Operation
from recell.client.dask.local.fallback import explain_process_use
from recell.client.dask.local.mutation import OperandReport, read_report
from recell.client.dask.local.process_use import SharedProcess
from recell.client.dask.summaries.index import Summary
from recell.client.dask.summaries.records import PAGE_LENGTH, Block, Page, RowGroup, Table, TaskRow
from recell.client.recorded_inputs import CheckpointInputs
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.client.task_entries import look_up_tasks
from recell.execution.messages import TaskGroup
from recell.formats.content import NO_CONTENT, Content, get_digest
from recell.formats.digest import Digest
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_records
from recell.formats.trace import Effects, Observation, observe_versions

_LOAD_RESULT = Operation(b"", (), Profile(Kind.PERSISTED), is_data=False)
_NO_ENTRY = Entry(b"", NO_CONTENT)


class _Task(msgspec.Struct, eq=False, gc=False):
    """A row that a graph needs. `entry` is its entry in the index, once that is confirmed."""

    row: TaskRow
    page: Page
    inputs: "list[_Task]"
    checkpoint: CheckpointInputs | None
    entry: Entry = _NO_ENTRY


class _TableReader:
    """`used_rows` has the row of each node that stands for a block of `table`."""

    def __init__(self, table: Table, checkpoint: CheckpointInputs | None) -> None:
        self.used_rows: dict[Node, int] = {}
        self._table, self._checkpoint = table, checkpoint
        self._pages: dict[int, Page] = {}

    def load_tasks(self) -> dict[int, _Task]:
        """Return the used rows and the rows behind them, by number. A row follows its inputs."""
        pages, numbers = self._pages, set[int]()
        pending = set(self.used_rows.values())
        while pending:
            if missing := list({number // PAGE_LENGTH for number in pending} - pages.keys()):
                contents = [self._table.pages[index] for index in missing]
                pages.update(zip(missing, load_records(get_session().store, contents, Page), strict=True))
            numbers |= pending
            rows = [pages[number // PAGE_LENGTH].rows[number % PAGE_LENGTH] for number in pending]
            pending = {number for row in rows for number in row.inputs} - numbers
        tasks: dict[int, _Task] = {}
        for number in sorted(numbers):
            page = pages[number // PAGE_LENGTH]
            row = page.rows[number % PAGE_LENGTH]
            tasks[number] = _Task(row, page, [tasks[item] for item in row.inputs], self._checkpoint)
        return tasks


class SavedBlocks:
    """The blocks of `summaries`. Translation asks for their nodes, and `confirm_nodes` then checks those.

    `layers` has the tables of each layer by name, newest first. `batches` stand for the confirmed tasks.
    """

    def __init__(self, summaries: Sequence[Summary], shared: SharedProcess | None) -> None:
        self.layers: dict[str, list[tuple[_TableReader, dict[tuple[int, ...], Block]]]] = {}
        self.grids: dict[str, Grid] = {}
        self.batches: list[Batch] = []
        self._shared = shared
        self._readers: list[_TableReader] = []
        self._results: dict[Node, Ref] = {}
        self._recorded_fingerprints: set[Digest] = set()
        self._unchanged: set[Observation] = set()
        self._rejected_keys: set[Any] = set()
        for summary in summaries:
            self._add_summary(summary)

    def _add_summary(self, summary: Summary) -> None:
        index, binding = summary.segment.index, summary.segment.binding
        digests = {digest for table in summary.tables.values() for digest in table.blocks}
        is_listed = digests <= {record.digest for record in index.records}
        names = defaultdict(list)
        for record in index.records if is_listed else index.all_records.values():
            names[record.digest].append(record.name)
        for table in reversed(summary.tables.values()):
            reader = _TableReader(table, binding if isinstance(binding, CheckpointInputs) else None)
            self._readers.append(reader)
            for digest, blocks in table.blocks.items():
                for name in names[digest]:
                    self.layers.setdefault(name, []).append((reader, blocks))
            self.grids |= {name: grid for digest, grid in table.grids.items() for name in names[digest]}

    def __contains__(self, key: Any) -> bool:
        return self._find_block(key) is not None

    def _find_block(self, key: Any) -> tuple[_TableReader, Block] | None:
        name, indices = split_key(key)
        for reader, blocks in self.layers.get(name, ()):
            if block := blocks.get(indices):
                return reader, block
        return None

    def create_node(self, key: Any) -> Node | None:
        """Return a node without operands for `key`, if a summary has that block."""
        if type(key) is tuple and key and key[0] not in self.layers:  # True of most keys of a graph.
            return None
        if (found := self._find_block(key)) is None or key in self._rejected_keys:
            return None
        reader, block = found
        node = Node(key, _LOAD_RESULT, (), Kind.PERSISTED, block.size, block.is_block, level=block.level)
        reader.used_rows[node] = block.row
        return node

    def find_results(self, keys: Iterable[Any]) -> dict[Any, Ref]:
        """Return the confirmed results among `keys`, without replaying the effects of their tasks."""
        for key in keys:
            self.create_node(key)
        results: dict[Any, Content] = {}
        for reader in self._readers:
            tasks = reader.load_tasks()
            if not _find_invalid_tasks(list(tasks.values()), self._unchanged):
                results |= {node.key: tasks[row].entry.result for node, row in reader.used_rows.items()}
            reader.used_rows.clear()
        return dict(zip(results, RefList.from_contents(list(results.values())), strict=True))

    def confirm_nodes(self, graph: Graph) -> bool:
        """Fill in `graph.saved_results`. Return False if the graph must be translated again instead."""
        readers = [reader for reader in self._readers if reader.used_rows]
        nodes = [node for reader in readers for node in reader.used_rows]
        try:
            rejected = self._confirm_tasks(graph, readers) if readers else []
        except ContentMissingError:
            rejected = nodes
        self._rejected_keys.update(node.key for node in rejected)
        for reader in readers:
            reader.used_rows.clear()
        graph.saved_results = (
            dict(self._results)
            if graph.outputs
            else {node: self._results[node] for node in nodes if not rejected}
        )
        return not rejected

    def forget_nodes(self) -> None:
        """Prepare for another translation. The tasks that were recorded for this one count as withdrawn."""
        withdraw_batches(self.batches)
        self.batches, self._results, self._recorded_fingerprints = [], {}, set()

    def _confirm_tasks(self, graph: Graph, readers: list[_TableReader]) -> list[Node]:
        """Return the nodes that cannot be used. If there are none, record the tasks as reused."""
        tasks: list[_Task] = []
        node_tasks: dict[Node, _Task] = {}
        for reader in readers:
            loaded = reader.load_tasks()
            tasks += loaded.values()
            node_tasks.update((node, loaded[number]) for node, number in reader.used_rows.items())
        if self._shared and (watched := _list_watched_operands(graph, node_tasks)):
            return watched
        invalid = _find_invalid_tasks(tasks, self._unchanged)
        contents = list({task.entry.effects for task in tasks} - {NO_CONTENT})
        effects = dict(zip(contents, load_records(get_session().store, contents, Effects), strict=True))
        if shared := self._shared:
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
            needs_process |= (
                mutations
                if reads_inputs or len({split_key(node.key)[0] for node in node_tasks}) > 1
                else set()
            )
            invalid.update(task for task in tasks if task.entry.effects in needs_process)
        if invalid:
            for task in tasks:
                if not invalid.isdisjoint(task.inputs):
                    invalid.add(task)
            return [node for node, task in node_tasks.items() if task in invalid]
        new_tasks = {
            task.row.fingerprint: task
            for task in tasks
            if task.row.fingerprint not in self._recorded_fingerprints
        }
        self._record_tasks(new_tasks.values(), effects)
        self._recorded_fingerprints.update(new_tasks)
        refs = RefList.from_contents([task.entry.result for task in node_tasks.values()])
        self._results.update(zip(node_tasks, refs, strict=True))
        return []

    def _record_tasks(self, tasks: Iterable[_Task], effects: dict[Content, Effects]) -> None:
        """Do for `tasks` what a hit does: log them with their inputs, and replay their files and output."""
        session = get_session()
        view = session.get_view()
        groups: defaultdict[RowGroup, list[_Task]] = defaultdict(list)
        for members in _group_tasks(tasks):
            groups[members[0].page.groups[members[0].row.group]] += members
        batches = []
        for group, members in sorted(groups.items()):
            task_group = TaskGroup(group.name, NO_CONTENT, view, dict(group.environment), [])
            batch = Batch(TaskDefinition(b"", task_group, {}), len(members), [], {}, [], session.namespace)
            batch.fingerprints = [task.row.fingerprint for task in members]
            batch.variants = [task.row.variant for task in members]
            batch.set_results(range(len(members)), [task.entry.result for task in members])
            batch.observations = {
                task.page.observations[index] for task in members for index in task.row.observations
            }
            batch.effects = {
                index: effects[task.entry.effects] for index, task in enumerate(members) if task.entry.effects
            }
            batches.append(batch)
        if files := [file for batch in batches for item in batch.effects.values() for file in item.files]:
            session.install_effects(files)
        for batch in batches:
            session.add_batch(batch)
            if batch.written_files:
                batch.written_files.add_task_reads(batch.observations, view)
                batch.written_files.add_task_writes(
                    [file for item in batch.effects.values() for file in item.files], view
                )
            for index in batch.effects:
                session.add_task_output(batch, index)
        self.batches += batches


def withdraw_batches(batches: Iterable[Batch]) -> None:
    """Discard the output and the failures of `batches`, whose tasks will be submitted again."""
    for batch in batches:
        batch.withdrawn_indices.update(range(len(batch.results)))


def split_key(key: Any) -> tuple[Any, tuple[Any, ...]]:
    """Return the name and the indices of a Dask key. A key that is only a name has the index -1."""
    return (key[0], key[1:]) if type(key) is tuple and key else (key, (-1,))


def _list_watched_operands(graph: Graph, nodes: dict[Node, _Task]) -> list[Node]:
    """Return the `nodes` whose mutation by a call would be traced back to the tasks behind them."""
    calls = (node for node in graph.nodes if node.kind is Kind.OPAQUE)
    return [
        operand for call in calls for operand in call.operands if not operand.is_block and operand in nodes
    ]


def _group_tasks(tasks: Iterable[_Task]) -> Iterable[list[_Task]]:
    """Return the `tasks` of each group of each page."""
    groups = defaultdict(list)
    for task in tasks:
        groups[task.page, task.row.group].append(task)
    return groups.values()


def _find_invalid_tasks(tasks: list[_Task], unchanged: set[Observation]) -> set[_Task]:
    """Set the entry of each of `tasks`. Return those that have none, or whose inputs have changed.

    The variable of a checkpoint uses exactly the tasks of that checkpoint, whatever has changed since.
    `unchanged` collects the observations that hold, which are not checked again.
    """
    session = get_session()
    names = [(task.row.fingerprint, task.row.variant) for task in tasks]
    namespaces = {task.checkpoint.namespace for task in tasks if task.checkpoint}
    entries = session.store.run(look_up_tasks(session.store.client, names, *namespaces, session.namespace))
    invalid = set()
    for task, entry in zip(tasks, entries, strict=True):
        row, checkpoint = task.row, task.checkpoint
        if (
            entry
            and get_digest(entry.result) == row.result_digest
            and (
                not checkpoint or checkpoint.task_results.get((row.fingerprint, row.variant)) == entry.result
            )
        ):
            task.entry = entry
        else:
            invalid.add(task)
    groups = [members for members in _group_tasks(tasks) if members[0].checkpoint is None]
    environments = {members[0].page.groups[members[0].row.group].environment for members in groups}
    versions = {environment: observe_versions(environment) for environment in environments}
    observations = {item for items in versions.values() for item in items}
    for members in groups:
        indices = {index for task in members for index in task.row.observations}
        observations.update(map(members[0].page.observations.__getitem__, indices))
    changed = set(session.create_validator().find_changes(observations - unchanged))
    unchanged |= observations - changed
    for members in groups if changed else ():
        page = members[0].page
        indices = {index for index, item in enumerate(page.observations) if item in changed}
        is_outdated = not changed.isdisjoint(versions[page.groups[members[0].row.group].environment])
        invalid.update(
            task for task in members if is_outdated or not indices.isdisjoint(task.row.observations)
        )
    return invalid
