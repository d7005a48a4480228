"""Reading any mutable object as a dictionary, without running code of its class."""

import collections
import contextvars
import functools
import gc
import operator
import pickle
import types
from collections.abc import Callable
from typing import Any, NamedTuple

from recell.fingerprint.function_caches import is_mutable, list_stateful_entries
from recell.formats.errors import SerializationError

Items = dict[Any, Any]

# The key under which a container of a subclass lists its attribute dictionary.
ATTRIBUTES_KEY = "\0__dict__"

_SEQUENCE_TYPES = (list, tuple, set, collections.deque)
_FIELD_NAMES: dict[type, tuple[str, ...]] = {
    types.FunctionType: ("__defaults__", "__kwdefaults__", "__closure__", "__dict__", "__code__"),
    types.BuiltinMethodType: ("__self__",),
    types.CellType: ("cell_contents",),
    types.MethodType: ("__self__", "__func__"),
}

get_class_attributes = vars(type)["__dict__"].__get__


class Accessor(NamedTuple):
    """`read` returns the items of an object.

    Unless `is_computed`, the items can change only if the object's attributes or direct references do.
    If `is_positional`, the keys are indexes, so one change can move all items.
    """

    read: Callable[[Any], Items]
    is_computed: bool = False
    is_positional: bool = False


def get_attribute_dict(value: object) -> Items:
    """Return the writable dictionary of a module, class or instance."""
    if issubclass(type(value), type):
        return gc.get_referents(get_class_attributes(value))[0]  # type: ignore[no-any-return]
    return object.__getattribute__(value, "__dict__")  # type: ignore[no-any-return]


def _copy_attributes(value: object) -> Items:
    is_class = issubclass(type(value), type)
    return (get_class_attributes(value) if is_class else object.__getattribute__(value, "__dict__")).copy()  # type: ignore[no-any-return]


def _read_fields(value: object) -> Items:
    fields = {}
    for name in list_field_names(type(value)):  # type: ignore[arg-type]
        try:
            fields[name] = object.__getattribute__(value, name)
        except (AttributeError, ValueError):  # An empty slot or cell.
            continue
    return fields


@functools.cache
def list_field_names(cls: type) -> tuple[str, ...]:
    attributes = {name: item for base in reversed(cls.__mro__) for name, item in vars(base).items()}
    return _FIELD_NAMES.get(cls) or tuple(
        name
        for name, item in attributes.items()
        if (type(item) is types.MemberDescriptorType and name != "__vectorcalloffset__")
        or (name == "__dict__" and type(item) is types.GetSetDescriptorType)
    )


def _add_attributes(value: object, items: Items) -> Items:
    if type(value).__dictoffset__ and "__dict__" in (fields := _read_fields(value)):
        items[ATTRIBUTES_KEY] = fields["__dict__"]
    return items


def _get_sequence_type(value: object) -> Any:
    return next(base for base in _SEQUENCE_TYPES if issubclass(type(value), base))


def _read_sequence(value: object) -> Items:
    return _add_attributes(value, dict(enumerate(_get_sequence_type(value).__iter__(value))))


def _read_digest(value: object) -> Items:
    from recell.fingerprint.values import hash_value

    try:
        return {"digest": hash_value(value)}
    except SerializationError:
        return {}


def _read_array(array: Any) -> Items:
    return {"data": array.tobytes()}


def _read_generator(generator: Any) -> Items:
    return {"state": pickle.dumps(getattr(generator, "bit_generator", generator).__getstate__())}


def _read_iterator(iterator: Any) -> Items:
    """The position of a built-in iterator is either its remaining length or that of an inner iterator."""
    return {"length": operator.length_hint(iterator), **dict(enumerate(gc.get_referents(iterator)))}


def _read_function_cache(function: Any) -> Items:
    """A key that is hashed by identity, as `self` usually is, would match no restored object."""
    return {entry[:2]: entry[2] for entry in list_stateful_entries(function) if not is_mutable(entry[:2])}


def _read_context_variable(variable: contextvars.ContextVar[Any]) -> Items:
    try:
        return {"value": variable.get()}
    except LookupError:
        return {}


def _read_logger(logger: Any) -> Items:
    return {
        name: vars(logger).get(name) for name in ("level", "disabled", "propagate", "handlers", "filters")
    }


NAMESPACE = Accessor(_copy_attributes)
FIELDS = Accessor(_read_fields)
MAPPING = Accessor(lambda value: _add_attributes(value, dict(dict.items(value))))
SEQUENCE = Accessor(_read_sequence, is_positional=True)
DIGEST = Accessor(_read_digest, is_computed=True)
ARRAY = Accessor(_read_array, is_computed=True)
GENERATOR = Accessor(_read_generator, is_computed=True)
ITERATOR = Accessor(_read_iterator, is_computed=True)
FUNCTION_CACHE = Accessor(_read_function_cache, is_computed=True)
WEAK_REGISTRY = Accessor(lambda registry: dict(registry.data), is_computed=True)
COUNTER = Accessor(lambda counter: {"text": repr(counter)}, is_computed=True)
CONTEXT_VARIABLE = Accessor(_read_context_variable, is_computed=True)
THREAD_LOCAL = Accessor(lambda local: {"__dict__": local.__dict__})
LOGGER = Accessor(_read_logger)
