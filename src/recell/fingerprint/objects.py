"""Reduction of arbitrary objects, and the entry point of encoding."""

import copyreg
import functools
import os
import sys
import types
from collections.abc import Callable
from typing import Any

import msgspec

import recell.fingerprint.adapters.standard_library
import recell.fingerprint.classes  # noqa: F401  (both register reducers)
from recell.fingerprint.atoms import is_flat
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.instance_state import (
    find_native_base,
    find_pickling_base,
    has_trusted_pickle,
    reduce_by_attributes,
    reduce_with_attributes,
)
from recell.fingerprint.local_references import reduce_extension_reference
from recell.fingerprint.modules import find_attribute, is_user_module
from recell.fingerprint.registry import (
    Reducer,
    Reduction,
    Reference,
    Sharing,
    find_reducer,
    has_inherited_reducer,
    reduce_by_protocol,
    reduce_unchecked,
)
from recell.fingerprint.set_order import find_unordered_globals
from recell.fingerprint.subclass_state import is_unknown_subclass, reduce_subclass_instance
from recell.formats.content import serialized_links
from recell.formats.context_variables import use_value
from recell.formats.errors import RecellError, SerializationError
from recell.formats.module_names import get_package

_MAX_RECURSION_DEPTH = 50_000

_running_encodings: set[object] = set()
# The limit to restore after the last of those, or 0 if it is not raised.
_user_recursion_limit = 0
os.register_at_fork(after_in_child=_running_encodings.clear)
# Values of these packages are known to load. Others with custom pickling are test-loaded.
_FAMILIAR_PACKAGES = sys.stdlib_module_names | {
    "cftime",
    "dask",
    "matplotlib",
    "numpy",
    "pandas",
    "pyarrow",
    "recell",
    "scipy",
    "sklearn",
    "xarray",
    "zarr",
}
_PICKLE_METHODS = ("__reduce__", "__reduce_ex__", "__setstate__", "__new__", "__getattr__", "__hash__")


def create_encoder(context: EncodingContext) -> Encoder:
    return Encoder(reduce_object, context)


def encode_value(
    value: object,
    context: EncodingContext,
    create: Callable[[EncodingContext], Encoder] = create_encoder,
    create_again: Callable[[EncodingContext], Encoder] = create_encoder,
) -> Encoder:
    """Return an encoder from `create` that has encoded `value`. Raises SerializationError.

    If `value` needs a second pass, that encoder is from `create_again`.
    """
    encoder = _encode_deep_value(value, context, create)
    layouts = {}
    if encoder.findings.arrays:
        from recell.fingerprint.adapters.array_memory import plan_shared_memory

        layouts = plan_shared_memory(encoder)
    dict_ids = encoder.find_shared_dict_ids()
    set_ids = find_unordered_globals(encoder.findings) if encoder.findings.has_random_order else set()
    if layouts or dict_ids or set_ids:
        context = msgspec.structs.replace(
            context, array_layouts=layouts, shared_dict_ids=dict_ids, unordered_ids=set_ids
        )
        encoder = _encode_deep_value(value, context, create_again)
    return encoder


def _encode_deep_value(
    value: object, context: EncodingContext, create: Callable[[EncodingContext], Encoder]
) -> Encoder:
    global _user_recursion_limit
    _running_encodings.add(token := object())
    try:
        while True:
            recursion_limit = sys.getrecursionlimit()
            try:
                encoder = create(context)
                with use_value(serialized_links, encoder.findings.links):
                    encoder.encode_root(value)
                return encoder
            except RecursionError:
                if recursion_limit >= _MAX_RECURSION_DEPTH:
                    raise SerializationError(
                        f"Cannot serialize a {type(value).__qualname__}: "
                        f"its nesting exceeds {_MAX_RECURSION_DEPTH} stack frames"
                    ) from None
            # The encoder recurses through Python frames only, which do not use the C stack.
            _user_recursion_limit = recursion_limit
            sys.setrecursionlimit(_MAX_RECURSION_DEPTH)
    finally:
        _running_encodings.discard(token)
        # Lowering the limit aborts the interpreter if another thread is deeper than that.
        if _user_recursion_limit and not _running_encodings:
            recursion_limit, _user_recursion_limit = _user_recursion_limit, 0
            sys.setrecursionlimit(recursion_limit)


