"""Committing checkpoints behind the running cells."""

import os
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

from recell.client.file_ages import identify_roots
from recell.client.session import Session
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Content
from recell.formats.entry import Entry
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import Step
from recell.notebook.process.settings import WORKING_DIRECTORY, SearchBase
from recell.notebook.records import ContinuationRecord, NotebookSource, ReadKind
from recell.tracing.scope import suspend_thread
from recell.tracing.view import capture_view

MAX_REASON_LENGTH = 200
# For all cells together. A commit writes them twice, in a transaction of at most 1 MiB.
MAX_DETAILS_SIZE = 128 * 1024
# Quick consecutive cells share a commit, which would otherwise compete with the next cell. In seconds.
COMMIT_DELAY = 0.2


@dataclass
class _Change:
    """One version of the run's values, which was first passed to the writer at `request_time`."""

    request_time: float = field(default_factory=time.time)
    is_attempted: bool = False
    is_committed: bool = False


class CheckpointWriter:
    """Commits checkpoints in order. One that has not started is superseded by the next.

    A commit replaces the previous one of its run, so one that lacks any of that one's cells begins a new run.
    """

    def __init__(self, session: Session, name: str) -> None:
        self.name = name
        self.continuation: ContinuationRecord | None = None
        self.assumed_checkpoint = ""
        self._session = session
        self._roots = (view := capture_view(session.directory)).roots
        self._root_ids = tuple(identify_roots(view).values())
        self._run_ids = [os.urandom(16).hex()]
        self._run_cells: set[Entry] = set()  # Those of the last commit that may have taken effect.
        self._executor = ThreadPoolExecutor(1, "recell-commit", suspend_thread)
        self._latest: Future[Content] | None = None
        self._change = _Change()
        self._is_urgent = threading.Event()
        # This runs before the session's own exit handler disconnects.
        threading._register_atexit(self.finish_commits)  # type: ignore[attr-defined]

    def commit_steps(
        self,
        steps: Sequence[Step],
        file_name: str,
        notebook: bytes,
        cell_positions: list[int] | None = None,
        location: bytes = b"",
        is_repeated: bool = False,
        later_outcomes: Sequence[tuple[str, str]] = (),
        releases: bool = False,
    ) -> Future[Content]:
        """Start committing `steps`, with the `notebook` file and the local modules that they imported.

        If `is_repeated`, they have the values of the last call, and do not replace a later run of the name.
        `later_outcomes` are those of the notebook's cells after `steps`. `Session.commit` takes `releases`.
        """
        cells = [step.cell for step in steps]
        modules = _collect_local_modules(cells, self._session.directory)
        source = NotebookSource(
            file_name,
            notebook,
            [step.origin.source for step in steps],
            modules,
            cell_positions,
            location,
            [item for step in steps for item in step.guarded_files],
            self.continuation,
            self._roots,
            self._session.file_view.acceptance,
            self.assumed_checkpoint,
        )
        max_size = MAX_DETAILS_SIZE // max(len(steps), 1)
        outcomes = (*(_describe_outcome(step, max_size) for step in steps), *later_outcomes)
        if self._latest is None or not self._latest.cancel():
            self._executor.submit(self._is_urgent.wait, COMMIT_DELAY)
        if not is_repeated:
            self._change = _Change()
        self._latest = self._executor.submit(
            self._commit_checkpoint, cells, source, outcomes, self._change, releases
        )
        return self._latest

    def skip_delay(self) -> None:
        """Start the pending commit at once."""
        if not (is_urgent := self._is_urgent).is_set():
            self._is_urgent = threading.Event()
            is_urgent.set()

    def stop_delaying(self) -> None:
        """Start the pending commit, and each later one, without COMMIT_DELAY."""
        self._is_urgent.set()

    def finish_commits(self) -> None:
        self.stop_delaying()
        self._executor.shutdown()

    def _commit_checkpoint(
        self,
        cells: list[SavedCell],
        source: NotebookSource,
        outcomes: tuple[tuple[str, str], ...],
        change: _Change,
        releases: bool,
    ) -> Content:
        is_repeated, change.is_attempted = change.is_attempted, True
        source_tree = build_tree(encode_record(source))
        index_entries = list(dict.fromkeys(item for cell in cells for item in cell.index_entries))
        checkpoint = Checkpoint([cell.entry for cell in cells], index_entries, source_tree.content)
        tree = build_tree(encode_checkpoint(checkpoint))
        session, trees = (
            self._session,
            [*(item for cell in cells for item in cell.unsaved_trees), source_tree, tree],
        )
        session.store.contents.keep_trees([tree])
        if is_repeated and self._is_superseded(change):
            session.store.run(session.confirmer.save_trees(trees))
            return tree.content
        if not self._run_cells.issubset(checkpoint.cells):
            self._run_ids.append(os.urandom(16).hex())
        self._run_cells, run_id = set(checkpoint.cells), self._run_ids[-1]
        remarks = source.list_remarks()
        session.store.run(
            session.commit(
                self.name, tree.content, run_id, outcomes, remarks, trees, releases, self._root_ids
            )
        )
        change.is_committed = True
        return tree.content

    def _is_superseded(self, change: _Change) -> bool:
        """Return whether another run was committed under the name, or the name deleted, after `change`."""
        head = self._session.store.run(self._session.catalog.get_head(self.name))
        if head is None:
            return change.is_committed
        return head.run_id not in self._run_ids and (
            change.is_committed or head.committed_at > change.request_time
        )


def _describe_outcome(step: Step, max_size: int) -> tuple[str, str]:
    if not (step.reason or step.cell.entry.observations or step.cell.record.groups):
        return "no code", ""
    details = "; ".join(filter(None, [step.task_reuse, step.reason[:MAX_REASON_LENGTH]]))
    return "executed" if step.reason else "restored", details.encode()[:max_size].decode(errors="ignore")


def _collect_local_modules(cells: Sequence[SavedCell], directory: str) -> dict[str, bytes]:
    """Return module sources by relative path. A module outside `directory` gets the path of its name."""
    reads, working_directory = set[tuple[str, bytes]](), b""
    for cell in cells:
        reads.update(
            (item.read.name, working_directory)
            for item in cell.record.dependencies
            if item.read.kind is ReadKind.LOCAL_MODULE and item.state
        )
        working_directory = cell.record.settings.get(WORKING_DIRECTORY, working_directory)
    sources = {}
    for read_name, working_directory in sorted(reads):
        from recell.notebook.libraries.local_modules import find_read_path, read_source

        name = read_name.partition(" ")[0]
        base = SearchBase(os.path.join(directory, os.fsdecode(working_directory)), list(sys.path))
        if path := find_read_path(read_name, base):
            relative_path = os.path.relpath(path, directory)
            if relative_path.startswith(".."):
                depth = name.count(".") + 1 + path.endswith("__init__.py")
                relative_path = "/".join(path.split("/")[-depth:])
            sources[relative_path] = read_source(path)
    return sources
