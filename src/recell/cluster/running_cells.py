"""The cells that clients are executing. This is for display only, so store nodes keep it in memory."""

import time

import msgspec
from msgspec.structs import replace

from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method


class CellStatus(msgspec.Struct, frozen=True):
    """`cell` is a label such as "3 of 15" or "[7]". The integers count tasks. The store node sets `user`."""

    notebook: str
    cell: str
    elapsed_s: float
    submitted: int
    executed: int
    reused: int
    failed: int
    user: str = ""

    def describe_tasks(self) -> str:
        if not self.submitted:
            return "no tasks"
        failures = f", {self.failed:,} failed" if self.failed else ""
        return (
            f"{self.executed + self.reused:,} of {self.submitted:,} tasks saved "
            f"({self.reused:,} reused, {self.executed:,} executed){failures}"
        )


REPORT_CELLS = Method("cells.report", list[CellStatus], None)
"""Replaces the cells of the sender's connection."""
LIST_CELLS = Method("cells.list", None, list[CellStatus])


class RunningCellService:
    """A report lasts as long as its connection, so a killed client leaves no cell behind."""

    def __init__(self) -> None:
        self._reports: dict[Connection, tuple[float, list[CellStatus]]] = {}

    def register(self, server: HandlerTable) -> None:
        server.register(REPORT_CELLS, self._record_report)
        server.register(LIST_CELLS, self._list_cells)

    def _record_report(self, cells: list[CellStatus], peer: Connection) -> None:
        if peer not in self._reports:
            peer.add_close_callback(lambda: self._reports.pop(peer))
        self._reports[peer] = (time.monotonic(), cells)

    def _list_cells(self, request: None, peer: Connection) -> list[CellStatus]:
        return [
            replace(
                cell, user=client.identity.user, elapsed_s=cell.elapsed_s + time.monotonic() - report_time
            )
            for client, (report_time, cells) in self._reports.items()
            for cell in cells
        ]
