"""Encoding of functions: by reference in libraries, otherwise by code, closure, defaults and globals."""

import functools
import types
from collections.abc import Callable
from typing import Any

from recell.fingerprint.annotations import get_annotations
from recell.fingerprint.code import BareCode
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.definitions import assign_token, resolve_token
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.function_caches import list_stateful_entries, set_cache_entries
from recell.fingerprint.local_references import reduce_extension_reference, reduce_local_reference
from recell.fingerprint.modules import MAIN_MODULE, find_attribute, is_local_module, is_user_module
from recell.fingerprint.registry import Reduction, Reference, Sharing, make_call, register_reducer
from recell.fingerprint.scopes import capture_references, get_scope
from recell.fingerprint.used_parts import CalledFunction
from recell.formats.digest import Digest

_ATTRIBUTES = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__")


def reduce_importable(value: Any, encoder: Encoder) -> Reduction | Reference | None:
    """Return a reference to the function or class `value`, or None if it must be encoded by value."""
    reference = Reference(value.__module__, getattr(value, "__qualname__", "<unnamed>"))
    if reference.module_name == MAIN_MODULE or find_attribute(*reference) is not value:
        return None
    if not is_local_module(reference.module_name):
        return reference
    if extension_reference := reduce_extension_reference(reference.module_name, reference):
        return extension_reference
    if encoder.context.namespace is None:
        return None
    return reduce_local_reference(value, reference, encoder)._replace(sharing=Sharing.PRESERVED)


@register_reducer(types.FunctionType)
def _reduce_function(function: Any, encoder: Encoder) -> Reduction | Reference:
    # A notebook's wrapper that replaced a library function has that function's name.
    is_notebook_function = function.__globals__.get("__name__") == MAIN_MODULE
    is_local_wrapper = (
        encoder.context.namespace is None
        and is_user_module(function.__globals__.get("__name__"))
        and not is_user_module(function.__module__)
    )
    if not (is_notebook_function or is_local_wrapper) and (reference := reduce_importable(function, encoder)):
        return reference
    code = function.__code__
    if code.co_qualname == "singledispatch.<locals>.wrapper":
        implementations = dict(function.registry)
        arguments = (implementations.pop(object),)
        return Reduction(
            functools.singledispatch, arguments, implementations, state_setter=register_overloads
        )
    capture_references(function, encoder)
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        is_rebound = name in analyze_code(code).rebound_cells
        if is_rebound or encoder.context.namespace is not None:
            (encoder.findings.objects if is_rebound else encoder.findings.borrowed)[id(cell)] = cell
    token = None
    if function.__globals__ is encoder.context.namespace and code.co_qualname.isidentifier():
        token = assign_token(function, encoder)
    mappings = (function.__kwdefaults__ or {}, get_annotations(function), vars(function))
    state = (
        *(getattr(function, name) for name in _ATTRIBUTES),
        *(tuple(item.items()) for item in mappings),
    )
    is_anonymous = encoder.context.namespace is not None and "<" in function.__qualname__
    has_data = any(not name.startswith("__") for name in vars(function))
    return Reduction(
        create_function,
        (code, get_scope(function.__globals__, encoder), function.__closure__, token),
        state,
        state_setter=set_function_state,
        sharing=Sharing.ALIASED if has_data or (is_anonymous and is_notebook_function) else Sharing.PRESERVED,
    )


@register_reducer(CalledFunction)
def _reduce_called_function(callee: CalledFunction, encoder: Encoder) -> Reduction | Reference:
    reduction = _reduce_function(function := callee.function, encoder)
    if isinstance(reduction, Reference) or reduction.function is not create_function:
        return reduction
    code, state = BareCode(function.__code__), list(reduction.state)
    state[_ATTRIBUTES.index("__doc__")] = None
    return reduction._replace(arguments=(code, *reduction.arguments[1:]), state=tuple(state))


def create_function(
    code: types.CodeType,
    scope: dict[str, Any] | types.ModuleType,
    closure: tuple[types.CellType, ...] | None,
    token: tuple[Digest, bool] | None,
) -> Any:
    def create() -> types.FunctionType:
        return types.FunctionType(code, scope if isinstance(scope, dict) else vars(scope), closure=closure)

    return _define_function(create) if token is None else resolve_token(*token, create)


def _define_function(create: Callable[[], Any]) -> Any:
    """Return the running task's function that stands for the payload's next one, or else `create()`."""
    context = get_decoding_context()
    if function := context.shared_functions.get(len(context.functions)):
        context.reused_ids.add(id(function))
    context.functions.append(function or create())
    return context.functions[-1]


def set_function_state(function: types.FunctionType, state: tuple[Any, ...]) -> None:
    if id(function) in get_decoding_context().reused_ids:
        return
    *values, keyword_defaults, annotations, attributes = state
    for name, value in zip(_ATTRIBUTES, values, strict=True):
        setattr(function, name, value)
    function.__kwdefaults__ = dict(keyword_defaults) or None
    function.__annotations__ = dict(annotations)
    function.__dict__ = dict(attributes)


def register_overloads(dispatcher: Any, implementations: dict[type, Callable[..., Any]]) -> None:
    for cls, implementation in implementations.items():
        dispatcher.register(cls, implementation)


@register_reducer(types.CellType)
def _reduce_cell(cell: types.CellType, encoder: Encoder) -> Reduction:
    try:
        contents = cell.cell_contents
    except ValueError:
        return Reduction(create_cell, ())
    # The cells of `super()` and of decorators are never rebound, and must not alias all instances.
    sharing = Sharing.PRESERVED if isinstance(contents, type | types.FunctionType) else Sharing.ALIASED
    return Reduction(create_cell, (), (None, {"cell_contents": contents}), sharing=sharing)


def create_cell() -> types.CellType:
    return types.CellType()


@register_reducer("functools._lru_cache_wrapper")
def _reduce_cached_function(wrapper: Any, encoder: Encoder) -> Reduction | Reference:
    """A variable's cache is saved, except the entries that a new call is sure to reproduce."""
    if reference := reduce_importable(wrapper, encoder):
        return reference
    function, parameters = wrapper.__wrapped__, wrapper.cache_parameters()
    entries = [] if encoder.context.namespace is None else list_stateful_entries(wrapper)
    by_call = {entry[:2]: entry for entry in entries}
    # A hit reorders a bounded cache, which matters only once it is full.
    if len(by_call) == len(entries) and wrapper.cache_info().currsize != parameters["maxsize"]:
        entries = [by_call[call] for call in encoder.sort_items(by_call)]
    arguments = (function, parameters["maxsize"], parameters["typed"])
    if entries:  # They may hold instances of a class that is still being built.
        encoder.defer_statement(id(wrapper), make_call(set_cache_entries, wrapper, tuple(entries)))
    return Reduction(create_cached_function, arguments)


def create_cached_function(function: Callable[..., Any], max_size: int | None, is_typed: bool) -> Any:
    return _define_function(lambda: functools.lru_cache(max_size, is_typed)(function))
