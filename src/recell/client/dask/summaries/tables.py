"""Reads the rows of a summary's table, and confirms that their tasks would be reused.

An edit may confirm 80,000 rows, so they are handled a column at a time, in loops that run in C.
"""

import itertools
import operator
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import msgspec

from recell.client.dask.summaries.records import PAGE_LENGTH, Page, RowGroup, Table, TaskRow
from recell.client.recorded_inputs import CheckpointInputs
from recell.client.session import get_session
from recell.formats.content import NO_CONTENT, get_digest
from recell.formats.entry import Entry
from recell.formats.records import load_records
from recell.formats.trace import Observation, observe_versions

_NO_ENTRY = Entry(b"", NO_CONTENT)


def list_column(items: Iterable[Any], *field_names: str) -> list[Any]:
    return list(map(operator.attrgetter(*field_names), items))


class TableReader:
    """`rows` has those of the pages loaded so far, by number.

    The rows must agree with `checkpoint`, if there is one, and with the present inputs unless `is_bound`.
    """

    def __init__(self, table: Table, checkpoint: CheckpointInputs | None, is_bound: bool) -> None:
        self.rows: dict[int, TaskRow] = {}
        self.checkpoint, self.is_bound = checkpoint, is_bound
        self._table = table
        self._pages: dict[int, Page] = {}

    def get_page(self, number: int) -> Page:
        return self._pages[number // PAGE_LENGTH]

    def load_rows(self, numbers: Iterable[int], skipped: Mapping[int, object]) -> Iterator["RowSet"]:
        """Yield the rows with `numbers` and the rows behind them, up to the `skipped` ones."""
        found: set[int] = set()
        pending = set(itertools.filterfalse(skipped.__contains__, numbers))
        while pending:
            self._load_pages(set(map(PAGE_LENGTH.__rfloordiv__, pending)))
            found |= pending
            inputs = itertools.chain(*list_column(map(self.rows.__getitem__, pending), "inputs"))
            pending = set(itertools.filterfalse(skipped.__contains__, inputs)) - found
        for index, members in itertools.groupby(sorted(found), PAGE_LENGTH.__rfloordiv__):
            page, page_numbers = self._pages[index], list(members)
            groups = list_column(map(self.rows.__getitem__, page_numbers), "group")
            for group in dict.fromkeys(groups):
                selected = list(itertools.compress(page_numbers, map(group.__eq__, groups)))
                yield RowSet(
                    self, page, page.groups[group], selected, [*map(self.rows.__getitem__, selected)]
                )

    def _load_pages(self, indices: set[int]) -> None:
        if missing := list(indices - self._pages.keys()):
            contents = [self._table.pages[index] for index in missing]
            for index, page in zip(missing, load_records(get_session().store, contents, Page), strict=True):
                self._pages[index] = page
                self.rows.update(enumerate(page.rows, index * PAGE_LENGTH))


class SavedTask(NamedTuple):
    reader: TableReader
    number: int

    def list_inputs(self) -> list["SavedTask"]:
        return [SavedTask(self.reader, number) for number in self.reader.rows[self.number].inputs]


class RowSet(msgspec.Struct):
    """Rows of one page and group. `find_invalid_tasks` sets their `entries` in the index."""

    reader: TableReader
    page: Page
    group: RowGroup
    numbers: list[int]
    rows: list[TaskRow]
    entries: list[Entry] = []

    def iterate_observations(self) -> Iterator[Observation]:
        indices = set(itertools.chain(*list_column(self.rows, "observations")))
        return map(self.page.observations.__getitem__, indices)

    def select_tasks(self, selectors: Iterable[object]) -> Iterator[SavedTask]:
        return (SavedTask(self.reader, number) for number in itertools.compress(self.numbers, selectors))


def find_invalid_tasks(row_sets: list[RowSet], unchanged: set[Observation]) -> set[SavedTask]:
    """Return the tasks of `row_sets` that have no entry with their result, or whose inputs have changed.

    The variable of a checkpoint uses the tasks of that checkpoint that saw its versions of files, whatever
    has changed since.
    `unchanged` collects the observations that hold, which are not checked again.
    """
    unbound = [item for item in row_sets if not item.reader.is_bound]
    session = get_session()
    names = list_column(itertools.chain(*list_column(row_sets, "rows")), "fingerprint", "variant")
    namespaces = {item.reader.checkpoint.namespace for item in row_sets if item.reader.checkpoint}
    lookup = session.confirmer.look_up_tasks(names, *namespaces, session.namespace)
    with session.store.run_meanwhile(lookup) as entries:
        outdated = set(_find_outdated_tasks(unbound, unchanged))
    return outdated.union(_find_lost_tasks(row_sets, iter(entries.result())))


def add_dependent_tasks(tasks: set[SavedTask], row_sets: list[RowSet]) -> None:
    """Add to `tasks` those of `row_sets` that depend on any of them. A row follows its inputs."""
    candidates = [SavedTask(item.reader, number) for item in row_sets for number in item.numbers]
    for task in sorted(candidates, key=operator.attrgetter("number")):
        if not tasks.isdisjoint(task.list_inputs()):
            tasks.add(task)


def _find_lost_tasks(row_sets: list[RowSet], found: Iterator[Entry | None]) -> Iterator[SavedTask]:
    """`found` has the entry of each row."""
    for item in row_sets:
        item.entries = [entry or _NO_ENTRY for entry in itertools.islice(found, len(item.rows))]
        results = list_column(item.entries, "result")
        yield from item.select_tasks(
            map(operator.ne, map(get_digest, results), list_column(item.rows, "result_digest"))
        )
        if checkpoint := item.reader.checkpoint:
            expected = map(checkpoint.task_results.get, list_column(item.rows, "fingerprint", "variant"))
            yield from item.select_tasks(map(operator.ne, results, expected))
            pairs = enumerate(item.page.observations)
            indices = {index for index, observation in pairs if checkpoint.is_outdated(observation)}
            yield from item.select_tasks(not indices.isdisjoint(row.observations) for row in item.rows)


def _find_outdated_tasks(row_sets: list[RowSet], unchanged: set[Observation]) -> Iterator[SavedTask]:
    versions = {item: observe_versions(item) for item in set(list_column(row_sets, "group.environment"))}
    observations = set[Observation]().union(*versions.values(), *map(RowSet.iterate_observations, row_sets))
    session = get_session()
    changed = set(
        session.file_view.create_validator(session.file_view.get_task_view()).find_changes(
            observations - unchanged
        )
    )
    unchanged |= observations - changed
    for item in row_sets if changed else ():
        indices = {
            index for index, observation in enumerate(item.page.observations) if observation in changed
        }
        is_outdated = not changed.isdisjoint(versions[item.group.environment])
        yield from item.select_tasks(
            is_outdated or not indices.isdisjoint(row.observations) for row in item.rows
        )