def reduce_object(value: Any, encoder: Encoder) -> Reduction | Reference:
    cls = type(value)
    reducers: dict[type, Reducer] = encoder.context.reducers
    try:
        if cls in encoder.context.repairs:
            return _reduce_with_repair(value, encoder)
        if cls not in reducers:
            reducers[cls] = _select_reducer(cls, encoder.context)
        return reducers[cls](value, encoder)
    except (RecellError, MemoryError):
        raise
    except Exception as error:
        # A shallow overflow comes from the encoder's depth. A deep one is the object's own recursion,
        # which may pass through C and would crash under a higher limit.
        if isinstance(error, RecursionError) and _count_frames(error.__traceback__) < 100:
            raise
        raise SerializationError(
            f"Cannot serialize an object of type {cls.__module__}.{cls.__qualname__}: {error}"
        ) from error


def _select_reducer(cls: type, context: EncodingContext) -> Reducer:
    if (reducer := find_reducer(cls)) is None:
        return _create_instance_reducer(cls, context)
    is_extended = has_inherited_reducer(cls) and is_unknown_subclass(cls)
    return functools.partial(reduce_subclass_instance, reducer) if is_extended else reducer


def _reduce_with_repair(value: Any, encoder: Encoder) -> Reduction:
    if (names := encoder.context.repairs[type(value)]) is None:
        encoder.findings.unchecked_objects.append(value)
        return reduce_by_attributes(value)
    reduce = find_reducer(type(value)) or reduce_unchecked
    return reduce_with_attributes(value, reduce(value, encoder), names)


def _count_frames(traceback: types.TracebackType | None) -> int:
    frame_count = 0
    while traceback is not None:
        traceback, frame_count = traceback.tb_next, frame_count + 1
    return frame_count


def _create_instance_reducer(cls: Any, context: EncodingContext) -> Reducer:
    """Return a reducer by the pickle protocol, which is valid until `cls` changes."""
    is_user_class = is_user_module(cls.__module__)
    sharing = Sharing.IGNORED if getattr(cls, "__recell_immutable__", False) else Sharing.ALIASED
    scheduling_names = getattr(cls, "__recell_scheduling_attributes__", None)
    can_be_sentinel = not is_user_class and cls.__new__ is object.__new__
    is_set = issubclass(cls, set | frozenset) and cls.__reduce__ in (set.__reduce__, frozenset.__reduce__)
    is_partial = cls.__reduce__ is functools.partial.__reduce__
    can_be_record = issubclass(cls, tuple) or _is_frozen_dataclass(cls)
    has_default_state = _has_default_state(cls)
    is_familiar = not is_user_class and get_package(cls.__module__) in _FAMILIAR_PACKAGES
    needs_test_load = not is_familiar and _has_custom_pickling(cls)
    is_listed = has_trusted_pickle(cls)
    needs_check = not (is_listed or _is_saved_whole(cls))
    is_named_tuple = is_user_class and issubclass(cls, tuple) and _is_saved_whole(cls)
    has_finalizer = hasattr(cls, "__del__") and not is_listed

    if is_user_class and sharing and has_default_state and not needs_check:
        context.record_types[cls] = not can_be_record

    def reduce_instance(value: Any, encoder: Encoder) -> Reduction | Reference:
        if value is encoder.context.namespace:
            raise TypeError("it is the notebook's namespace")
        if can_be_sentinel and (sentinel := _find_sentinel(value)):
            return sentinel
        reduction = reduce_by_protocol(value, sharing)
        if isinstance(reduction, Reference):
            return _check_reference(value, reduction)
        # The globals of its `__new__` may be unbound.
        if is_named_tuple and (encoder.is_binding_globals or encoder.is_building_class):
            reduction = reduction._replace(function=tuple.__new__, arguments=(cls, tuple(value)))
        if is_set:
            reduction = reduction._replace(arguments=(encoder.sort_items(value),))
        elif is_partial:  # Its dictionary is None until something reads `__dict__`.
            reduction = reduction._replace(state=(*reduction.state[:-1], reduction.state[-1] or None))
        elif can_be_record and _is_value_record(value):
            reduction = reduction._replace(sharing=Sharing.IGNORED)
        elif sharing and has_default_state and encoder.is_attribute_dict_shared(vars(value)):
            reduction = reduction._replace(state=(vars(value),), state_setter=set_instance_dict)
        if scheduling_names and not scheduling_names.isdisjoint(vars(value)):
            encoder.findings.has_scheduling_attributes = True
            if encoder.context.omits_scheduling and has_default_state and not reduction.state_setter:
                state = {name: item for name, item in vars(value).items() if name not in scheduling_names}
                reduction = reduction._replace(state=state)
        if needs_test_load:
            encoder.findings.unfamiliar_types.add(cls)
        if needs_check:
            encoder.findings.unchecked_objects.append(value)
        if has_finalizer:
            encoder.findings.has_finalizers = True
        return reduction

    return reduce_instance


