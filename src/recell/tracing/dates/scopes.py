"""Finds the uses and the definitions of a variable in a syntax tree."""

import ast
import itertools
import re
from collections.abc import Iterable, Iterator

from recell.formats.cached_property import cached_property

_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_COMPREHENSIONS = (ast.DictComp, ast.GeneratorExp, ast.ListComp, ast.SetComp)
_NAMESPACE_FUNCTIONS = {"globals", "locals", "vars"}
# These look up the names in a string argument. The last three are magics and shell escapes.
_EVALUATORS = {
    *("eval", "evaluate", "exec", "query"),
    *("__recell_magic__", "getoutput", "run_cell_magic", "run_line_magic", "system"),
}
_QUERY_REFERENCE = re.compile(r"(?<!\w)@")
_RUN_MAGIC = re.compile(r"%run\b|^run$")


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

    def find_top_statement(self, node: ast.AST) -> ast.AST:
        return [node, *self.iterate_ancestors(node)][-2]

    def find_function(self, name: ast.Name) -> ast.AST | None:
        """Return the function that has `name` as its own variable, or None for a global."""
        return next((item for item in self.iterate_ancestors(name) if _is_local_name(name.id, item)), None)

    def list_uses(self, target: ast.Name) -> list[ast.Name] | None:
        """Return the loads that may give the value that is assigned to `target`, or None if unknown."""
        if isinstance(self.find_scope(target), ast.ClassDef):
            return None
        uses = _list_loads(self._select_code(target, is_forward=True), target.id, target)
        return uses and [use for use in uses if not self._is_shadowed(use, target)]

    def has_unknown_use(self, target: ast.Name) -> bool:
        """Return whether code that the tree lacks may load the value that is assigned to `target`."""
        calls = {call for call in self._unknown_calls if not _is_formatted_query(call) or self._has_reference}
        return bool(calls) and not calls.isdisjoint(_walk_nodes(self._select_code(target, is_forward=True)))

    @cached_property
    def _unknown_calls(self) -> set[ast.AST]:
        return set(filter(_runs_unknown_code, self.parents))

    @cached_property
    def _has_reference(self) -> bool:
        """Whether any literal has the `@` with which a query of pandas names a variable."""
        texts = (node.value for node in self.parents if isinstance(node, ast.Constant))
        return any(isinstance(text, str) and _QUERY_REFERENCE.search(text) for text in texts)

    def is_in_difference(self, name: str) -> bool:
        """Return whether the variable `name` is used anywhere as the start or the end of a timer is."""
        for node in self.parents:
            match node:
                case ast.BinOp(_, ast.Sub(), ast.Name(start)) if start == name:
                    return True
                case ast.BinOp(ast.Name(end), ast.Sub(), ast.Name() as other) if end == name:
                    values = map(self.get_assigned_value, self.list_bindings(other))
                    if any(isinstance(item, ast.Call) and get_callee_name(item) == "time" for item in values):
                        return True
                case ast.AugAssign(ast.Name(total), _, ast.Call() as call) if total == name:
                    if get_callee_name(call) == "time":
                        return True
        return False

    def list_all_uses(self, name: str, function: ast.AST | None) -> list[ast.Name] | None:
        """Return the loads of the variable `name` of `function`, or of that global, or None if unknown."""
        return _list_loads(ast.iter_child_nodes(function or self.module), name)

    def list_bindings(self, use: ast.Name) -> list[ast.AST]:
        """Return the nodes that may have bound the value that `use` loads."""
        nodes = _walk_nodes(self._select_code(use, is_forward=False), use.id)
        return [
            item for item in nodes if _get_bound_name(item) == use.id and not self._is_shadowed(use, item)
        ]

    def get_assigned_value(self, target: ast.AST) -> ast.expr | None:
        match self.parents[target]:
            case ast.Assign(value=value) | ast.AnnAssign(value=value) | ast.withitem(value):
                return value
            case ast.NamedExpr(value=value):
                return value
            case ast.Tuple(targets) as parent:
                values = self.get_assigned_value(parent)
                pairs = pair_items(targets, values.elts) if isinstance(values, ast.Tuple) else {}
                return pairs.get(target)
        return None

    def find_class(self, attribute: ast.Attribute) -> ast.AST | None:
        """Return the class around `attribute`, if that is an attribute of `self`."""
        classes = (item for item in self.iterate_ancestors(attribute) if isinstance(item, ast.ClassDef))
        return next(classes, None) if ast.unparse(attribute.value) == "self" else None

    def list_accesses(self, attribute: ast.Attribute) -> list[ast.Attribute]:
        """Return the nodes that may access the same attribute of `self` as `attribute`."""
        own_class = self.find_class(attribute)
        classes = [node for node in self.parents if isinstance(node, ast.ClassDef)]
        names = {item.name for item in classes}
        subclasses = [item for item in classes if names & set(map(ast.unparse, item.bases))]
        bases = {ast.unparse(base) for item in subclasses for base in item.bases}
        hierarchy = [*subclasses, *(item for item in classes if item.name in bases)]
        owners = (None, own_class, *(hierarchy if own_class in hierarchy else ()))
        nodes = (node for node in self.parents if isinstance(node, ast.Attribute))
        return [node for node in nodes if node.attr == attribute.attr and self.find_class(node) in owners]

    def find_definition(self, call: ast.Call) -> ast.FunctionDef | None:
        """Return the undecorated function that `call` calls, if no other binding has its name."""
        match self.list_bindings(call.func) if isinstance(call.func, ast.Name) else None:
            case [ast.FunctionDef(decorator_list=[]) as definition]:
                return definition
        return None

    def list_calls(self, function: ast.AST) -> list[ast.Call]:
        """Return the calls of an undecorated top-level `function`. Return none if it has any other use."""
        if not isinstance(function, ast.FunctionDef) or self.parents[function] is not self.module:
            return []
        uses = [] if function.decorator_list else self.list_all_uses(function.name, None) or []
        calls = [call for use in uses if isinstance(call := self.parents[use], ast.Call) and call.func is use]
        return calls if len(calls) == len(uses) else []

    def _select_code(self, name: ast.Name, *, is_forward: bool) -> list[ast.AST]:
        """Return the code that may use the value after `name`, or bind the one before it."""
        if function := self.find_function(name):
            return list(ast.iter_child_nodes(function))
        if self.find_scope(name) is not self.module:
            return [self.module]
        # A function may be called at any time. Top-level statements count up to one that rebinds the name.
        functions = (node for node in _walk_nodes([self.module], name.id) if isinstance(node, _FUNCTIONS))
        code: list[ast.AST] = list(functions)
        own_statement, body = self.find_top_statement(name), self.module.body
        position = body.index(own_statement)  # type: ignore[arg-type]
        if not _is_rebinding(own_statement, name.id):
            code.append(own_statement)
        for statement in body[position + 1 :] if is_forward else reversed(body[:position]):
            code.append(statement)
            if _is_rebinding(statement, name.id):
                break
        return code

    def _is_shadowed(self, use: ast.Name, binding: ast.AST) -> bool:
        """Return whether a loop, a comprehension or an assignment always rebinds the name before `use`."""
        if self.find_scope(use) is not self.find_scope(binding):
            return False
        path, binding_path = ([item, *self.iterate_ancestors(item)] for item in (use, binding))
        for child, node in itertools.pairwise(path):
            body = getattr(node, "body", None)
            if node in binding_path:
                break
            if isinstance(node, _COMPREHENSIONS) and node.generators[0].iter not in path:
                if any(_binds_name(item.target, use.id) for item in node.generators):
                    return True
            elif isinstance(body, list) and child in body:
                if isinstance(node, ast.For) and _binds_name(node.target, use.id):
                    return True
                if any(_is_rebinding(item, use.id) for item in body[: body.index(child)]):
                    return True
        return False


