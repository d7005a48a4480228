"""Adds the blocks that a computation saved to the summaries of their segments.

A table has every task behind its blocks. If the graph stopped at an earlier summary, the rows behind those
inputs are copied, because a change to what any of them read makes the new blocks outdated too.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeAlias, cast

from recell.client.batch import Batch
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Grid, Node
from recell.client.dask.planning.constants import CapturedConstant
from recell.client.dask.planning.stages import Part, Source, Stage
from recell.client.dask.summaries.index import Summary, publish_summaries
from recell.client.dask.summaries.records import PAGE_LENGTH, Block, Page, RowGroup, Table, TaskRow
from recell.client.dask.summaries.reuse import SavedBlocks, split_key
from recell.client.dask.summaries.tables import SavedTask
from recell.client.refs import Ref
from recell.client.session import get_session
from recell.client.task_entries import look_up_tasks
from recell.formats.batches import split_by_length
from recell.formats.content import NO_CONTENT, Content, get_digest
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.digest import Digest
from recell.formats.entry import NONDETERMINISTIC, Entry
from recell.formats.errors import ContentMissingError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record, load_records
from recell.formats.trace import Observation

_Task: TypeAlias = Stage | SavedTask


@pause_cyclic_gc()
def extend_summaries(
    saved_blocks: SavedBlocks,
    sources: Mapping[Node, Source],
    refs: Mapping[Source, Ref],
    grids: Mapping[str, Grid],
) -> None:
    """Publish the blocks among `sources`. `refs` has the finished task of each stage."""
    layers: defaultdict[str, list[tuple[Node, Stage | Part]]] = defaultdict(list)
    for node, source in sources.items():
        if node.is_always_saved and node.kind is not Kind.LOCAL and isinstance(source, Stage | Part):
            name, indices = split_key(node.key)
            if {int}.issuperset(map(type, indices)):
                layers[name].append((node, source))
    new_blocks = {}
    for summary in saved_blocks.summaries if layers else ():
        if summary.checkpoint:
            continue  # It uses the summary that its checkpoint used, whatever the present settings.
        records = summary.segment.index.list_loaded_records()
        if blocks := {record.digest: layers[record.name] for record in records if record.name in layers}:
            new_blocks[summary] = blocks
    if not new_blocks:
        return
    stages = [
        _get_stage(item) for blocks in new_blocks.values() for pairs in blocks.values() for _, item in pairs
    ]
    try:
        builder = _TableBuilder(stages, refs, saved_blocks.list_tasks(), grids)
    except ContentMissingError:
        return
    extended = [
        summary
        for summary, blocks in new_blocks.items()
        if builder.add_table(summary, blocks, False) | builder.add_table(summary, blocks, True)
    ]
    if extended:
        publish_summaries(extended, builder.trees)


def _get_stage(source: Stage | Part) -> Stage:
    return source.stage if isinstance(source, Part) else source


def _create_block(node: Node, source: Stage | Part, row: int) -> Block:
    block = Block(row, node.size, node.is_block, node.level, node.kind < Kind.PERSISTED)
    if isinstance(source, Part):
        block.part_count, block.position = source.stage.part_count, source.position
    return block


class _TableBuilder:
    """Builds tables for some of `outputs`. `trees` collects their blobs."""

    def __init__(
        self,
        outputs: Sequence[Stage],
        refs: Mapping[Source, Ref],
        saved_tasks: Mapping[CapturedConstant, SavedTask],
        grids: Mapping[str, Grid],
    ) -> None:
        session = get_session()
        self._saved_tasks, self._grids = saved_tasks, grids
        self.trees: list[ContentTree] = []
        numbers = self._number_tasks(outputs)
        self._calls = {
            task: (cast(Batch, refs[task].column), refs[task].index)
            for task in numbers
            if type(task) is Stage
        }
        pages = {task.reader.get_page(task.number) for task in numbers if type(task) is SavedTask}
        self._first_depth = max((group.depth + 1 for page in pages for group in page.groups), default=0)
        tasks = [(batch.fingerprints[index], batch.variants[index]) for batch, index in self._calls.values()]
        entries = session.store.run(look_up_tasks(session.store.client, tasks, session.namespace))
        # Only the stages that a later graph would reuse: a volatile one, and all after it, may not.
        self._entries: dict[Stage, Entry] = {}
        self._sampled_stages: set[_Task] = set()
        for (stage, (batch, index)), entry in zip(self._calls.items(), entries, strict=True):
            is_repeatable = index not in batch.volatile_reasons and index not in batch.withdrawn_indices
            has_inputs = all(
                task in self._entries if isinstance(task, Stage) else not task.reader.checkpoint
                for task in self._iterate_inputs(stage)
            )
            if (
                entry
                and not entry.flags & ~NONDETERMINISTIC
                and entry.result == batch.results[index]
                and is_repeatable
                and has_inputs
            ):
                self._entries[stage] = entry
                if entry.flags or not self._sampled_stages.isdisjoint(self._iterate_inputs(stage)):
                    self._sampled_stages.add(stage)
        contents = list({entry.observations for entry in self._entries.values()} - {NO_CONTENT})
        records = load_records(session.store, contents, list[Observation])
        self._observations = dict(zip(contents, records, strict=True))
        self._groups: dict[Batch, RowGroup] = {}

    def add_table(
        self, summary: Summary, layers: dict[Digest, list[tuple[Node, Stage | Part]]], is_sampled: bool
    ) -> bool:
        """Add the reusable or the sampled blocks of `layers` to `summary`. Return whether that changed it."""
        stages = (_get_stage(source) for pairs in layers.values() for _, source in pairs)
        outputs = dict.fromkeys(
            stage
            for stage in stages
            if stage in self._entries and (stage in self._sampled_stages) == is_sampled
        )
        numbers = self._number_tasks(list(outputs))
        if not numbers:
            return False
        blocks = {
            digest: {
                split_key(node.key)[1]: _create_block(node, source, numbers[stage])
                for node, source in pairs
                if (stage := _get_stage(source)) in outputs
            }
            for digest, pairs in layers.items()
        }
        pages = [self._build_page(tasks, numbers) for tasks in split_by_length(list(numbers), PAGE_LENGTH)]
        names = {digest: split_key(pairs[0][0].key)[0] for digest, pairs in layers.items()}
        grids = {digest: self._grids[name] for digest, name in names.items() if name in self._grids}
        table = Table(blocks, [self._add_record(page, []) for page in pages], grids, is_sampled)
        new_content = self._add_record(table, table.pages)
        if is_sampled and new_content == next(reversed(summary.tables), None):
            return False
        summary.tables = {
            content: earlier
            for content, earlier in summary.tables.items()
            if earlier.is_sampled != is_sampled
            or not all(
                items.keys() <= blocks.get(digest, {}).keys() for digest, items in earlier.blocks.items()
            )
        }
        summary.tables[new_content] = table
        return True

    def _iterate_inputs(self, task: _Task) -> Iterator[_Task]:
        if isinstance(task, SavedTask):
            yield from task.list_inputs()
            return
        for source in task.inputs:
            if isinstance(source, Stage | Part):
                yield _get_stage(source)
            elif source in self._saved_tasks:
                yield self._saved_tasks[source]

    def _number_tasks(self, outputs: Sequence[Stage]) -> dict[_Task, int]:
        """Number `outputs` and the tasks behind them in postorder, which keeps a block's in one page."""
        numbers: dict[_Task, int] = {}
        stack: list[tuple[_Task | None, Iterator[_Task]]] = [(None, iter(outputs))]
        while stack:
            if following := next((item for item in stack[-1][1] if item not in numbers), None):
                stack.append((following, self._iterate_inputs(following)))
            elif task := stack.pop()[0]:
                numbers[task] = len(numbers)
        return numbers

    def _describe_task(self, task: _Task) -> tuple[Digest, bytes, Digest, RowGroup, Sequence[Observation]]:
        """Return the fingerprint, variant, result digest, group and observations of `task`."""
        if isinstance(task, SavedTask):
            row, page = task.reader.rows[task.number], task.reader.get_page(task.number)
            items = [page.observations[index] for index in row.observations]
            return row.fingerprint, row.variant, row.result_digest, page.groups[row.group], items
        (batch, index), entry = self._calls[task], self._entries[task]
        if batch not in self._groups:
            environment = tuple(batch.definition.group.environment.items())
            self._groups[batch] = RowGroup(self._first_depth + task.depth, batch.name, environment)
        items = self._observations.get(entry.observations, [])
        return batch.fingerprints[index], entry.variant, get_digest(entry.result), self._groups[batch], items

    def _build_page(self, tasks: list[_Task], numbers: dict[_Task, int]) -> Page:
        groups: dict[RowGroup, int] = {}
        observations: dict[Observation, int] = {}
        rows = []
        for task in tasks:
            fingerprint, variant, result_digest, group, items = self._describe_task(task)
            rows.append(
                TaskRow(
                    fingerprint,
                    variant,
                    result_digest,
                    tuple(map(numbers.__getitem__, self._iterate_inputs(task))),
                    groups.setdefault(group, len(groups)),
                    tuple([observations.setdefault(item, len(observations)) for item in items]),
                )
            )
        return Page(rows, list(groups), list(observations))

    def _add_record(self, record: object, references: list[Content]) -> Content:
        self.trees.append(build_tree(encode_record(record, references)))
        return self.trees[-1].content
