"""The output notebook and the report of a `recell run`, as a function of its events."""

import itertools
import time

from recell.notebook import events
from recell.notebook.document import Document
from recell.notebook.outputs import OutputConverter, OutputRecorder
from recell.notebook.records import Message
from recell.notebook.report import CellReport, RunReport
from recell.notebook.widget_state import build_widget_metadata

_EXIT_ERROR_NAME = "ProcessExited"


class RunRecord:
    """`document` has no outputs at first."""

    def __init__(self, document: Document) -> None:
        self.report = RunReport("", cells=[CellReport(index + 1) for index in range(len(document.sources))])
        self._document = document
        self._messages: dict[int, list[Message]] = {}
        # The cell that is being looked up or executed, and its outputs until they are recorded.
        self._running_cell: CellReport | None = None
        self._start_time, self._partial_outputs = 0.0, OutputRecorder()

    def handle_event(self, event: events.Event) -> None:
        report = self.report
        match event:
            case events.RunStarted():
                report.name = event.name
            case events.Notice() if event.text not in report.notices:
                report.notices.append(event.text)
            case events.LookupStarted():
                self._running_cell = CellReport(event.index, "failed")
                self._start_time, self._partial_outputs = time.monotonic(), OutputRecorder()
            case events.ExecutionStarted():
                self._running_cell = CellReport(event.index, "failed", event.reason)
                report.cells[event.index - 1] = self._running_cell
            case events.OutputProduced(message):
                self._partial_outputs.add_message(message.type, message.content)
            case events.OutputsRecorded():
                self._messages[event.index] = event.messages
            case events.CellFinished():
                report.cells[event.report.index - 1] = event.report
                self._running_cell = None
            case events.CellReplayed():
                cell = report.cells[event.index - 1]
                if cell.status == "restored":
                    cell.status, cell.reason, cell.saved_s = "replayed", event.reason, 0.0
                cell.wall_s += event.duration
            case events.RunEnded():
                report.checkpoint, report.import_s = event.checkpoint, event.import_s
                report.copy_count = event.copy_count

    def fail_running_cell(self, event: events.ProcessExited) -> str:
        """Record that the process ended before the run did, and return a sentence without a full stop."""
        if (cell := self._running_cell) is None:
            self.report.notices.append(error := f"Outside any cell, the cell process {event.describe()}")
            return error
        error = f"The process of cell {cell.index} {event.describe()}"
        cell.error, cell.wall_s = f"{_EXIT_ERROR_NAME}: {error}", time.monotonic() - self._start_time
        self._partial_outputs.add_message(
            "error", {"ename": _EXIT_ERROR_NAME, "evalue": error, "traceback": [cell.error]}
        )
        self.report.cells[cell.index - 1], self._messages[cell.index] = (
            cell,
            self._partial_outputs.get_messages(),
        )
        return error

    def encode_notebook(self) -> bytes:
        converter, cells = OutputConverter(), self._document.code_cells
        for index, messages in sorted(self._messages.items()):
            cells[index - 1].update(
                outputs=converter.convert_messages(messages, index), execution_count=index
            )
        self._document.data["metadata"] |= build_widget_metadata(itertools.chain(*self._messages.values()))
        return self._document.encode()
