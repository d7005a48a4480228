"""Decides from a syntax tree whether code computes with a reading of the clock, or only stamps with it.

A stamp is a reading that is printed, logged, stored as text in a dataset's attributes, or subtracted from
another reading. The analysis follows the value through formatting, containers and variables. Whatever it
cannot follow is a computation, so an unknown construct costs a rerun and never gives a stale answer.

`time.time()` has the opposite default, because nearly all of its uses are timers. It counts once code
converts it to a date, or subtracts a constant or the time of a file from it.
"""

import ast
import enum
import re
from collections.abc import Iterable, Iterator

_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_LOG_METHODS = {"debug", "info", "warning", "warn", "error", "exception", "critical"}
_STANDARD_STREAMS = {"sys.stdout", "sys.stderr"}
_FORMATTERS = {"asctime", "ctime", "format", "isoformat", "join", "repr", "str", "strftime"}
_CONVERTERS = {"dict", "float", "int", "round"}
_DATE_CONVERTERS = {
    *("Timestamp", "ctime", "fromtimestamp", "gmtime", "localtime", "to_datetime", "utcfromtimestamp")
}
_ATTRIBUTE_SETTERS = {"assign_attrs", "setncattr", "setncatts"}
# netCDF4 stores a Python attribute as a file attribute. These are the names that CF, ACDD and CMIP define.
_STAMP_ATTRIBUTES = {"attrs", "creation_date", "date_created", "history"}
_NAMESPACE_FUNCTIONS = {"globals", "locals", "vars"}
# These look up the names in a string argument. The last three are magics and shell escapes.
_EVALUATORS = {
    *("eval", "evaluate", "exec", "query"),
    *("__recell_magic__", "getoutput", "run_cell_magic", "run_line_magic", "system"),
}


class Form(enum.Enum):
    """What an expression holds of a reading."""

    TIMER = enum.auto()  # the result of `time.time()`
    READING = enum.auto()  # the unchanged date or time
    PART = enum.auto()  # a field of it, a conversion, or a container that has it
    TEXT = enum.auto()  # a string, or a container that has only strings of it


class _ComputationFound(Exception):
    """Ends the analysis."""


class SyntaxIndex:
    """A module's syntax tree, with the parent of each node."""

    def __init__(self, module: ast.Module) -> None:
        self.module = module
        self.parents = {child: node for node in ast.walk(module) for child in ast.iter_child_nodes(node)}

    def iterate_ancestors(self, node: ast.AST) -> Iterator[ast.AST]:
        while node in self.parents:
            yield (node := self.parents[node])

    def find_scope(self, node: ast.AST) -> ast.AST:
        scope_types = (*_FUNCTIONS, ast.ClassDef, ast.Module)
        return next(item for item in self.iterate_ancestors(node) if isinstance(item, scope_types))

    def find_statement(self, node: ast.AST) -> ast.stmt:
        return next(item for item in self.iterate_ancestors(node) if isinstance(item, ast.stmt))


def follow_reading(
    index: SyntaxIndex, call: ast.Call, form: Form, *, has_all_globals: bool
) -> set[Form] | None:
    """Return the forms in which the function around `call` returns its result, or None for a computation.

    With `has_all_globals`, the module of `index` has all the code that uses its global variables.
    """
    flow = _Flow(index, call, has_all_globals)
    try:
        flow.follow_value(call, form)
    except _ComputationFound:
        return None
    return flow.returned_forms


