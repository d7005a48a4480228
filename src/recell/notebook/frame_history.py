"""Finding the cells that decide whether a write to a pandas object reaches an array, or the reverse.

That depends on pandas' block layout and copy-on-write references. Neither is saved, so those cells are
executed again before such a write. See journal/frame-writes.md.
"""

import ast
import functools
import re
from collections.abc import Iterable, Iterator

from recell.formats.module_names import get_package
from recell.notebook.records import Variable, get_owner_module
from recell.notebook.state import Binding, Origin, State

_ARRAY_TYPE = re.compile(r"numpy\.ndarray|pandas\..*(Array|Categorical)")
_ARRAY_ACCESS = re.compile(r"\.(values\b(?!\()|array\b(?!\()|to_numpy\b)|\basarray\b")
_ALLOCATING_CALLS = frozenset(
    """
    abs argsort array astype concatenate copy corrcoef cos cumsum deg2rad exp flatten interp isnan log max
    mean min percentile polyfit polyval sin sqrt stack std sum unique where zeros_like
    """.split()  # noqa: SIM905
)
_WRITING_CALLS = frozenset({"copyto", "fill", "fill_diagonal", "put", "putmask", "shuffle", "sort", "update"})


def find_frame_history(state: State, names: Iterable[str]) -> list[Origin]:
    """Return, in order, the cells that built the pandas objects in `names` and what may share their memory.

    A variable contributes none unless something outside copy-on-write may hold that memory.
    """
    history: set[Origin] = set()
    for target in {state.bindings[name] for name in names if name in state.bindings}:
        if not (_holds_frames(target) and may_share_frame_memory(target)):
            continue
        candidates = filter(may_share_frame_memory, set(state.bindings.values()))
        ancestors = {binding: _find_ancestors(binding.origin) for binding in candidates}
        origins, is_exposed = {target.origin}, False
        while related := [binding for binding, items in ancestors.items() if items & origins]:
            for binding in related:
                origins |= ancestors.pop(binding)
                is_exposed |= _exposes_memory(state, binding)
        if is_exposed:
            history |= origins
    return sorted(history, key=lambda origin: (origin.index, not origin.source))


def list_exposed_arrays(state: State, history: list[Origin]) -> set[str]:
    """Return the array variables that the cells of `history` may have taken from a pandas object."""
    return {
        name
        for name, binding in state.bindings.items()
        if binding.origin in history
        and _is_array(binding.group.variables[name])
        and may_share_frame_memory(binding)
    }


def may_share_frame_memory(binding: Binding) -> bool:
    """Return whether `binding` is a saved group with a pandas object, or an array taken from one."""
    variables, origin = binding.group.variables, binding.origin
    if binding.group.has_errors() or any(map(get_owner_module, variables)):
        return False
    # `.values` of a restored frame can be a copy where that of the original frame is a view.
    return _holds_frames(binding) or (
        any(map(_is_array, variables.values()))
        and bool(_ARRAY_ACCESS.search(origin.source) and _list_frame_inputs(origin))
        and not variables.keys() <= _find_computed_names(origin.source)
    )


@functools.lru_cache
def _find_computed_names(source: str) -> set[str]:
    """Return the names that `source` binds only to new arrays, as in `logs = np.log(df.t.values)`."""
    nodes = list(ast.walk(_parse_cell(source)))
    stores = {node for node in nodes if isinstance(node, ast.Name) and type(node.ctx) is ast.Store}
    assignments = [node for node in nodes if isinstance(node, ast.Assign) and _is_computed(node.value)]
    other_stores = stores.difference(*(node.targets for node in assignments))
    return {node.id for node in stores} - {node.id for node in other_stores}


def _is_computed(node: ast.expr) -> bool:
    match node:
        case ast.Call(func=ast.Attribute(attr=name), keywords=keywords):
            return name in _ALLOCATING_CALLS and all(item.arg not in ("copy", "out") for item in keywords)
    return isinstance(node, ast.BinOp | ast.Compare | ast.UnaryOp)


