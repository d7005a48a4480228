"""The line under a cell: its progress while it runs, then whether it was restored or why it executed."""

import asyncio
import html
import os
import threading
import time
from typing import Any

import msgspec

from recell.client.task_log import TaskLog
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.records import Message
from recell.notebook.report import CellReport, describe_progress
from recell.tracing.files.activity import describe_file_activity

REFRESH_INTERVAL = 0.25

_STYLE = "color: var(--jp-ui-font-color2, #777); font: 11px var(--jp-ui-font-family, sans-serif)"
_NOTICE_STYLE = "color: var(--jp-warn-color0, #b35900)"


class StatusLine:
    """One updatable display of the current request. Its metadata has the cell's report under `recell`."""

    def __init__(self, shell: KernelShell, is_enabled: bool) -> None:
        self.notices: list[str] = []
        self.tasks: TaskLog | None = None
        self._shell = shell
        self._is_enabled = is_enabled
        self._request = shell.parent_header
        self._display_id = ""
        self._is_finished = threading.Event()
        self._lock = threading.Lock()

    def start_progress(self, loop: asyncio.AbstractEventLoop) -> None:
        """Show the progress of file checks and of `tasks`, until `finish`. `loop` runs on another thread."""
        if self._is_enabled:
            asyncio.run_coroutine_threadsafe(self._refresh_progress(), loop)

    def show_progress(self, tasks: TaskLog | None, elapsed: float) -> None:
        with self._lock:
            if self._is_enabled and not self._is_finished.is_set():
                self._display_text(describe_progress(tasks, elapsed), {})

    def finish(self, text: str = "", report: CellReport | None = None) -> None:
        """Show the final `text` and the notices. With neither, nothing stays visible."""
        with self._lock:
            self._is_finished.set()
            text = text if self._is_enabled else ""
            if text or self.notices or self._display_id:
                self._display_text(text, msgspec.to_builtins(report) or {})

    async def _refresh_progress(self) -> None:
        start_time = time.monotonic()
        while not self._is_finished.is_set():
            await asyncio.sleep(REFRESH_INTERVAL)
            if (
                self._display_id
                or describe_file_activity()
                or (self.tasks and self.tasks.get_counts().submitted)
            ):
                self.show_progress(self.tasks, time.monotonic() - start_time)

    def _display_text(self, text: str, metadata: dict[str, Any]) -> None:
        notices = "".join(
            f'<div style="{_NOTICE_STYLE}">{html.escape(notice)}</div>' for notice in self.notices
        )
        content = {
            "data": {
                "text/plain": "\n".join(f"[recell] {line}" for line in [text, *self.notices] if line),
                "text/html": f'<div class="recell" style="{_STYLE}">{html.escape(text)}{notices}</div>',
            },
            "metadata": {"recell": metadata},
        }
        message_type = "update_display_data" if self._display_id else "display_data"
        self._display_id = self._display_id or os.urandom(16).hex()
        content["transient"] = {"display_id": self._display_id}
        self._shell.publish_message(Message(message_type, content), self._request)