class _Flow:
    def __init__(self, index: SyntaxIndex, call: ast.Call, has_all_globals: bool) -> None:
        self.returned_forms: set[Form] = set()
        self._index, self._call, self._has_all_globals = index, call, has_all_globals
        self._visited: set[tuple[ast.AST, Form]] = set()

    def follow_value(self, node: ast.AST, form: Form) -> None:
        if (node, form) in self._visited:
            return
        self._visited.add((node, form))
        parent = self._index.parents[node]
        derived_form = Form.TEXT if form is Form.TEXT else Form.PART
        match parent:
            case ast.Expr():
                pass
            case ast.Return() | ast.Lambda() if self._is_in_own_function(node):
                self.returned_forms.add(form)
            case ast.Assign(targets, value) if value is node:
                for target in targets:
                    self._follow_assignment(target, form)
            case ast.AnnAssign(target, value=value) if value is node:
                self._follow_assignment(target, form)
            case _ if form is Form.TIMER:
                self._follow_timer(node, parent)
            case ast.AugAssign(target, ast.Add(), value) if value is node and form is Form.TEXT:
                self._follow_assignment(target, form)
            case ast.FormattedValue() | ast.JoinedStr():
                self.follow_value(parent, Form.TEXT)
            case ast.Attribute(attr=name):
                self.follow_value(parent, Form.TEXT if name in _FORMATTERS else derived_form)
            case ast.Call(value) | ast.Subscript(value) if value is node:
                self.follow_value(parent, derived_form)
            case ast.Dict() | ast.List() | ast.Tuple():
                self.follow_value(parent, derived_form)
            case ast.BinOp(op=ast.Add() | ast.Mod()) if form is Form.TEXT:
                self.follow_value(parent, form)
            case ast.BinOp(ast.Constant(str()), ast.Mod()):
                self.follow_value(parent, Form.TEXT)
            case ast.BinOp(left, ast.Sub(), right) if self._is_reading(left) and self._is_reading(right):
                pass
            case ast.keyword("attrs") if form is Form.TEXT:
                pass
            case ast.Call():
                self._follow_argument(parent, form)
            case ast.keyword() if isinstance(call := self._index.parents[parent], ast.Call):
                self._follow_argument(call, form)
            case _:
                raise _ComputationFound

    def _follow_timer(self, node: ast.AST, parent: ast.AST) -> None:
        match parent:
            case ast.Call() if (name := _get_callee_name(parent)) in _DATE_CONVERTERS:
                self.follow_value(parent, Form.TEXT if name in _FORMATTERS else Form.PART)
            case ast.Call() if _get_callee_name(parent) in _CONVERTERS:
                self.follow_value(parent, Form.TIMER)
            case ast.BinOp(left, ast.Sub(), right) if left is node and _is_constant_or_file_time(right):
                raise _ComputationFound

    def _follow_argument(self, call: ast.Call, form: Form) -> None:
        name, callee = _get_callee_name(call), ast.unparse(call.func)
        is_statement = isinstance(self._index.parents[call], ast.Expr)
        files = {ast.unparse(item.value) for item in call.keywords if item.arg == "file"}
        is_shown = (
            (callee in ("print", "display") and files <= _STANDARD_STREAMS)
            or callee.removesuffix(".write") in _STANDARD_STREAMS
            or (name in _LOG_METHODS and name != callee and is_statement)
        )
        is_attribute = name in _ATTRIBUTE_SETTERS or callee.endswith(".attrs.update")
        if is_shown or (is_attribute and form is Form.TEXT):
            return
        if name in _FORMATTERS:
            self.follow_value(call, Form.TEXT)
        elif callee in _CONVERTERS:
            self.follow_value(call, Form.TEXT if (callee, form) == ("dict", Form.TEXT) else Form.PART)
        else:
            raise _ComputationFound

    def _follow_assignment(self, target: ast.expr, form: Form) -> None:
        match target:
            case ast.Name() if (uses := self._list_uses(target)) is not None:
                for use in uses:
                    self.follow_value(use, form)
            case ast.Subscript(ast.Attribute(attr="attrs")) if form is Form.TEXT:
                pass
            case ast.Attribute(attr=name) if name in _STAMP_ATTRIBUTES and form is Form.TEXT:
                pass
            case _ if form is not Form.TIMER:
                raise _ComputationFound

    def _is_in_own_function(self, node: ast.AST) -> bool:
        """Return whether `node` is in the function that read the clock. Only its caller is known."""
        return self._index.find_scope(node) is self._index.find_scope(self._call)

    def _list_uses(self, target: ast.Name) -> list[ast.Name] | None:
        """Return the loads that may give the value that is assigned to `target`, or None if unknown."""
        if (code := self._select_code(target, is_forward=True)) is None:
            return None
        uses = []
        for node in _walk_nodes(code, target.id):
            match node:
                case ast.Name(target.id, ast.Load()):
                    uses.append(node)
                case ast.AugAssign(ast.Name(target.id)) if node.target is not target:
                    return None
                case ast.Call() if _may_look_up_name(node, target.id):
                    return None
        return uses

    def _is_reading(self, node: ast.expr) -> bool:
        """Return whether `node` repeats the call that read the clock, or is a variable that has only that."""
        if not isinstance(node, ast.Name):
            return ast.dump(node) == ast.dump(self._call)
        bindings = [
            item
            for item in _walk_nodes(self._select_code(node, is_forward=False) or (), node.id)
            if node.id in _list_bound_names(item)
        ]
        return bool(bindings) and all(
            isinstance(assignment := self._index.parents[item], ast.Assign | ast.AnnAssign)
            and isinstance(assignment.value, ast.Call)
            and self._is_reading(assignment.value)
            for item in bindings
        )

    def _select_code(self, name: ast.Name, *, is_forward: bool) -> list[ast.AST] | None:
        """Return the code that may use the value after `name`, or bind the one before it, if it is known."""
        scope = self._index.find_scope(name)
        if isinstance(scope, ast.ClassDef):
            return None
        for ancestor in self._index.iterate_ancestors(name):
            if _is_local_name(name.id, ancestor):
                return list(ast.iter_child_nodes(ancestor))
        if not self._has_all_globals:
            return None
        module = self._index.module
        if scope is not module:
            return [module]
        # A function may be called at any time. Top-level statements count up to one that rebinds the name.
        code: list[ast.AST] = [
            node for node in _walk_nodes([module], name.id) if isinstance(node, _FUNCTIONS)
        ]
        *_, own_statement, _ = self._index.iterate_ancestors(name)
        position = module.body.index(own_statement)  # type: ignore[arg-type]
        if not _is_rebinding(own_statement, name.id):
            code.append(own_statement)
        for statement in module.body[position + 1 :] if is_forward else reversed(module.body[:position]):
            code.append(statement)
            if _is_rebinding(statement, name.id):
                break
        return code


