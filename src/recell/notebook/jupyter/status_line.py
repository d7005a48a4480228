"""The line under a cell: its progress while it runs, then whether it was restored or why it executed.

The kernel cannot correct a line after a page reload or a restart: the front end then keeps the output but
forgets its display id. So a progress line states its own time, and expires in the browser. A CSS animation,
which every update restarts, replaces it with a statement about the past. That needs no script or extension.
"""

import asyncio
import contextlib
import html
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import msgspec

from recell.client.session import find_session
from recell.client.task_log import TaskCounts, TaskLog
from recell.cluster.store_router import MIN_OUTAGE_DURATION
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.progress import describe_outage, describe_progress
from recell.notebook.records import Message
from recell.notebook.report import CellReport
from recell.tracing.files.activity import describe_file_activity
from recell.tracing.scope import suspend_thread

REFRESH_INTERVAL = 0.25
# Seconds without an update after which a browser hides a progress line.
PROGRESS_LIFETIME = 3

_STYLE = "color: var(--jp-ui-font-color2, #777); font: 11px var(--jp-ui-font-family, sans-serif)"
_NOTICE_STYLE = "color: var(--jp-warn-color0, #b35900); white-space: pre-wrap"
_HIDDEN_STYLE = "visibility: hidden; font-size: 0"
_KEYFRAMES = (
    f"@keyframes recell-hide {{ to {{ {_HIDDEN_STYLE} }} }} "
    "@keyframes recell-show { to { visibility: visible; font-size: 1em } }"
)


class StatusLine:
    """One updatable display of the current request. Its metadata has the cell's report under `recell`.

    Unless it `is_enabled`, it shows only notices and outages.
    """

    def __init__(self, shell: KernelShell, is_enabled: bool) -> None:
        self.notices: list[str] = []
        self.tasks: TaskLog | None = None
        self._shell = shell
        self._is_enabled = is_enabled
        self._request, self._hides_outputs = shell.parent_header, shell.hides_outputs
        self._display_id = ""
        self._first_failure = ""
        self._list_pending_notices: Callable[[], list[str]] = list
        self._is_finished = threading.Event()
        self._lock = threading.Lock()

    def start_progress(
        self, loop: asyncio.AbstractEventLoop, list_pending_notices: Callable[[], list[str]] = list
    ) -> None:
        """Show the progress of file checks and of `tasks`, until `finish`. `loop` runs on another thread."""
        self._list_pending_notices = list_pending_notices
        asyncio.run_coroutine_threadsafe(self._refresh_progress(), loop)

    def show_progress(self, tasks: TaskLog | None, elapsed: float) -> None:
        counts = tasks.get_counts() if tasks else TaskCounts()
        if tasks and counts.failed and not self._first_failure:
            self._first_failure = tasks.describe_first_failure()
        saved_tasks = f", when {counts.executed + counts.reused:,} of {counts.submitted:,} tasks were saved"
        text = describe_progress(tasks, elapsed) if self._is_enabled else describe_outage()
        self.show_expiring_text(text, saved_tasks if counts.submitted else "")

    def show_expiring_text(self, text: str, expired_suffix: str = "") -> None:
        """Show `text` for PROGRESS_LIFETIME, and then the present time followed by `expired_suffix`."""
        timestamp = time.strftime("%Y-%m-%d %H:%M:%S %Z")
        text = text and f"{text} (as of {timestamp})"
        expired_text = (
            f"No update since {timestamp}{expired_suffix}. "
            "For the present state, run %recell status, or `recell status` in a terminal."
        )
        timing = f"0s {PROGRESS_LIFETIME}s forwards"
        markup = text and (
            f"<style>{_KEYFRAMES}</style>"
            f'<span style="animation: recell-hide {timing}">{html.escape(text)}</span> '
            f'<span style="{_HIDDEN_STYLE}; animation: recell-show {timing}">{expired_text}</span>'
        )
        notices = list(filter(None, [*self._list_pending_notices(), self._first_failure]))
        with self._lock:
            if not self._is_finished.is_set():
                self._display_line(text, markup, notices, {})

    def finish(self, text: str = "", report: CellReport | None = None) -> None:
        """Show the final `text` and the notices. With neither, nothing stays visible."""
        with self._lock:
            self._is_finished.set()
            text = text if self._is_enabled else ""
            self._display_line(text, html.escape(text), self.notices, msgspec.to_builtins(report) or {})

    def publish_outputs(self, messages: Iterable[Message]) -> None:
        """Add `messages` to the outputs of the request, also after it has ended."""
        for message in () if self._hides_outputs else messages:
            self._shell.publish_message(message, self._request)

    async def _refresh_progress(self) -> None:
        start_time = time.monotonic()
        while not self._is_finished.is_set():
            await asyncio.sleep(REFRESH_INTERVAL)
            has_news = (self.tasks and self.tasks.batches) or self._list_pending_notices()
            if self._display_id or has_news or describe_file_activity() or describe_outage():
                self.show_progress(self.tasks, time.monotonic() - start_time)

    def _display_line(self, text: str, markup: str, notices: list[str], metadata: dict[str, Any]) -> None:
        if not (text or notices or self._display_id):
            return
        markup += "".join(f'<div style="{_NOTICE_STYLE}">{html.escape(notice)}</div>' for notice in notices)
        content = {
            "data": {
                "text/plain": "\n".join(f"[recell] {line}" for line in [text, *notices] if line),
                "text/html": f'<div class="recell" style="{_STYLE}">{markup}</div>',
            },
            "metadata": {"recell": metadata},
        }
        message_type = "update_display_data" if self._display_id else "display_data"
        self._display_id = self._display_id or os.urandom(16).hex()
        content["transient"] = {"display_id": self._display_id}
        self._shell.publish_message(Message(message_type, content), self._request)


@contextlib.contextmanager
def report_slow_connection(shell: KernelShell) -> Iterator[None]:
    """Show a line while the cluster does not answer a kernel that may not have a session yet."""
    line, is_finished, start_time = StatusLine(shell, is_enabled=False), threading.Event(), time.monotonic()

    def refresh_line() -> None:
        suspend_thread()
        while not is_finished.wait(REFRESH_INTERVAL):
            is_slow = find_session() is None and time.monotonic() - start_time >= MIN_OUTAGE_DURATION
            line.show_expiring_text("the cluster has not answered yet" if is_slow else describe_outage())

    threading.Thread(target=refresh_line, name="recell-progress", daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()
        line.finish()