def get_callee_name(call: ast.Call) -> str:
    match call.func:
        case ast.Name(name) | ast.Attribute(attr=name):
            return name
    return ""


def pair_items(keys: list[ast.expr], values: list[ast.expr]) -> dict[ast.AST, ast.expr]:
    """Return the items of two tuples by position, or none if one unpacks an iterable."""
    has_star = any(isinstance(item, ast.Starred) for item in (*keys, *values))
    return {} if has_star else dict(zip(keys, values, strict=False))


def map_arguments(
    call: ast.Call, function: ast.FunctionDef | ast.Lambda, has_receiver: bool = False
) -> dict[ast.AST, ast.arg]:
    """Return the parameter that receives each argument of `call`, apart from those that are unpacked."""
    signature = function.args
    positional = [*signature.posonlyargs, *signature.args][has_receiver:]
    parameters: dict[ast.AST, ast.arg] = {}
    if not any(isinstance(item, ast.Starred) for item in call.args):
        extra = [signature.vararg] * len(call.args) if signature.vararg else []
        parameters.update(zip(call.args, positional + extra, strict=False))
    by_name = {item.arg: item for item in (*signature.args, *signature.kwonlyargs)}
    return parameters | {item.value: by_name[item.arg] for item in call.keywords if item.arg in by_name}


