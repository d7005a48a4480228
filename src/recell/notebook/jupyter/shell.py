"""The kernel's shell, which records the output messages that ipykernel sends."""

import contextlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, ClassVar

import IPython.core.history
from ipykernel.zmqshell import ZMQInteractiveShell

from recell.notebook.ipython.tracked_shell import TrackedShell
from recell.notebook.outputs import WIDGET_MIME_TYPE, convert_to_json
from recell.notebook.records import Message

_OUTPUT_TYPES = {"stream", "display_data", "update_display_data", "execute_result", "error", "clear_output"}


class KernelShell(TrackedShell, ZMQInteractiveShell):
    """Records the outputs whose parent is the request `recorded_request_id`.

    `executed_scripts` has the text of the files that ran before the first request. Construction initializes
    `preloaded_instance`, if a server has made one. The history continues `inherited_session`, unless it is 0.
    """

    preloaded_instance: ClassVar["KernelShell | None"] = None
    inherited_session: ClassVar[int] = 0

    def __new__(cls, **options: Any) -> "KernelShell":
        return cls.preloaded_instance or super().__new__(cls, **options)

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.recorded_request_id: str | None = None
        self.executed_scripts: list[str] = []
        self.hides_outputs = False
        self._send_message = self.kernel.session.send
        self.kernel.session.send = self._intercept_message
        # The history's thread prints errors, such as a locked database, which the running cell would save.
        vars(IPython.core.history)["print"] = self._log_history_error

    def init_history(self) -> None:
        """A session for each process of one kernel would make `%history ~1/` refer to an empty one."""
        manager_class: Any = IPython.core.history.HistoryManager
        new_session = manager_class.new_session
        if self.inherited_session:
            manager_class.new_session = lambda manager: setattr(
                manager, "session_number", self.inherited_session
            )
        try:
            super().init_history()  # type: ignore[no-untyped-call]
        finally:
            manager_class.new_session = new_session

    @contextlib.contextmanager
    def hide_outputs(self, source: str) -> Iterator[None]:
        """Record the outputs of the nested cell `source` as if it ran by itself, and show only errors."""
        history: Any = self.history_manager
        # The display hook looks for a trailing semicolon in the last input.
        history.input_hist_parsed.append(source)
        self.hides_outputs = True
        try:
            yield
        finally:
            self.hides_outputs = False
            history.input_hist_parsed.pop()

    def publish_message(self, message: Message, parent: dict[str, Any]) -> None:
        """Send `message` as an output of the request `parent`, without recording it."""
        self._send_message(self.kernel.iopub_socket, message.type, message.content, parent)

    def replay_messages(self, messages: Iterable[Message], execution_count: int) -> None:
        """Send saved outputs. A saved widget has no model in this kernel, so it is shown as its text."""
        for message in () if self.hides_outputs else messages:
            content = dict(message.content)
            if "data" in content:
                content["data"] = {
                    key: value for key, value in content["data"].items() if key != WIDGET_MIME_TYPE
                }
            if message.type == "execute_result":
                content["execution_count"] = execution_count
                if self.history_manager and "text/plain" in content["data"]:
                    self.history_manager.output_hist_reprs[execution_count] = content["data"]["text/plain"]
            self.publish_message(Message(message.type, content), self.parent_header)

    def safe_execfile(self, fname: Any, *arguments: Any, **options: Any) -> None:
        self._record_script(fname)
        super().safe_execfile(fname, *arguments, **options)  # type: ignore[no-untyped-call]

    def safe_execfile_ipy(self, fname: Any, *arguments: Any, **options: Any) -> None:
        self._record_script(fname)
        super().safe_execfile_ipy(fname, *arguments, **options)  # type: ignore[no-untyped-call]

    def _record_script(self, path: str) -> None:
        if self.recorded_request_id is None:
            with contextlib.suppress(OSError):  # IPython reports it.
                self.executed_scripts.append(Path(path).expanduser().read_text(errors="backslashreplace"))

    def _log_history_error(self, *parts: object) -> None:
        self.kernel.log.warning(" ".join(map(str, parts)))

    def _intercept_message(
        self,
        stream: Any,
        msg_or_type: Any,
        content: Any = None,
        parent: Any = None,
        *arguments: Any,
        **options: Any,
    ) -> Any:
        if isinstance(msg_or_type, str):
            fields = msg_or_type, content, parent or {}
        else:
            fields = msg_or_type["header"]["msg_type"], msg_or_type["content"], msg_or_type["parent_header"]
        message_type, message_content, request = fields
        if (
            message_type in _OUTPUT_TYPES
            and request.get("header", request).get("msg_id", "") == self.recorded_request_id
        ):
            self.record_message(message_type, convert_to_json(message_content))
            if self.muted_recorder or (self.hides_outputs and message_type != "error"):
                return None
        return self._send_message(stream, msg_or_type, content, parent, *arguments, **options)
