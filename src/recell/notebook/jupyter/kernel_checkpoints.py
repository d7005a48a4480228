"""Checkpoints of an interactive kernel, and its GC session."""

import asyncio
import contextlib
import operator
import os
import sys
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
from recell.formats.errors import (
    ClusterUnavailableError,
    RecellError,
    SessionExpiredError,
    StorageFullError,
)
from recell.formats.records import encode_record
from recell.notebook.cell_sequence import Step
from recell.notebook.document import Document
from recell.notebook.jupyter.checkpoint_names import choose_name, hash_location
from recell.notebook.jupyter.notebook_order import NotebookOrder
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.jupyter.step_selection import select_steps
from recell.notebook.saving.checkpoint_writer import COMMIT_DELAY, CheckpointWriter
from recell.notebook.saving.commit_pacing import is_commit_due
from recell.tracing.scope import suspend_thread

# After this many seconds without a cell, the kernel holds GC back by only a pin on what it can still use.
IDLE_TIMEOUT = 30.0
SAVE_POLL_INTERVAL = 2.0
# GC removes a pin that is KERNEL_PIN_LIFETIME old, as that of a killed kernel.
PIN_RENEWAL_INTERVAL = 86400.0

_TRANSIENT_ERRORS = (ClusterUnavailableError, SessionExpiredError, StorageFullError)


class KernelCheckpoints:
    """Commits under `name`, and under a new default name once the notebook's file is renamed."""

    def __init__(self, session: Session, name: str, notebook: SavedNotebook) -> None:
        self._order = NotebookOrder(session.store, notebook, is_for_checkpoint=True)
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
        self._has_released_session = False
        self._pin_time = 0.0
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
            steps, is_idle = self._postponed_commit
            self._commit_time, self._document = time.monotonic(), self._notebook.load_document()
            if (path := self._notebook.path) != self._named_path:
                self._writer = CheckpointWriter(self._session, choose_name(self._session, path))
                self._named_path, self._commit = path, None
            selected, positions = select_steps(steps, self._order.list_cells(steps))
            document = self._document or Document.from_sources(step.origin.source for step in selected)
            is_repeated = self._commit is not None and _is_same_sequence(steps, self._steps)
            self._steps, self._postponed_commit = steps, None
            self._commit = self._writer.commit_steps(
                selected,
                os.path.basename(path),
                document.encode(),
                positions,
                hash_location(path),
                is_repeated,
            )
            if is_idle:
                self._idle_commit = self._commit
                self._session.store.loop.call_soon_threadsafe(self._restart_idle_timer, self._commit)

    def get_name(self) -> str:
        return self._writer.name

    def skip_delay(self) -> None:
        """Start the postponed or pending commit at once."""
        with self._lock:
            self._start_commit()
            self._writer.skip_delay()

    def wait_for_commit(self) -> None:
        self.skip_delay()
        if commit := self._commit:
            with contextlib.suppress(RecellError, CancelledError):
                commit.result()

    def get_commit_error(self) -> BaseException | None:
        commit = self._commit
        return commit.exception() if commit and commit.done() and not commit.cancelled() else None

    def close(self) -> None:
        """Finish the last commit and remove the pin."""
        self._is_closed.set()
        with self._lock:
            try:
                self._repeat_commit_if_due()
                self._start_commit()
                self._idle_commit = None
                self._writer.stop_delaying()
                if self._commit is not None:
                    self._commit.result()
            except RecellError as error:
                print(f"recell: the last checkpoint was not committed: {error}", file=sys.__stderr__)
                return
            if self._commit is not None:
                with contextlib.suppress(RecellError):
                    self._session.store.run(self._session.catalog.unpin(self._pin_id))

    def _commit_after_saves(self) -> None:
        suspend_thread()
        while not self._is_closed.wait(SAVE_POLL_INTERVAL):
            with contextlib.suppress(RecellError):
                self._repeat_commit_if_due()
                if time.monotonic() - self._request_time > COMMIT_DELAY:
                    self._start_commit()
                self._schedule_repeated_release()

    def _schedule_repeated_release(self) -> None:
        """A callback or a thread can resume the session, and no commit follows that.

        Resuming it here renews the pin.
        """
        with self._lock:
            is_pin_due = abs(time.time() - self._pin_time) > PIN_RENEWAL_INTERVAL
            if self._has_released_session and self._idle_commit and is_pin_due:
                self._session.resume()
            if self._has_released_session and self._session.catalog.session is not None:
                self._has_released_session = False
                if self._idle_commit:
                    self._session.store.loop.call_soon_threadsafe(self._restart_idle_timer, self._idle_commit)

    def _repeat_commit_if_due(self) -> None:
        """Commit the same steps again if that failed, or if the file changed, since it numbers the cells."""
        with self._lock:
            error, is_idle = self.get_commit_error(), self._idle_commit is not None
            has_failed = isinstance(error, _TRANSIENT_ERRORS) and self._postponed_commit is None
            is_saved = is_idle and (
                self._notebook.load_document() is not self._document
                or self._notebook.path != self._named_path
            )
            if is_saved:
                self._session.resume()
            if is_saved or has_failed:
                self.commit_steps(
                    self._postponed_commit[0] if self._postponed_commit else self._steps, is_idle
                )

    def _restart_idle_timer(self, commit: Future[Content]) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        loop = self._session.store.loop
        self._idle_timer = loop.call_later(
            IDLE_TIMEOUT, loop.run_in_executor, None, self._release_session, commit
        )

    def _release_session(self, commit: Future[Content]) -> None:
        """A pin cannot cover unfinished tasks, which a callback or a thread may submit at any time."""
        session = self._session
        with self._lock, contextlib.suppress(RecellError, CancelledError):
            if self._idle_commit is not commit:
                return
            if not session.submitter.evaluator.pending_batches:
                contents = set(list_live_references()[0])
                self._pin_checkpoint(commit.result())
                self._pin_time = time.time()
                session.release()
                if not session.submitter.evaluator.pending_batches and contents.issuperset(
                    list_live_references()[0]
                ):
                    self._has_released_session = True
                    return
                session.resume()
            session.store.loop.call_soon_threadsafe(self._restart_idle_timer, commit)

    def _pin_checkpoint(self, checkpoint: Content) -> None:
        session, pin = self._session, (self._pin_id, PinKind.KERNEL, self._writer.name, checkpoint)
        references = [self._store_live_references()]
        session.store.run(
            session.catalog.pin(*pin, other_checkpoints=references, namespace=session.namespace)
        )

    def _store_live_references(self) -> Content:
        """Return a checkpoint that reaches every step, committed or not, and what live objects can load."""
        store, cells = self._session.store, [step.cell for step in self._steps]
        contents, loaded_cells = list_live_references()
        store.put_trees([tree for cell in cells for tree in cell.unsaved_trees])
        (links,) = store.put([encode_record(None, contents)])
        entries = [*(cell.entry for cell in cells), *loaded_cells, Entry(b"", links)]
        index_entries = [item for cell in cells for item in cell.index_entries]
        return store.put([encode_checkpoint(Checkpoint(entries, index_entries))])[0]


def _is_same_sequence(first: Sequence[object], second: Sequence[object]) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))
