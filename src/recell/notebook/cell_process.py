"""The main function of a cell process, which restores and executes cells for the controller of a run."""

import atexit
import contextlib
import faulthandler
import os
import threading
from typing import NoReturn

from recell.client.session import Session
from recell.cluster.catalog_messages import is_run_pending
from recell.formats.errors import InvalidInputError, RecellError
from recell.notebook import events
from recell.notebook.checkpoints import start_notebook_session
from recell.notebook.controller.protocol import SIGNAL_BYTES, read_request, write_message
from recell.notebook.controller.servers import get_notebook_key
from recell.notebook.interrupts import record_interrupts, signal_listeners
from recell.notebook.preloading.libraries import PreloadedLibraries
from recell.notebook.process_exit import close_writable_files, exit_without_finalizing
from recell.notebook.replay.restart import RunProgress
from recell.notebook.runner import NotebookRunner
from recell.notebook.spools import Spool


class ControllerConnection:
    """The other ends of the pipes of `CellProcess`. Forks of this process send nothing."""

    def __init__(self, request_reader: int, event_writer: int) -> None:
        for descriptor in (request_reader, event_writer):
            os.set_inheritable(descriptor, False)
        self.request_reader, self._event_writer = request_reader, event_writer
        self._process_id, self._lock = os.getpid(), threading.RLock()

    def send_event(self, event: events.Event) -> None:
        if os.getpid() == self._process_id:
            with self._lock:
                write_message(self._event_writer, event)

    def report_signal(self, signal_number: int) -> None:
        if os.getpid() == self._process_id:
            os.write(self._event_writer, SIGNAL_BYTES[signal_number])

    def open_spool(self, spool_index: int, path: str) -> Spool:
        file = open(path, "a+b", buffering=0)  # noqa: SIM115
        os.unlink(path)
        return Spool(file, lambda offset: self.send_event(events.SpoolRead(spool_index, offset)))

    def restart_process(self, progress: bytes) -> NoReturn:
        """Exit at once, since the exit handlers of cells belong to the end of the run."""
        self.send_event(events.RestartRequested(progress))
        os._exit(0)

    def end_run(self, event: events.RunEnded) -> None:
        """Return once the controller has written its output and files, which exit handlers may use."""
        self.send_event(event)
        with contextlib.suppress(KeyboardInterrupt):
            os.read(self.request_reader, 1)


def run_cell_process(request_reader: int, event_writer: int, libraries: PreloadedLibraries | None) -> None:
    connection = ControllerConnection(request_reader, event_writer)
    if (request := read_request(connection.request_reader)) is None:
        return
    if libraries and libraries.path != get_notebook_key(request.path):  # Another argument named it.
        connection.restart_process(RunProgress().encode())
    spools = [connection.open_spool(*item) for item in enumerate(request.spool_paths)]
    faulthandler.enable(2, all_threads=False)  # As in ipykernel, a crash shows the line that caused it.
    atexit.register(close_writable_files)
    runner = None
    try:
        signal_listeners.update(dict.fromkeys(SIGNAL_BYTES, connection.report_signal))
        record_interrupts()
        if request.cluster_file is not None:
            os.environ["RECELL_CLUSTER"] = request.cluster_file
        session, name = start_notebook_session(request.path, request.name, is_deferred=True)
        runner = NotebookRunner(
            session, name, request, spools, connection.send_event, connection.restart_process, libraries
        )
        checkpoint = runner.run_cells()
        event = events.RunEnded("completed", "", checkpoint, bool(checkpoint) and _is_pending(session, name))
        event.preloadable_modules = runner.list_preloadable_modules()
        event.copy_count = session.store.client.config.replicas
    except KeyboardInterrupt:
        event = events.RunEnded("interrupted")
    except RecellError as error:
        event = events.RunEnded("bad_input" if isinstance(error, InvalidInputError) else "error", str(error))
    event.import_s = runner.get_import_duration() if runner else 0.0
    connection.end_run(event)
    if runner and event.outcome == "completed" and runner.can_skip_finalizers():
        exit_without_finalizing()


def _is_pending(session: Session, name: str) -> bool:
    """Return whether the last checkpoint of `name` still reads from an attached bundle."""
    if not session.store.client.uses_import or not (
        head := session.store.run(session.catalog.get_head(name))
    ):
        return False
    return is_run_pending(head, session.store.run(session.catalog.list_imports()))
