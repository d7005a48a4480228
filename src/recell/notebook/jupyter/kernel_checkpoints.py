"""Checkpoints of an interactive kernel, and its GC session."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Sequence
from concurrent.futures import CancelledError, Future

from recell.client.session import Session
from recell.cluster.catalog_messages import PinKind
from recell.formats.content import Content
from recell.formats.errors import RecellError
from recell.notebook.checkpoint_writer import CheckpointWriter
from recell.notebook.document import Document
from recell.notebook.engine import Step
from recell.notebook.jupyter.saved_notebook import SavedNotebook

# After this many seconds without a cell, the kernel holds GC back by only a pin on its checkpoint.
IDLE_TIMEOUT = 30.0


class KernelCheckpoints:
    def __init__(self, session: Session, name: str, notebook: SavedNotebook) -> None:
        self._session = session
        self._notebook = notebook
        self._writer = CheckpointWriter(session, name)
        self._pin_id = os.urandom(16).hex()
        self._commit: Future[Content] | None = None
        self._idle_commit: Future[Content] | None = None
        self._idle_timer: asyncio.TimerHandle | None = None
        self._lock = threading.Lock()

    def resume_session(self) -> None:
        """Make sure that a GC session is open, and keep it open until the next commit."""
        with self._lock:
            self._idle_commit = None
            self._session.resume()

    def commit_steps(self, steps: Sequence[Step], is_idle: bool) -> None:
        """Start committing the state after `steps`."""
        steps = _drop_superseded_steps(steps)
        document = self._notebook.load_document() or Document.from_sources(
            step.origin.source for step in steps
        )
        with self._lock:
            self._commit = self._writer.commit_steps(
                steps, os.path.basename(self._notebook.path), document.encode()
            )
            if is_idle:
                self._idle_commit = self._commit
                self._session.store.loop.call_soon_threadsafe(self._restart_idle_timer, self._commit)

    def get_commit_error(self) -> BaseException | None:
        commit = self._commit
        return commit.exception() if commit and commit.done() and not commit.cancelled() else None

    def close(self) -> None:
        """Finish the last commit and remove the pin."""
        with self._lock, contextlib.suppress(RecellError):
            self._idle_commit = None
            self._writer.stop_delaying()
            if self._commit is not None:
                self._commit.result()
                self._session.store.run(self._session.catalog.unpin(self._pin_id))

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
                store.run(catalog.pin(self._pin_id, PinKind.KERNEL, self._writer.name, commit.result()))
                self._session.release()


def _drop_superseded_steps(steps: Sequence[Step]) -> list[Step]:
    """Return the latest execution of each cell, and the earlier ones that the final state still needs."""
    latest = {step.cell_id or step.origin.source: step for step in steps}
    origins = {binding.origin for binding in steps[-1].state.bindings.values()} if steps else set()

    def is_needed(step: Step) -> bool:
        successor = latest[step.cell_id or step.origin.source]
        record = step.cell.record
        has_lasting_changes = (
            record.deleted_names or record.settings or record.setup != successor.cell.record.setup
        )
        return step is successor or step.origin in origins or bool(has_lasting_changes)

    return list(filter(is_needed, steps))
