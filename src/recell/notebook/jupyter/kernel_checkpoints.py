"""Checkpoints of an interactive kernel, and its GC session."""

import asyncio
import contextlib
import itertools
import os
import threading
import time
from collections.abc import Sequence
from concurrent.futures import CancelledError, Future

from recell.client.live_references import list_live_references
from recell.client.session import Session
from recell.cluster.catalog_messages import PinKind
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Content
from recell.formats.entry import Entry
from recell.formats.errors import RecellError
from recell.formats.records import encode_record
from recell.notebook.document import Document
from recell.notebook.engine import Step
from recell.notebook.jupyter.checkpoint_names import choose_name, hash_location
from recell.notebook.jupyter.notebook_order import NotebookOrder, OrderedCell
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.records import Group
from recell.notebook.saving.checkpoint_writer import COMMIT_DELAY, CheckpointWriter
from recell.notebook.saving.commit_pacing import is_commit_due
from recell.notebook.state import Origin
from recell.tracing.scope import suspend_thread

# After this many seconds without a cell, the kernel holds GC back by only a pin on what it can still use.
IDLE_TIMEOUT = 30.0
SAVE_POLL_INTERVAL = 2.0


class KernelCheckpoints:
    """Commits under `name`, and under a new default name once the notebook's file is renamed."""

    def __init__(self, session: Session, name: str, notebook: SavedNotebook) -> None:
        self.order = NotebookOrder(session.store, notebook)
        self._session = session
        self._notebook = notebook
        self._named_path = notebook.path
        self._steps: Sequence[Step] = []
        self._document: Document | None = None
        self._is_closed = threading.Event()
        self._writer = CheckpointWriter(session, name)
        self._pin_id = os.urandom(16).hex()
        self._commit: Future[Content] | None = None
        self._idle_commit: Future[Content] | None = None
        # The arguments of `commit_steps`.
        self._postponed_commit: tuple[Sequence[Step], bool] | None = None
        self._request_time = self._commit_time = 0.0
        self._idle_timer: asyncio.TimerHandle | None = None
        self._lock = threading.RLock()
        threading.Thread(target=self._commit_after_saves, name="recell-notebook", daemon=True).start()

    def resume_session(self) -> None:
        """Make sure that a GC session is open, and keep it open until the next commit."""
        with self._lock:
            self._idle_commit = None
            self._postponed_commit = self._postponed_commit and (self._postponed_commit[0], False)
            self._session.resume()

    def commit_steps(self, steps: Sequence[Step], is_idle: bool) -> None:
        """Start committing the state after `steps`. In a long notebook, that may wait until cells pause."""
        with self._lock:
            self._postponed_commit, self._request_time = (steps, is_idle), time.monotonic()
            if is_commit_due(len(steps), self._commit_time):
                self._start_commit()

    def _start_commit(self) -> None:
        with self._lock:
            if self._postponed_commit is None:
                return
            (steps, is_idle), self._postponed_commit = self._postponed_commit, None
            self._commit_time = time.monotonic()
            self._steps, self._document = steps, self._notebook.load_document()
            if (path := self._notebook.path) != self._named_path:
                self._writer = CheckpointWriter(self._session, choose_name(self._session, path))
                self._named_path = path
            steps, positions = _arrange_steps(steps, self.order.list_cells(steps))
            document = self._document or Document.from_sources(step.origin.source for step in steps)
            self._commit = self._writer.commit_steps(
                steps, os.path.basename(path), document.encode(), positions, hash_location(path)
            )
            if is_idle:
                self._idle_commit = self._commit
                self._session.store.loop.call_soon_threadsafe(self._restart_idle_timer, self._commit)

    def get_name(self) -> str:
        return self._writer.name

    def wait_for_commit(self) -> None:
        self._start_commit()
        if commit := self._commit:
            with contextlib.suppress(RecellError, CancelledError):
                commit.result()

    def get_commit_error(self) -> BaseException | None:
        commit = self._commit
        return commit.exception() if commit and commit.done() and not commit.cancelled() else None

    def close(self) -> None:
        """Finish the last commit and remove the pin."""
        self._is_closed.set()
        self._commit_if_saved()
        self._start_commit()
        with self._lock, contextlib.suppress(RecellError):
            self._idle_commit = None
            self._writer.stop_delaying()
            if self._commit is not None:
                self._commit.result()
                self._session.store.run(self._session.catalog.unpin(self._pin_id))

    def _commit_after_saves(self) -> None:
        suspend_thread()
        while not self._is_closed.wait(SAVE_POLL_INTERVAL):
            self._commit_if_saved()
            if time.monotonic() - self._request_time > COMMIT_DELAY:
                with contextlib.suppress(RecellError):
                    self._start_commit()

    def _commit_if_saved(self) -> None:
        """Commit the same steps again if the file changed, since it numbers the cells."""
        with self._lock, contextlib.suppress(RecellError):
            if self._idle_commit and (
                self._notebook.load_document() is not self._document
                or self._notebook.path != self._named_path
            ):
                self._session.resume()
                self.commit_steps(self._steps, is_idle=True)

    def _restart_idle_timer(self, commit: Future[Content]) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        loop = self._session.store.loop
        self._idle_timer = loop.call_later(
            IDLE_TIMEOUT, loop.run_in_executor, None, self._release_session, commit
        )

    def _release_session(self, commit: Future[Content]) -> None:
        store, catalog = self._session.store, self._session.catalog
        with self._lock, contextlib.suppress(RecellError, CancelledError):
            if self._idle_commit is commit:
                pin = (self._pin_id, PinKind.KERNEL, self._writer.name, commit.result())
                store.run(catalog.pin(*pin, other_checkpoints=[self._store_live_references()]))
                self._session.release()

    def _store_live_references(self) -> Content:
        """Return a checkpoint that reaches every step, committed or not, and what live objects can load."""
        store, cells = self._session.store, [step.cell for step in self._steps]
        contents, loaded_cells = list_live_references()
        store.put_trees([tree for cell in cells for tree in cell.unsaved_trees])
        (links,) = store.put([encode_record(None, contents)])
        entries = [*(cell.entry for cell in cells), *loaded_cells, Entry(b"", links)]
        index_entries = [item for cell in cells for item in cell.index_entries]
        return store.put([encode_checkpoint(Checkpoint(entries, index_entries))])[0]