def _list_loads(code: Iterable[ast.AST], name: str, target: ast.AST | None = None) -> list[ast.Name] | None:
    uses = []
    for node in _walk_nodes(code, name):
        match node:
            case ast.Name(ctx=ast.Load()) if node.id == name:
                uses.append(node)
            case ast.AugAssign(ast.Name() as updated) if updated.id == name and updated is not target:
                return None
            case ast.Call() if _may_look_up_name(node, name):
                return None
    return uses


def _walk_nodes(roots: Iterable[ast.AST], name: str = "") -> Iterator[ast.AST]:
    """Yield `roots` and their descendants once, apart from functions with their own variable `name`."""
    pending, visited = list(roots), set[ast.AST]()
    while pending:
        node = pending.pop()
        if node not in visited and not (name and _is_local_name(name, node)):
            visited.add(node)
            yield node
            pending += ast.iter_child_nodes(node)


def _get_bound_name(node: ast.AST) -> str:
    match node:
        case ast.Name(name, ast.Store()) | ast.arg(name) | ast.FunctionDef(name) | ast.ClassDef(name):
            return name
        case ast.alias(name, alias):
            return alias or name
    return ""


def _binds_name(target: ast.AST, name: str) -> bool:
    return any(_get_bound_name(node) == name for node in ast.walk(target))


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
        if _get_bound_name(node) == name:
            return True
        if not isinstance(node, (*_FUNCTIONS, ast.ClassDef, ast.comprehension)):
            pending += ast.iter_child_nodes(node)
    return False


def _is_rebinding(statement: ast.AST, name: str) -> bool:
    """Return whether `statement` is an assignment that always gives `name` a new value."""
    return isinstance(statement, ast.Assign) and any(_binds_name(item, name) for item in statement.targets)


def _runs_unknown_code(node: ast.AST) -> bool:
    """Return whether `node` evaluates a computed string, or runs a file in the notebook's namespace."""
    if not (isinstance(node, ast.Call) and node.args and get_callee_name(node) in _EVALUATORS):
        return False
    match node.args[0]:
        case ast.Constant(str(text)):
            return bool(_RUN_MAGIC.search(text))
    return get_callee_name(node) in ("eval", "exec", "query")


def _is_formatted_query(node: ast.AST) -> bool:
    match node:
        case ast.Call(ast.Attribute(attr="query"), [ast.JoinedStr(), *_]):
            return True
    return False


def _may_look_up_name(call: ast.Call, name: str) -> bool:
    callee_name = get_callee_name(call)
    if callee_name in _NAMESPACE_FUNCTIONS:
        return not call.args
    texts = (node.value for node in ast.walk(call) if isinstance(node, ast.Constant))
    return callee_name in _EVALUATORS and any(
        isinstance(text, str) and re.search(rf"(?<![\w.]){re.escape(name)}\b", text) for text in texts
    )
