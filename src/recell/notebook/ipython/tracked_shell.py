"""The IPython shell that the headless runner and the Jupyter kernel share."""

import ast
import collections
import contextlib
import inspect
import re
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any, Protocol

from IPython.core.interactiveshell import InteractiveShell
from IPython.utils.text import DollarFormatter

from recell.formats.errors import RecellError
from recell.notebook.outputs import OutputRecorder
from recell.notebook.replay.event_loop import run_in_private_loop
from recell.notebook.variables.access_tracker import PassiveListener
from recell.notebook.variables.namespace import Namespace, NamespaceListener
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, mark_volatile, suspend_tracing

_SINGLE_LINE = re.compile(r"\s*(\w+).*\s*")
# Magics that act on the front end, the installation, the shell's history or its database.
_SESSION_MAGICS = {
    *("connect_info", "debug", "edit", "load", "pdb", "pycat", "tb"),
    *("pdef", "pdoc", "pfile", "pinfo", "pinfo2", "psearch", "psource"),
    *("conda", "mamba", "micromamba", "pip", "uv"),
    *("hist", "history", "recall", "rerun"),
    *("bookmark", "dhist", "dirs", "store"),
}
_LOCATION_MAGICS = {"cd", "popd", "pushd", "pwd"}


class StatementObserver(Protocol):
    def prepare_statement(self, statement: ast.stmt) -> contextlib.AbstractContextManager[None]:
        """Is called before a top-level `statement` executes, which it does in the returned context."""

    def finish_statement(self) -> None:
        """Is called after a top-level statement succeeded."""


