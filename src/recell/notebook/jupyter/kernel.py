"""The kernel class: ipykernel, with each cell restored or executed by an InteractiveEngine."""

import contextlib
import functools
import os
import re
import signal
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from ipykernel.ipkernel import IPythonKernel
from traitlets import Type

from recell.formats.volatility import VolatileKind
from recell.notebook.cell_execution import CellExecution
from recell.notebook.cell_sequence import Step
from recell.notebook.cell_source import CellSource
from recell.notebook.jupyter.interactive_engine import CellRequest, InteractiveEngine
from recell.notebook.jupyter.launched_kernel import LauncherConnection
from recell.notebook.jupyter.magic_cells import is_magic_cell
from recell.notebook.jupyter.magics import RecellMagic
from recell.notebook.jupyter.pending_session import PendingSession
from recell.notebook.jupyter.request_queue import RequestQueue
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.jupyter.startup_code import StartupCode
from recell.notebook.jupyter.status_line import StatusLine, report_slow_connection
from recell.notebook.libraries.shell_settings import read_shell_settings
from recell.notebook.outputs import OutputRecorder
from recell.notebook.report import CellReport
from recell.tracing.scope import mark_volatile
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.tracer import install_hooks

# The front end's first requests are answered within this many seconds.
PREPARATION_DELAY = 0.1

# A page load asks it for the state of all widgets, which runs no callback.
_WIDGET_CONTROL_TARGET = "jupyter.widget.control"
_SUBSHELLS = "kernel subshells"
_IDENTIFIER = re.compile(r"(?<![\w.])[^\W\d]\w*")


def _build_error_reply(error: BaseException, index: int) -> dict[str, Any]:
    details = {"ename": type(error).__name__, "evalue": str(error), "traceback": []}
    return {"status": "error", "execution_count": index, **details}


