"""Follows a reading of the clock from the cell that made it through the later cells.

`start = datetime.now()` is a timer or a cutoff, depending on cells that can be edited after it was saved. Its
observation therefore only names the call, and each check analyzes the notebook as it is now.
"""

import ast
import functools
from collections.abc import Callable, Iterable, Sequence

from recell.formats.cached_property import cached_property
from recell.formats.digest import hash_parts
from recell.tracing.dates.flow import Form, TreeKind, Verdict, follow_reading
from recell.tracing.dates.scopes import SyntaxIndex, get_callee_name

# These stand for all readings in the notebook's functions, which a process pool may call unobserved.
POOL_CALL_NAMES = {Form.READING: "pool-readings", Form.TIMER: "pool-timers"}
CLOCK_NAMES = {
    Form.READING: ("asctime", "ctime", "gmtime", "localtime", "now", "today", "utcnow"),
    Form.TIMER: ("time",),
}

# A reading in any other statement, unless it is in a condition, is a computation.
_SIMPLE_STATEMENTS = (ast.Assign, ast.AnnAssign, ast.AugAssign, ast.Expr, ast.Return)


def name_call(index: SyntaxIndex, call: ast.Call) -> str:
    """Return a name for `call` that ignores layout and other top-level code, or "" for none."""
    statement: ast.AST = index.find_statement(call)
    if isinstance(statement, ast.If | ast.While):
        statement = statement.test
    elif not isinstance(statement, _SIMPLE_STATEMENTS):
        return ""
    if index.find_scope(call) is not index.module:
        statement = index.find_top_statement(call)
    return hash_parts(_dump_statement(statement), ast.dump(call).encode()).hex()[:16]


@functools.lru_cache(maxsize=16)
def _dump_statement(statement: ast.AST) -> bytes:
    return ast.dump(statement).encode()


class NotebookVersion:
    """The `statements` of all cells, in one order."""

    def __init__(self, statements: Iterable[ast.stmt]) -> None:
        self._index = SyntaxIndex(ast.Module(list(statements), []))
        self._verdicts: dict[tuple[str, Form], list[Verdict]] = {}

    def list_verdicts(self, call_name: str, form: Form) -> list[Verdict]:
        """Return the verdict of each call named `call_name`."""
        if (key := (call_name, form)) not in self._verdicts:
            self._verdicts[key] = [
                follow_reading(self._index, call, form, TreeKind.NOTEBOOK)
                for call in self._calls.get(call_name, ())
            ]
        return self._verdicts[key]

    @cached_property
    def _calls(self) -> dict[str, list[ast.Call]]:
        calls: dict[str, list[ast.Call]] = {}
        for node in self._index.parents:
            if isinstance(node, ast.Call):
                calls.setdefault(name_call(self._index, node), []).append(node)
                for form, names in CLOCK_NAMES.items():
                    if (
                        get_callee_name(node) in names
                        and self._index.find_scope(node) is not self._index.module
                    ):
                        calls.setdefault(POOL_CALL_NAMES[form], []).append(node)
        return calls


class NotebookCode:
    """`list_versions` returns the notebook, and then any other order of cells that this process has run.

    While it returns nothing, every reading but that of `time.time()` is an input.
    """

    def __init__(self) -> None:
        self.list_versions: Callable[[], Sequence[NotebookVersion]] = list

    def is_stamp(self, call_name: str, form: Form) -> bool:
        """Return whether no version computes with `call_name`. An absent call is a stamp only as a timer."""
        verdicts = [version.list_verdicts(call_name, form) for version in self.list_versions()]
        is_known = form is Form.TIMER or bool(verdicts and verdicts[0])
        return is_known and not any(item.is_computation for items in verdicts for item in items)

    def has_call(self, call_name: str, form: Form) -> bool:
        return any(version.list_verdicts(call_name, form) for version in self.list_versions())

    def uses_time_of_day(self, call_name: str, form: Form) -> bool:
        verdicts = (
            item for version in self.list_versions() for item in version.list_verdicts(call_name, form)
        )
        return any(item.uses_time_of_day for item in verdicts)


notebook_code = NotebookCode()