class TrackedShell(InteractiveShell):
    """Runs cells in an observed `namespace`, and hides IPython's own use of it from the listener.

    `begin_cell` is called once, just before the first statement of the next cell. It returns the
    cell's observer, or None to skip the statements. Subclasses pass every output message to
    `record_message`. `cell_error` is what that cell raised. `is_bound` knows the unloaded variables.
    `on_magic` gets the module of each magic before it runs.
    """

    def __init__(self, **options: Any) -> None:
        if "namespace" not in vars(self):
            self.init_tracking()
        options |= {"user_module": _create_main_module(self.namespace), "user_ns": self.namespace.globals}
        super().__init__(**options)  # type: ignore[no-untyped-call]
        for name in ("update_user_ns", "check_for_underscore"):
            setattr(self.displayhook, name, self._hide_accesses()(getattr(self.displayhook, name)))

    def init_tracking(self) -> None:
        """Create what the hooks refer to. A preload server of kernels calls this before `__init__`."""
        self.user_ns_hidden: dict[str, Any] = {}
        self.passive_listener = PassiveListener()
        self.namespace = self.passive_listener.namespace = Namespace(self.passive_listener)
        self.begin_cell: Callable[[], StatementObserver | None] | None = None
        self.output_recorder = OutputRecorder()
        self.muted_recorder: OutputRecorder | None = None
        self.cell_error: BaseException | None = None
        self.is_bound: Callable[[str], bool] = lambda name: False
        self._observer: StatementObserver | None = None
        self._statements: list[ast.stmt] = []
        self.on_magic: Callable[[str], None] = lambda module_name: None
        self.namespace.update(
            {"__name__": "__main__", "__doc__": None, "__package__": None, "__spec__": None}
        )

    def init_create_namespaces(self, *arguments: Any) -> None:
        hidden_values = self.user_ns_hidden
        super().init_create_namespaces(*arguments)  # type: ignore[no-untyped-call]
        self.user_ns_hidden = hidden_values

    @property
    def user_ns(self) -> dict[str, Any]:
        return self.namespace.expose_globals(dict.get(sys._getframe(1).f_globals, "__name__"))

    @user_ns.setter
    def user_ns(self, value: dict[str, Any]) -> None:
        if value is not self.namespace.globals:
            raise AttributeError("user_ns cannot be replaced, because it holds the notebook's variables")

    def init_user_ns(self) -> None:
        super().init_user_ns()  # type: ignore[no-untyped-call]
        # IPython's wrapper of `open` would be a global of every notebook function that opens a file.
        self.namespace.discard("open")

    def init_virtualenv(self) -> None:
        """Keep `sys.path` as it is, whatever VIRTUAL_ENV says."""

    def record_message(self, message_type: str, content: dict[str, Any]) -> None:
        (self.muted_recorder or self.output_recorder).add_message(message_type, content)

    @contextlib.contextmanager
    def use_listener(self, listener: NamespaceListener) -> Iterator[None]:
        previous = self.namespace.set_listener(listener)
        try:
            yield
        finally:
            self.namespace.set_listener(previous)

    @contextlib.contextmanager
    def use_execution_count(self, index: int) -> Iterator[None]:
        """Make the running cell appear to be the one at `index`."""
        execution_count, self.execution_count = self.execution_count, index + 1
        try:
            yield
        finally:
            self.execution_count = execution_count

    @contextlib.contextmanager
    def mute_outputs(self) -> Iterator[OutputRecorder]:
        """Send all output only to the recorder that this yields."""
        self.flush_outputs()
        outer_recorder, self.muted_recorder = self.muted_recorder, OutputRecorder()
        try:
            yield self.muted_recorder
        finally:
            self.flush_outputs()
            self.muted_recorder = outer_recorder

    def flush_outputs(self) -> None:
        """Deliver all buffered output to `record_message`."""
        sys.stdout.flush()
        sys.stderr.flush()

    def capture_streams(self) -> contextlib.AbstractContextManager[None]:
        """Return a context in which the standard streams are recorded. A kernel always records them."""
        return contextlib.nullcontext()

    def evaluate_source(self, source: str) -> Any:
        """Execute a cell without history, events or display, and return the value of its last expression."""
        with self._hide_accesses():
            python_source = self.transform_cell(source)
        compiler: Any = self.compile
        file_name = compiler.cache(python_source)
        statements = ast.parse(python_source, file_name).body

        def compile_statement(statement: ast.stmt) -> Any:
            with compiler.extra_flags(ast.PyCF_ALLOW_TOP_LEVEL_AWAIT):
                if statement is statements[-1] and isinstance(statement, ast.Expr):
                    return compiler(ast.Expression(statement.value), file_name, "eval")
                return compiler(ast.Module([statement], []), file_name, "exec")

        async def evaluate_statements() -> Any:
            for code in map(compile_statement, statements):
                value = eval(code, self.user_ns)
                if code.co_flags & inspect.CO_COROUTINE:
                    value = await value
            return value

        result = None
        with self.builtin_trap:
            if self.should_run_async(source, transformed_cell=python_source):
                return run_in_private_loop(evaluate_statements())
            for code in map(compile_statement, statements):
                result = eval(code, self.user_ns)
        return result

    def imitate_display(self, result: object) -> None:
        """Format `result` and draw the open figures, as after a cell, because that changes some values."""
        with self._hide_accesses(), self.builtin_trap:
            if result is not None and self.display_formatter is not None:
                self.record_message("execute_result", {"data": self.display_formatter.format(result)[0]})
            if inline := sys.modules.get("matplotlib_inline.backend_inline"):
                inline.flush_figures()
        self.flush_outputs()

    def transform_cell(self, raw_cell: str) -> str:
        """Translate IPython syntax. A variable that is not loaded still shadows the magic of its name."""
        if (match := _SINGLE_LINE.fullmatch(raw_cell)) and self.is_bound(match[1]):
            return str(self.input_transformer_manager.transform_cell(raw_cell))
        with self._hide_accesses():
            return str(super().transform_cell(raw_cell))  # type: ignore[no-untyped-call]

    async def run_ast_nodes(self, nodelist: list[ast.stmt], *arguments: Any, **options: Any) -> Any:
        begin_cell, self.begin_cell = self.begin_cell, None
        outer_statements, self._statements = self._statements, nodelist[::-1]
        try:
            if begin_cell is None:
                return await super().run_ast_nodes(nodelist, *arguments, **options)
            self.cell_error, self._observer = None, begin_cell()
            has_failed = self._observer is not None and await super().run_ast_nodes(
                nodelist, *arguments, **options
            )
        except (RecellError, KeyboardInterrupt) as error:
            options["result"].error_before_exec, has_failed = error, True
            self.showtraceback(exception_only=True)
        finally:
            self._statements = outer_statements
            self._observer = self._observer if begin_cell is None else None
        if has_failed:
            self.cell_error = options["result"].error_before_exec or options["result"].error_in_exec
            self.namespace.set_listener(self.passive_listener)
        return has_failed

    def run_line_magic(self, magic_name: str, line: str, _stack_depth: int = 1) -> Any:
        if magic_name in _SESSION_MAGICS:
            mark_volatile(f"used %{magic_name}")
        elif magic_name in _LOCATION_MAGICS:
            add_note(NoteKind.LOCATION)
        if magic_name == "cd" and self.db.get("bookmarks"):
            mark_volatile("used %cd, which may have followed a bookmark")
        return super().run_line_magic(magic_name, line, _stack_depth + 1)

    def get_local_scope(self, stack_depth: int) -> Any:
        """Give %timeit no locals at the top level: it would copy each of them into the same namespace."""
        scope = super().get_local_scope(stack_depth + 1)  # type: ignore[no-untyped-call]
        return (
            {} if scope is self.user_ns and sys._getframe(1).f_locals.get("magic_name") == "timeit" else scope
        )

    async def run_code(self, *arguments: Any, **options: Any) -> Any:
        statements = self._statements[-1:]
        del self._statements[-1:]
        context: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        if self._observer is not None and statements:
            with self._hide_accesses():
                context = self._observer.prepare_statement(statements[0])
        with context:
            has_failed = await super().run_code(*arguments, **options)  # type: ignore[no-untyped-call]
        if self._observer is not None and not has_failed:
            with self._hide_accesses():
                self._observer.finish_statement()
        return has_failed

    def find_magic(self, magic_name: str, magic_kind: Any = "line") -> Any:
        magic = super().find_magic(magic_name, magic_kind)  # type: ignore[no-untyped-call]
        self.on_magic(str(getattr(magic, "__module__", "IPython")))
        return magic

    def var_expand(self, cmd: str, depth: int = 0, formatter: Any = None) -> str:
        """Expand `{name}` and `$name` in a magic's arguments, without copying the whole namespace."""
        if "{" not in cmd and "$" not in cmd:
            return cmd
        scope = collections.ChainMap(sys._getframe(depth + 1).f_locals, self.user_ns)
        names = re.findall(r"\w+", " ".join(re.findall(r"\{.*\}|\$\w+", cmd, re.DOTALL)))
        values = {name: scope[name] for name in names if name in scope}
        try:
            return str((formatter or DollarFormatter()).vformat(cmd, args=[], kwargs=values))
        except Exception:  # As in IPython, text that does not evaluate is left for the system shell.
            return cmd

    def showtraceback(self, *arguments: Any, **options: Any) -> None:
        _remove_engine_frames(sys.exc_info()[2])
        with self._hide_accesses():
            super().showtraceback(*arguments, **options)

    @contextlib.contextmanager
    def _hide_accesses(self) -> Iterator[None]:
        with self.use_listener(self.passive_listener), suspend_tracing():
            yield


def _remove_engine_frames(traceback: types.TracebackType | None) -> None:
    """Unlink the frames of recell's own modules, unless Python runs in development mode."""
    while traceback and (following := traceback.tb_next) and not sys.flags.dev_mode:
        if str(dict.get(following.tb_frame.f_globals, "__name__")).startswith("recell."):
            traceback.tb_next = following.tb_next
        else:
            traceback = following


def _create_main_module(namespace: Namespace) -> types.ModuleType:
    """Return a `__main__` whose attributes are the items of `namespace`."""

    class MainModule(types.ModuleType):
        @property
        def __dict__(self) -> dict[str, Any]:  # type: ignore[override]
            return namespace.expose_globals(dict.get(sys._getframe(1).f_globals, "__name__"))

        def __getattr__(self, name: str) -> Any:
            try:
                return self.__dict__[name]
            except KeyError:
                raise AttributeError(f"module '__main__' has no attribute {name!r}") from None

        def __setattr__(self, name: str, value: Any) -> None:
            self.__dict__[name] = value

        def __delattr__(self, name: str) -> None:
            del self.__dict__[name]

    return MainModule("__main__")
