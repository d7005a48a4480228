"""The output notebook and the report of a `recell run`, as a function of its events."""

import itertools

from recell.notebook import events
from recell.notebook.document import Document
from recell.notebook.outputs import OutputConverter
from recell.notebook.records import Message
from recell.notebook.report import CellReport, RunReport
from recell.notebook.widget_state import build_widget_metadata


class RunRecord:
    """`document` has no outputs at first."""

    def __init__(self, document: Document) -> None:
        self.report = RunReport("", cells=[CellReport(index + 1) for index in range(len(document.sources))])
        self._document = document
        self._messages: dict[int, list[Message]] = {}

    def handle_event(self, event: events.Event) -> None:
        report = self.report
        match event:
            case events.RunStarted():
                report.name = event.name
            case events.Notice() if event.text not in report.notices:
                report.notices.append(event.text)
            case events.ExecutionStarted():
                report.cells[event.index - 1] = CellReport(event.index, "failed", event.reason)
            case events.OutputsRecorded():
                self._messages[event.index] = event.messages
            case events.CellFinished():
                report.cells[event.report.index - 1] = event.report
            case events.CellReplayed():
                cell = report.cells[event.index - 1]
                if cell.status == "restored":
                    cell.status, cell.reason, cell.saved_s = "replayed", event.reason, 0.0
                cell.wall_s += event.duration
            case events.RunEnded():
                report.checkpoint, report.import_s = event.checkpoint, event.import_s

    def encode_notebook(self) -> bytes:
        converter, cells = OutputConverter(), self._document.code_cells
        for index, messages in sorted(self._messages.items()):
            cells[index - 1].update(
                outputs=converter.convert_messages(messages, index), execution_count=index
            )
        self._document.data["metadata"] |= build_widget_metadata(itertools.chain(*self._messages.values()))
        return self._document.encode()
