"""Checks the inputs of a collection from `load_checkpoint` again whenever Dask optimizes a graph with it.

Every computation, under any scheduler, starts with `Expr.simplify`. Until then, a derived collection contains
the loaded dataframe's expression, or the loaded output layer of another collection, as the same object.
An optimized or converted copy inherits the checks of its original.
"""

import contextvars
import functools
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from dask.base import DaskMethodsMixin, collections_to_expr, unpack_collections
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph

from recell.client.dask.internals import optimize_collection
from recell.client.dask.unbound_reads import check_graph, list_unbound_collections
from recell.client.recorded_inputs import LoadedInputs
from recell.formats.context_variables import use_value
from recell.libraries.patching import patch_function

# By the id of a live expression or layer. Equal expressions of two checkpoints are one object.
_bindings: dict[int, set[LoadedInputs]] = {}
# The inputs of a loaded part, and a function that returns its graph and output keys.
_Check = tuple[LoadedInputs, Callable[[], tuple[Any, list[Any]]]]
# By the id of a live copy, and then by those of the loaded part and its inputs.
_inherited_checks: dict[int, dict[tuple[int, int], _Check]] = {}
_is_checking = contextvars.ContextVar("is_checking", default=False)


def bind_collections(objects: Iterable[Any], inputs: LoadedInputs) -> None:
    """Raise InputChangedError, now or at a computation, if one of `objects` may read a changed file."""
    collections = list_unbound_collections(objects)
    paths = inputs.list_changed_files() if collections else []
    with use_value(_is_checking, True):
        for collection in collections:
            check_graph(functools.partial(optimize_collection, collection), paths)
    for root in (root for collection in collections for root in _list_roots(collection)):
        _install_hook()
        if id(root) not in _bindings:
            weakref.finalize(root, _bindings.pop, id(root))
        _bindings.setdefault(id(root), set()).add(inputs)


def _list_roots(collection: Any) -> list[Any]:
    if "_expr" in getattr(collection, "__dict__", {}):
        return [collection._expr]
    graph = collection.dask
    names = collection.__dask_layers__() if isinstance(graph, HighLevelGraph) else ()
    return [graph.layers[name] for name in names if name in graph.layers]


@functools.cache
def _install_hook() -> None:
    patch_function("dask._expr", "Expr.simplify", _check_expression, is_optional=True)
    patch_function("dask._expr", "optimize_until", _bind_optimized, is_optional=True)
    for name in ("FrameBase.to_delayed", "FrameBase.to_dask_array", "FrameBase.map_partitions"):
        patch_function("dask.dataframe.dask_expr._collection", name, _bind_converted, is_optional=True)
    for name in ("Bag.to_dataframe", "Bag.to_delayed", "Item.to_delayed"):
        patch_function("dask.bag.core", name, _bind_converted, is_optional=True)
    patch_function("dask.array.core", "Array.to_delayed", _bind_converted, is_optional=True)
    for module_name in ("dask", "dask.base"):
        patch_function(module_name, "optimize", _bind_optimized_collections, is_optional=True)


def _bind_optimized(original: Any, expression: Any, stage: str) -> Any:
    optimized = original(expression, stage)
    if _bindings and not _is_checking.get():
        _inherit_checks(optimized, _find_checks(expression), _find_checks(optimized))
    return optimized


def _bind_converted(original: Any, source: Any, /, *args: Any, **kwargs: Any) -> Any:
    result = original(source, *args, **kwargs)
    is_collection = isinstance(result, DaskMethodsMixin)
    _copy_checks(source, [result] if is_collection else getattr(result, "flat", result))
    return result


def _bind_optimized_collections(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    results = original(*args, **kwargs)
    sources, copies = (
        unpack_collections(*items, traverse=kwargs.get("traverse", True))[0] for items in (args, results)
    )
    for source, copy in zip(sources, copies, strict=False):
        _copy_checks(source, [copy])
    return results


def _copy_checks(source: Any, copies: Iterable[Any]) -> None:
    if not _bindings or _is_checking.get() or not isinstance(source, DaskMethodsMixin):
        return
    if checks := _find_checks(collections_to_expr([source])):
        for copy in copies:
            expression = getattr(copy, "__dict__", {}).get("_expr")
            own_checks = {} if expression is None else _find_checks(expression)
            if expression is None and not isinstance(copy.dask, HighLevelGraph):
                # A plain dictionary has no layer that derived collections would share.
                graph = HighLevelGraph.from_collections(copy.__dask_layers__()[0], copy.dask)
                setattr(copy, "_dask" if isinstance(copy, Delayed) else "dask", graph)
            for root in _list_roots(copy):
                _inherit_checks(root, checks, own_checks)


def _inherit_checks(
    copy: Any, checks: dict[tuple[int, int], _Check], own_checks: dict[tuple[int, int], _Check]
) -> None:
    if missing := {key: check for key, check in checks.items() if key not in own_checks}:
        if id(copy) not in _inherited_checks:
            weakref.finalize(copy, _inherited_checks.pop, id(copy))
        _inherited_checks.setdefault(id(copy), {}).update(missing)


def _check_expression(original: Any, expression: Any) -> Any:
    if _bindings and not _is_checking.get():
        list_changed_files = functools.cache(LoadedInputs.list_changed_files)
        with use_value(_is_checking, True):
            for inputs, build_graph in _find_checks(expression).values():
                check_graph(build_graph, list_changed_files(inputs))
    return original(expression)


def _find_checks(expression: Any) -> dict[tuple[int, int], _Check]:
    checks: dict[tuple[int, int], _Check] = {}
    for root, build_graph in _iterate_loaded_roots(expression):
        checks |= _inherited_checks.get(id(root), {})
        checks |= {(id(root), id(item)): (item, build_graph) for item in list(_bindings.get(id(root), ()))}
    return checks


def _iterate_loaded_roots(expression: Any) -> Iterator[tuple[Any, Any]]:
    """Yield each bound part of `expression`, with a function that returns its graph and output keys."""
    for node in expression.walk():
        if id(node) in _bindings or id(node) in _inherited_checks:
            yield node, functools.partial(_optimize_expression, node)
        for operand in node.operands:
            graph = operand.dask if isinstance(operand, Delayed) else operand
            for name, layer in graph.layers.items() if isinstance(graph, HighLevelGraph) else ():
                if id(layer) in _bindings or id(layer) in _inherited_checks:
                    yield layer, functools.partial(_select_layer, graph, name)


def _optimize_expression(expression: Any) -> tuple[Any, list[Any]]:
    optimized = expression.optimize()
    return optimized, list(flatten(optimized.__dask_keys__()))


def _select_layer(graph: HighLevelGraph, name: str) -> tuple[Any, list[Any]]:
    return graph, list(graph.layers[name].get_output_keys())