def predict_frame_writes(state: State, source: str, used_names: set[str]) -> set[str]:
    """Return the variables whose group has a pandas object that `source` may write in place.

    `used_names` are the variables that `source` loads or binds.
    """
    closure = state.find_global_closure(used_names) & state.bindings.keys()
    names = {name for name in closure if _holds_frames(state.bindings[name])}
    if not names:
        return names
    definitions = {
        binding.origin.source
        for name in closure
        if (binding := state.bindings[name]).group.variables[name].has_notebook_code
    }
    trees = [_parse_cell(text) for text in (source, *definitions)]
    names -= _find_replaced_names(trees[0])
    targets: set[str] = set()
    for tree in trees:
        nodes = list(ast.walk(tree))
        roots = {name for node in nodes for name in map(_get_root_name, _iterate_write_targets(node))}
        targets |= names if roots & _find_alias_names(nodes) else names & roots
    return targets


def _find_replaced_names(tree: ast.Module) -> set[str]:
    """Return the names that `tree` assigns before any other use."""
    replaced: set[str] = set()
    used: set[str] = set()
    for statement in tree.body:
        targets = statement.targets if isinstance(statement, ast.Assign) else []
        nodes = [node for node in ast.walk(statement) if isinstance(node, ast.Name)]
        used.update(node.id for node in nodes if node not in targets)
        replaced.update(node.id for node in nodes if node.id not in used)
    return replaced


def _find_alias_names(nodes: list[ast.AST]) -> set[str]:
    """Return the parameters, and the names that `nodes` may bind to an existing object."""
    stores = {node for node in nodes if isinstance(node, ast.Name) and type(node.ctx) is ast.Store}
    for node in nodes:
        match node:
            case ast.Assign(value=ast.Call(func=ast.Attribute(attr="get" | "pop"))):
                pass
            case ast.Assign(value=ast.Call() | ast.BinOp() | ast.Dict(keys=[]) | ast.List(elts=[])):
                stores.difference_update(node.targets)
    return {node.id for node in stores} | {node.arg for node in nodes if isinstance(node, ast.arg)}


@functools.lru_cache
def _parse_cell(source: str) -> ast.Module:
    from IPython.core.inputtransformer2 import TransformerManager

    try:
        body = re.sub(r"\A\s*%%.*", "", source)
        return ast.parse(TransformerManager().transform_cell(body))
    except SyntaxError:
        return ast.Module([], [])


def _iterate_write_targets(node: ast.AST) -> Iterator[ast.expr]:
    match node:
        case ast.Subscript(value=ast.Name(), slice=ast.Constant(value=str())):
            pass  # An assignment replaces the column.
        case ast.Subscript(value=target, ctx=ast.Store()) | ast.AugAssign(target=target):
            yield target
        case ast.Call(func=function, args=arguments, keywords=keywords):
            yield from (keyword.value for keyword in keywords if keyword.arg == "out")
            has_option = any(keyword.arg in ("inplace", "copy") for keyword in keywords)
            if has_option or getattr(function, "attr", "") in _WRITING_CALLS:
                yield from (function, *arguments[:1])


def _get_root_name(node: ast.expr) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else ""


def _is_array(variable: Variable) -> bool:
    return bool(_ARRAY_TYPE.fullmatch(variable.type_name))


def _holds_frames(binding: Binding) -> bool:
    return any(
        "pandas" in map(get_package, variable.modules)
        and not variable.is_definition
        and not variable.type_name.endswith("module")
        and not variable.type_name.startswith(("xarray.", "matplotlib.", "dask."))
        for variable in binding.group.variables.values()
    )


def _exposes_memory(state: State, binding: Binding) -> bool:
    variables = [binding.group.variables[name] for name in state.list_members(binding)]
    kinds = {"pandas" in get_package(variable.type_name) for variable in variables}
    return len(kinds) > 1 or any(map(_is_array, variables))


def _list_frame_inputs(origin: Origin) -> list[Binding]:
    return list(filter(_holds_frames, filter(None, map(origin.state.bindings.get, origin.read_names))))


def _find_ancestors(origin: Origin) -> set[Origin]:
    ancestors, pending = {origin}, [origin]
    while pending:
        parents = {binding.origin for binding in _list_frame_inputs(pending.pop())} - ancestors
        ancestors |= parents
        pending += parents
    return ancestors