class RecellKernel(IPythonKernel):
    """Starts connecting to the cluster at once. A connection error appears under the first cell."""

    implementation = "recell"
    shell_class = Type(KernelShell)
    shell: KernelShell

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)  # type: ignore[no-untyped-call]
        self.shows_status = os.environ.get("RECELL_STATUS") != "off"
        self._notebook = SavedNotebook(os.getcwd())
        self._supervisor = Supervisor.start_if_supported()
        self._launcher: LauncherConnection | None = getattr(self.parent, "launcher", None)
        self._pending_session = PendingSession(os.getcwd(), self._notebook.path)
        self._interactive: InteractiveEngine | None = None
        self._requests = RequestQueue()
        self._has_early_interrupt = False
        self._startup_code = StartupCode(self.shell)
        self._magic = RecellMagic(self)
        self.shell.register_magic_function(self._magic.run_command, "line", "recell")
        for name in ("comm_open", "comm_msg", "comm_close"):
            self.shell_handlers[name] = functools.partial(self._handle_comm, self.shell_handlers[name])
        self.shell.Completer.custom_matchers.append(self._match_unloaded_names)

    def start(self) -> None:
        self._startup_code.capture_effects(self.parent)
        super().start()  # type: ignore[no-untyped-call]
        self.io_loop.call_later(PREPARATION_DELAY, self._prepare_first_cell)
        if self._launcher:
            self._launcher.report_start(self.shell, self._notebook, bool(self._startup_code.settings))

    @property
    def kernel_info(self) -> dict[str, Any]:
        """Subshells are not offered: only one execution at a time can be observed."""
        info: dict[str, Any] = super().kernel_info
        return info | {
            "supported_features": [item for item in info["supported_features"] if item != _SUBSHELLS]
        }

    async def create_subshell_request(self, socket: Any, ident: Any, parent: Any) -> None:
        error = NotImplementedError(
            "The recell kernel has no subshells, because it observes one cell at a time"
        )
        if self.session is not None:
            self.session.send(socket, "create_subshell_reply", _build_error_reply(error, 0), parent, ident)

    async def shell_channel_thread_main(self, message: Any) -> None:
        with contextlib.suppress(Exception):  # ipykernel reports an invalid message.
            self._requests.add_message(self.session, message)
        await super().shell_channel_thread_main(message)  # type: ignore[no-untyped-call]

    def pre_handler_hook(self) -> None:
        """Defer SIGINT until `do_execute`, or ipykernel would skip the cell and send no reply."""
        self._has_early_interrupt = False
        if self.get_parent("shell")["header"]["msg_type"] == "execute_request":  # type: ignore[no-untyped-call]
            self.saved_sigint_handler = signal.signal(signal.SIGINT, self._record_early_interrupt)
        else:
            super().pre_handler_hook()  # type: ignore[no-untyped-call]

    def get_interactive_engine(self) -> InteractiveEngine:
        if self._interactive is None:
            with report_slow_connection(self.shell):
                self._interactive = InteractiveEngine(
                    self.shell,
                    self._pending_session.get_session(),
                    self._notebook,
                    self._supervisor,
                    self._startup_code,
                    self._requests,
                )
        return self._interactive

    @contextlib.contextmanager
    def _track_cell(
        self, source: CellSource, index: int, cell_id: str, shows_status: bool
    ) -> Iterator[CellReport]:
        """Restore or record the cell that the shell runs inside this context."""
        shell = self.shell
        status_line = StatusLine(shell, shows_status)
        request = CellRequest(source, cell_id, CellReport(index), status_line, self._end_trial)

        def begin_cell() -> CellExecution | None:
            return self.get_interactive_engine().begin_request(request)

        shell.output_recorder, shell.begin_cell = OutputRecorder(), begin_cell
        shell.recorded_request_id = shell.parent_header.get("header", {}).get("msg_id")
        try:
            yield request.report
        finally:
            has_begun, shell.begin_cell = shell.begin_cell is None, None
            if has_begun and self._interactive is not None:
                self._interactive.finish_request(request, shell.cell_error)

    async def execute_cell(
        self, source: CellSource, index: int, cell_id: str, shows_status: bool, **options: Any
    ) -> tuple[dict[str, Any], CellReport]:
        """Restore or execute `source`, and return its reply. `options` are those of `do_execute`."""
        expressions = options.pop("user_expressions", None)
        with self._track_cell(source, index, cell_id, shows_status) as report:
            reply = await super().do_execute(  # type: ignore[no-untyped-call]
                source.text, False, cell_id=cell_id or None, **options
            )
            if reply["payload"]:
                mark_volatile("sent a request to the front end")
        # A cell can also fail after its last statement.
        if report.status == "failed" and reply["status"] == "ok" and self.shell.cell_error:
            reply = _build_error_reply(self.shell.cell_error, index)
        if expressions and reply["status"] == "ok":  # The values of a restored cell are only now in effect.
            reply["user_expressions"] = self.shell.user_expressions(expressions)  # type: ignore[no-untyped-call]
        return reply, report

    async def do_execute(
        self,
        code: str,
        silent: bool,
        store_history: bool = True,
        user_expressions: dict[str, str] | None = None,
        allow_stdin: bool = False,
        *,
        cell_id: str | None = None,
        **options: Any,
    ) -> Any:
        source, index = CellSource(code), self.shell.execution_count
        options |= {
            "store_history": store_history,
            "user_expressions": user_expressions,
            "allow_stdin": allow_stdin,
        }
        try:
            signal.signal(signal.SIGINT, signal.default_int_handler)
            if self._launcher:
                self._launcher.begin_request()
            if self._has_early_interrupt:
                raise KeyboardInterrupt
            if not (silent or source.is_empty or is_magic_cell(code)):
                return (await self.execute_cell(source, index, cell_id or "", self.shows_status, **options))[
                    0
                ]
            if self._interactive is not None and not source.is_empty:
                self._interactive.queued_cells.discard_lookups()
            magic_lines: list[str] = []
            self._magic.pending_lines = magic_lines if is_magic_cell(code) else None
            try:
                reply = await super().do_execute(  # type: ignore[no-untyped-call]
                    source.text, silent, cell_id=cell_id, **options
                )
            finally:
                self._magic.pending_lines = None
            for line in magic_lines:
                await self._magic.execute_line(line, allow_stdin)
            return reply
        except (Exception, KeyboardInterrupt) as error:  # ipykernel would send no reply.
            self.shell.showtraceback()
            return _build_error_reply(error, index)
        finally:
            self._end_trial([])  # The request failed before its lookup.
            # It ignores SIGINT, which would also stop ipykernel from sending the reply.
            self.post_handler_hook()  # type: ignore[no-untyped-call]

    def do_complete(self, code: str, cursor_pos: int) -> Any:
        self._load_named_variables(code[:cursor_pos].rpartition("\n")[2])
        with self._observe_introspection(code[:cursor_pos]):
            return super().do_complete(code, cursor_pos)  # type: ignore[no-untyped-call]

    def do_inspect(self, code: str, cursor_pos: int, *arguments: Any, **options: Any) -> Any:
        self._load_named_variables(code)
        with self._observe_introspection(code):
            return super().do_inspect(code, cursor_pos, *arguments, **options)  # type: ignore[no-untyped-call]

    def do_shutdown(self, restart: bool) -> Any:
        if self._interactive is not None:
            self._interactive.checkpoints.close()
        self.shell.namespace.set_listener(self.shell.passive_listener)
        return super().do_shutdown(restart)  # type: ignore[no-untyped-call]

    def _publish_status(self, status: str, *arguments: Any, **options: Any) -> None:
        if not (status == "starting" and self._launcher and self._launcher.inherited_identity.session_id):
            super()._publish_status(status, *arguments, **options)  # type: ignore[no-untyped-call]

    def _record_early_interrupt(self, *_: object) -> None:
        self._has_early_interrupt = True

    def _end_trial(self, restored_steps: Sequence[Step]) -> None:
        if self._launcher:
            self._launcher.end_trial(restored_steps)

    def _handle_comm(self, handler: Callable[..., Any], *arguments: Any) -> Any:
        content, manager = arguments[-1]["content"], self.comm_manager
        comm = manager.comms.get(content.get("comm_id"))
        target = comm.target_name if comm else content.get("target_name")
        has_handler = target != _WIDGET_CONTROL_TARGET and (comm is not None or target in manager.targets)
        if has_handler and self._interactive is not None:
            self._interactive.idle_code.add_callbacks()
            mark_volatile("overlapped with a message from a widget")  # A cell may be in an `await`.
        return handler(*arguments)

    @contextlib.contextmanager
    def _observe_introspection(self, code: str) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.shell.use_listener(self.shell.passive_listener))
            if self._interactive is not None:
                stack.enter_context(
                    self._interactive.idle_code.observe_introspection(_IDENTIFIER.findall(code))
                )
            yield

    def _prepare_first_cell(self) -> None:
        """Initialize what depends neither on the cluster nor on the notebook, and so cannot be outdated."""
        install_hooks()
        read_shell_settings(self.shell)  # Creates the formatters.
        CellSource("0")  # Compiles the tokenizer's patterns.

    def _input_request(self, *arguments: Any, **options: Any) -> Any:
        mark_volatile("read keyboard input", VolatileKind.EXTERNAL_ACCESS)
        return super()._input_request(*arguments, **options)

    def _load_named_variables(self, code: str) -> None:
        """Load the saved variables that `code` names. One that would need a cell to execute is left out."""
        if self._interactive is not None:
            variables = self._interactive.recorder.interpreter.variables
            bindings = variables.state.bindings
            names = bindings.keys() & _IDENTIFIER.findall(code)
            variables.load_variables(name for name in names if not bindings[name].group.has_errors())

    def _match_unloaded_names(self, text: str) -> list[str]:
        names = self._interactive.sequence.state.list_names() if self._interactive and text else []
        return [name for name in names if name.startswith(text) and name not in self.shell.namespace]