def _walk_nodes(roots: Iterable[ast.AST], name: str = "") -> Iterator[ast.AST]:
    """Yield `roots` and their descendants, apart from the functions that have their own variable `name`."""
    pending = list(roots)
    while pending:
        node = pending.pop()
        if not (name and _is_local_name(name, node)):
            yield node
            pending += ast.iter_child_nodes(node)


def _get_callee_name(call: ast.Call) -> str:
    match call.func:
        case ast.Name(name) | ast.Attribute(attr=name):
            return name
    return ""


def _list_bound_names(node: ast.AST) -> list[str]:
    match node:
        case ast.Name(name, ast.Store()) | ast.arg(name):
            return [name]
        case ast.alias(name, alias):
            return [alias or name]
    return []


def _is_local_name(name: str, function: ast.AST) -> bool:
    """Return whether `function` is one in which every `name`, its defaults included, is its own variable."""
    if not isinstance(function, _FUNCTIONS):
        return False
    body = function.body if isinstance(function.body, list) else [function.body]
    declarations = (node for node in _walk_nodes(body) if isinstance(node, ast.Global | ast.Nonlocal))
    header = _walk_nodes([function.args, *getattr(function, "decorator_list", ())])
    if any(name in item.names for item in declarations) or any(
        isinstance(node, ast.Name) and node.id == name for node in header
    ):
        return False
    pending: list[ast.AST] = [function.args, *body]
    while pending:
        node = pending.pop()
        if name in _list_bound_names(node):
            return True
        if not isinstance(node, (*_FUNCTIONS, ast.ClassDef, ast.comprehension)):
            pending += ast.iter_child_nodes(node)
    return False


def _is_rebinding(statement: ast.AST, name: str) -> bool:
    """Return whether `statement` is an assignment that always gives `name` a new value."""
    targets = statement.targets if isinstance(statement, ast.Assign) else []
    return any(name in _list_bound_names(node) for node in _walk_nodes(targets))


def _may_look_up_name(call: ast.Call, name: str) -> bool:
    callee_name = _get_callee_name(call)
    if callee_name in _NAMESPACE_FUNCTIONS:
        return not call.args
    texts = (node.value for node in ast.walk(call) if isinstance(node, ast.Constant))
    return callee_name in _EVALUATORS and any(
        isinstance(text, str) and re.search(rf"(?<![\w.]){re.escape(name)}\b", text) for text in texts
    )


def _is_constant_or_file_time(node: ast.expr) -> bool:
    match node:
        case ast.Constant() | ast.BinOp(op=ast.Mult()) | ast.Attribute(attr="st_mtime"):
            return True
    return isinstance(node, ast.Call) and _get_callee_name(node) == "getmtime"