def _arrange_steps(steps: Sequence[Step], cells: list[OrderedCell]) -> tuple[list[Step], list[int]]:
    """Return the steps to commit, and the positions among them of the notebook's current cells."""
    if not steps:
        return [], []
    cells = list(itertools.takewhile(lambda cell: cell.is_saved and not cell.problem, cells))
    ordered_steps = [cell.step for cell in cells if cell.step]
    states = [steps[-1].state, *(cell.state for cell in cells[-1:])]
    kernel_state, *notebook_state = ((state.get_variables(), state.settings) for state in states)
    if notebook_state == [kernel_state]:
        return ordered_steps, list(range(len(cells)))
    required_origins = {step.origin for step in ordered_steps}
    committed = {
        step.origin: step for step in (*_drop_superseded_steps(steps, required_origins), *ordered_steps)
    }
    positions = {origin: position for position, origin in enumerate(committed)}
    return list(committed.values()), [positions[step.origin] for step in ordered_steps]


def _drop_superseded_steps(steps: Sequence[Step], required_origins: set[Origin]) -> list[Step]:
    """Return the latest execution of each cell, and earlier ones that the final state or a replay needs."""
    latest = {step.cell_id or step.origin.source: step for step in steps}
    origins = required_origins.union(binding.origin for binding in steps[-1].state.bindings.values())
    for step in reversed(steps):
        successor, record = latest[step.cell_id or step.origin.source], step.cell.record
        has_lasting_changes = (
            record.deleted_names or record.settings or record.imports != successor.cell.record.imports
        )
        if step is successor or has_lasting_changes:
            origins.add(step.origin)
        if step.origin in origins and (record.settings or any(map(Group.has_errors, record.groups))):
            inputs = (step.origin.state.bindings.get(item.read.name) for item in record.dependencies)
            origins.update(binding.origin for binding in inputs if binding)
    return [step for step in steps if step.origin in origins]
