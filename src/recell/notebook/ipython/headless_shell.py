"""The shell of `recell run`. It produces the messages that ipykernel would, without a kernel process."""

import codecs
import contextlib
import io
import os
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from IPython.core.displayhook import DisplayHook
from IPython.core.displaypub import DisplayPublisher
from traitlets.config import Config

from recell.fingerprint.shell_streams import shell_streams
from recell.notebook.ipython.standard_input import StandardInputWatch, observe_standard_input
from recell.notebook.ipython.tracked_shell import TrackedShell
from recell.notebook.outputs import convert_to_json
from recell.notebook.spools import Spool


class HeadlessShell(TrackedShell):
    """`on_message` receives each output message as it is produced."""

    on_message: Callable[[str, dict[str, Any]], None]

    @classmethod
    def create(
        cls, on_message: Callable[[str, dict[str, Any]], None], spools: Sequence[Spool] = ()
    ) -> "HeadlessShell":
        """`spools` are those of standard output and standard error. By default they are private files."""
        observe_standard_input()
        shell = cls.instance(
            spools=spools or (Spool.create(), Spool.create()),
            config=Config({"HistoryManager": {"enabled": False}}),
            displayhook_class=_ResultHook,
            display_pub_class=_Publisher,
            colors="nocolor",
        )
        shell.on_message = on_message
        # The kernel's commands repair the order of execution, which is always top to bottom here.
        shell.register_magic_function(lambda line: None, "line", "recell")
        return shell

    def __init__(self, spools: Sequence[Spool], **options: Any) -> None:
        self._streams = [
            _CapturedStream(self, "stdout", 1, spools[0]),
            _CapturedStream(self, "stderr", 2, spools[1]),
        ]
        shell_streams.update((stream.name, stream) for stream in self._streams)
        self._standard_input_watch = StandardInputWatch()
        super().__init__(**options)

    def attach_process(
        self, on_message: Callable[[str, dict[str, Any]], None], spools: Sequence[Spool]
    ) -> None:
        """Continue in a fork that has other standard streams, with arguments as for `create`."""
        self.on_message, self._standard_input_watch = on_message, StandardInputWatch()
        for stream, spool in zip(self._streams, spools, strict=True):
            stream.attach_process(spool)

    async def run_code(self, *arguments: Any, **options: Any) -> Any:
        try:
            return await super().run_code(*arguments, **options)
        finally:
            self._standard_input_watch.record_reads()

    @contextlib.contextmanager
    def capture_streams(self) -> Iterator[None]:
        """Record standard output and error, including what C libraries and subprocesses write."""
        with self._streams[0].redirect_output(), self._streams[1].redirect_output():
            yield

    def set_input_history(self, sources: list[str]) -> None:
        """Make the next cell follow `sources`, whether or not they executed in this shell."""
        history: Any = self.history_manager
        history.input_hist_raw[1:] = history.input_hist_parsed[1:] = sources
        self.execution_count = len(sources) + 1

    def record_message(self, message_type: str, content: dict[str, Any]) -> None:
        if message_type != "stream":
            self.flush_outputs()
            content = convert_to_json(content)
        super().record_message(message_type, content)
        if self.muted_recorder is None:
            self.on_message(message_type, content)

    def flush_outputs(self) -> None:
        for stream in self._streams:
            stream.flush()

    def init_completer(self) -> None:
        """Skip completion, whose imports are slow."""

    def enable_gui(self, gui: str | None = None) -> None:
        """There is no event loop to integrate with."""

    def ask_exit(self) -> None:
        raise SystemExit

    def _showtraceback(self, etype: Any, evalue: Any, stb: list[str]) -> None:
        self.record_message("error", {"ename": etype.__name__, "evalue": str(evalue), "traceback": stb})


class _ResultHook(DisplayHook):
    shell: Any

    def write_output_prompt(self) -> None:
        pass

    def write_format_data(self, format_dict: dict[str, Any], md_dict: Any = None) -> None:
        self.shell.record_message("execute_result", {"data": format_dict, "metadata": md_dict or {}})


class _Publisher(DisplayPublisher):
    def publish(self, data: Any, metadata: Any = None, *arguments: Any, **options: Any) -> None:
        content = {"data": data, "metadata": metadata or {}, "transient": options.get("transient") or {}}
        self.shell.record_message("update_display_data" if options.get("update") else "display_data", content)

    def clear_output(self, wait: bool = False) -> None:
        self.shell.record_message("clear_output", {"wait": wait})


class _CapturedStream(io.TextIOBase):
    """Replaces one standard stream. Writes to its file descriptor go to a file that `flush` drains."""

    encoding = "utf-8"

    def __init__(self, shell: HeadlessShell, name: str, descriptor: int, spool: Spool) -> None:
        self.name = name
        self._shell = shell
        self._descriptor = descriptor
        self._decoder = codecs.getincrementaldecoder(self.encoding)("replace")
        self.attach_process(spool)
        self._lock = threading.RLock()
        self._cell_stream: object = self  # As in Jupyter, a cell can replace it for the following cells.

    def attach_process(self, spool: Spool) -> None:
        self._spool, self._process_id = spool, os.getpid()

    @contextlib.contextmanager
    def redirect_output(self) -> Iterator[None]:
        original_stream, original_descriptor = getattr(sys, self.name), os.dup(self._descriptor)
        original_stream.flush()
        os.dup2(self._spool.file.fileno(), self._descriptor)
        setattr(sys, self.name, self._cell_stream)
        try:
            yield
        finally:
            original_stream.flush()
            self._cell_stream = getattr(sys, self.name)
            setattr(sys, self.name, original_stream)
            os.dup2(original_descriptor, self._descriptor)
            os.close(original_descriptor)
            self.flush()

    def write(self, text: str) -> int:
        if not isinstance(text, str):
            raise TypeError(f"write() argument must be str, not {type(text).__name__}")
        if os.getpid() != self._process_id:
            self._spool.file.write(text.encode(errors="replace"))
        elif text:
            with self._lock:
                self.flush()
                self._shell.record_message("stream", {"name": self.name, "text": str.__str__(text)})
        return len(text)

    def flush(self) -> None:
        if os.getpid() != self._process_id or self._spool.file.closed:
            return
        with self._lock:
            for data in self._spool.read_new_data():
                self._shell.record_message("stream", {"name": self.name, "text": self._decoder.decode(data)})

    def fileno(self) -> int:
        return self._descriptor

    def writable(self) -> bool:
        return True
