"""Running a notebook in cell processes, and turning their events into output, files and an exit status."""

import contextlib
import json
import os
import signal
import tempfile
import threading
import time
from collections.abc import Iterator

import msgspec

from recell.formats.errors import InvalidInputError
from recell.notebook import events
from recell.notebook.controller.launcher import CellProcess
from recell.notebook.controller.protocol import RunRequest, read_event_batches, write_message
from recell.notebook.controller.run_record import RunRecord
from recell.notebook.controller.servers import get_mode, get_notebook_key
from recell.notebook.controller.signals import TERMINATING_SIGNALS, SignalForwarder
from recell.notebook.controller.terminal import Display
from recell.notebook.document import Document, write_file_atomically
from recell.notebook.records import Message
from recell.notebook.report import RunReport, format_duration
from recell.notebook.spools import STREAM_NAMES, Spool

_EXIT_STATUSES = {"completed": 0, "interrupted": 1, "error": 1, "bad_input": 2}
_SAVED_WORK_NOTICE = "Finished cells and tasks stay saved, and the next run continues from them."
_PENDING_NOTICE = "The checkpoint is pending until `recell import --wait` returns."


class RunController:
    """One run of `document`, which has no outputs. After RunStarted, every end of it writes the files."""

    def __init__(
        self, document: Document, output_path: str | None, report_path: str | None, terminal: Display
    ) -> None:
        self._start_time = time.monotonic()
        self._output_path, self._report_path = output_path, report_path
        self._record = RunRecord(document)
        self._terminal = terminal
        self._exit_status: int | None = None  # Is set when the run ends.

    def run_notebook(self, process: CellProcess, request: RunRequest) -> int:
        """Start the run in the unused `process`, and return the exit status, or minus a signal to die of."""
        process.wait_for_start()
        self._servers, self._notebook_path = process.servers, get_notebook_key(request.path)
        self._signals = SignalForwarder(process.process_id, self._terminal.discard_output)
        exit_event, progress = self._follow_process(process, request)
        while progress is not None and not self._signals.received_signals & TERMINATING_SIGNALS:
            restart_request = msgspec.structs.replace(request, progress=progress)
            process = CellProcess(self._servers, [])
            process.wait_for_start()
            exit_event, progress = self._follow_process(process, restart_request)
        received_signals = self._signals.received_signals
        if progress is not None:  # A signal prevented the restart, so it counts as the cause of the exit.
            exit_event = events.ProcessExited(-min(received_signals & TERMINATING_SIGNALS), 0)
        if self._exit_status is None and exit_event.status == -signal.SIGINT:
            self._end_run(events.RunEnded("interrupted"))
        elif self._exit_status is None:
            error = self._record.fail_running_cell(exit_event)
            self._end_run(events.RunEnded("error", f"{error}. {_SAVED_WORK_NOTICE}"))
        elif exit_event.status:
            self._terminal.write_line(f"Error: After the run, the cell process {exit_event.describe()}")
        self._terminal.flush_streams()
        if write_error := self._terminal.write_error:
            self._terminal.write_line(f"Error: {write_error}")
            self._terminal.flush_streams()
        if -exit_event.status in received_signals - {signal.SIGINT}:
            return exit_event.status
        return self._exit_status or int(bool(exit_event.status or write_error))

    def _follow_process(
        self, process: CellProcess, request: RunRequest
    ) -> tuple[events.ProcessExited, bytes | None]:
        """Handle the events of `process`. Return its exit and, if it requested a restart, its progress."""
        self._signals.process_id, progress = process.process_id, None
        threading.Thread(target=self._report_exit, args=[process], daemon=True).start()
        with contextlib.ExitStack() as descriptors, contextlib.ExitStack() as request_pipe:
            descriptors.callback(os.close, process.event_reader)
            descriptors.callback(os.close, process.lifeline_writer)
            request_pipe.callback(os.close, process.request_writer)
            spools = [descriptors.enter_context(_create_shared_spool()) for _ in STREAM_NAMES]
            request = msgspec.structs.replace(request, spool_paths=[spool.file.name for spool in spools])
            with contextlib.suppress(BrokenPipeError):  # ProcessExited follows.
                write_message(process.request_writer, request)
            for batch in read_event_batches(process.event_reader):
                for event in batch:
                    match event:
                        case events.SignalHandled():
                            self._signals.reported_counts[event.signal_number] += 1
                        case events.RestartRequested():
                            progress = event.progress
                        case events.RunEnded():
                            self._end_run(event)
                            request_pipe.close()
                            self._start_servers(event)
                        case events.SpoolRead():
                            spools[event.spool_index].offset = event.offset
                        case events.ProcessExited():
                            if progress is None and self._exit_status is None:
                                self._report_unread_output(spools)
                            return event, progress
                        case _:
                            self._report_event(event)
                self._terminal.flush_streams()
        raise AssertionError("the event pipe ended without ProcessExited")

    def _start_servers(self, event: events.RunEnded) -> None:
        """Prepare for the next run. Starting them earlier would take CPU time from this one."""
        if self._servers and event.outcome == "completed":
            with contextlib.suppress(OSError):
                self._servers.start_server()
            if event.preloadable_modules and get_mode() == "libraries":
                # A run that executed nothing says nothing about the next edit.
                replaces_server = bool(self._record.report.count_cells("executed"))
                with contextlib.suppress(OSError):
                    self._servers.start_server(
                        self._notebook_path, event.preloadable_modules, replaces_server
                    )

    def _report_event(self, event: events.Event) -> None:
        self._record.handle_event(event)
        self._terminal.handle_event(event)

    def _report_unread_output(self, spools: list[Spool]) -> None:
        for name, spool in zip(STREAM_NAMES, spools, strict=True):
            # A surviving subprocess may keep writing.
            size = os.fstat(spool.file.fileno()).st_size - spool.offset
            if text := os.pread(spool.file.fileno(), size, spool.offset).decode(errors="replace"):
                self._report_event(events.OutputProduced(Message("stream", {"name": name, "text": text})))

    def _report_exit(self, process: CellProcess) -> None:
        """A fork of the cell process may keep the event pipe open, so its end cannot mark the exit."""
        exit_event = events.ProcessExited(*process.wait_for_exit())
        self._signals.handle_exit()
        write_message(process.event_writer, exit_event)
        os.close(process.event_writer)

    def _end_run(self, event: events.RunEnded) -> None:
        self._report_event(event)
        report = self._record.report
        report.wall_s = time.monotonic() - self._start_time
        self._exit_status = _EXIT_STATUSES[event.outcome] or int(bool(report.count_cells("failed")))
        if event.outcome == "interrupted":
            lines = [f"Interrupted. {_SAVED_WORK_NOTICE}"]
        elif event.outcome == "completed":
            lines = [_PENDING_NOTICE] * event.is_pending + [_summarize_run(report)]
        else:
            lines = [f"Error: {event.error}"]
        try:
            if report.name:
                self._write_files()
        except InvalidInputError as error:
            lines.append(f"Error: {error}")
            self._exit_status = _EXIT_STATUSES["bad_input"]
        for line in lines:
            self._terminal.write_line(line)
        self._terminal.flush_streams()

    def _write_files(self) -> None:
        self._terminal.flush_streams()  # A path may name standard output.
        if self._output_path:
            write_file_atomically(self._output_path, self._record.encode_notebook())
        if self._report_path:
            text = json.dumps(msgspec.to_builtins(self._record.report), indent=2, ensure_ascii=False)
            write_file_atomically(self._report_path, f"{text}\n".encode(errors="backslashreplace"))


@contextlib.contextmanager
def _create_shared_spool() -> Iterator[Spool]:
    with tempfile.NamedTemporaryFile("rb", prefix="recell-output-", delete=False) as file:
        try:
            yield Spool(file)
        finally:
            with contextlib.suppress(FileNotFoundError):  # The cell process unlinks it when it starts.
                os.unlink(file.name)


def _summarize_run(report: RunReport) -> str:
    statuses = ["executed", "restored", *filter(report.count_cells, ("replayed", "failed", "skipped"))]
    counts = ", ".join(f"{report.count_cells(status)} {status}" for status in statuses)
    checkpoint = f"; checkpoint {report.checkpoint[:12]}" if report.checkpoint else ""
    copies = " (one copy)" if checkpoint and report.copy_count == 1 else ""
    return f"{report.name}: {counts} in {format_duration(report.wall_s)}{checkpoint}{copies}"