def set_instance_dict(value: object, state: tuple[dict[str, Any]]) -> None:
    object.__setattr__(value, "__dict__", state[0])


def _has_default_state(cls: Any) -> bool:
    return bool(
        cls.__dictoffset__
        and cls.__reduce_ex__ is object.__reduce_ex__
        and cls.__reduce__ is object.__reduce__
        and cls.__getstate__ is object.__getstate__
        and not hasattr(cls, "__setstate__")
        and not copyreg._slotnames(cls)  # type: ignore[attr-defined]
        and cls not in copyreg.dispatch_table
    )


def _is_saved_whole(cls: Any) -> bool:
    """Return whether the pickle of an instance holds all of its fields, because Python generated its code."""
    pickling_base, native_base = find_pickling_base(cls), find_native_base(cls)
    if native_base is tuple and "_fields" in vars(pickling_base):
        return bool(cls.__new__ is pickling_base.__new__ and cls.__reduce__ is object.__reduce__)
    return pickling_base is object and native_base is object


def _check_reference(value: object, reference: Reference) -> Reduction | Reference:
    if find_attribute(*reference) is not value:
        raise TypeError(f"it is not importable as {'.'.join(reference)}")
    if not is_user_module(reference.module_name):
        return reference
    return reduce_extension_reference(reference.module_name, reference) or Reduction(
        object.__new__, (type(value),), object.__getstate__(value)
    )


def _find_sentinel(value: object) -> Reference | None:
    """Return a reference to `value` if it has no state and is a global of its class's module."""
    cls = type(value)
    if getattr(value, "__dict__", None) or object.__getstate__(value):
        return None
    for name, candidate in getattr(sys.modules.get(cls.__module__), "__dict__", {}).items():
        if candidate is value:
            return Reference(cls.__module__, name)
    return None


def _is_frozen_dataclass(cls: type) -> bool:
    """Return whether `cls` is a frozen dataclass that compares by value."""
    parameters = vars(cls).get("__dataclass_params__")
    return parameters is not None and parameters.frozen and parameters.eq


def _is_value_record(value: Any) -> bool:
    """Return whether the tuple or frozen dataclass `value` is a named tuple, or has only atoms."""
    if isinstance(value, tuple):
        return not hasattr(value, "__dict__")
    fields = [getattr(value, name, None) for name in value.__dataclass_fields__]
    return is_flat([*fields, *getattr(value, "__dict__", {}).values()])


def _has_custom_pickling(cls: type) -> bool:
    return any(vars(base).get(name) for base in cls.__mro__[:-1] for name in _PICKLE_METHODS)
