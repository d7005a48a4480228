"""Reading and rebuilding the state of an instance without running any code of its class."""

import collections
import copyreg
import struct
import sys
import types
from collections.abc import Callable
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.fingerprint.registry import Reduction, Reference
from recell.libraries.exact_types import is_exact_type, is_native_leaf_type

_POINTER_SIZE = struct.calcsize("P")
_STATE_METHODS = frozenset(
    {"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__getnewargs__", "__getnewargs_ex__"}
)
_IMMUTABLE_BASES = (tuple, frozenset, str, bytes, int, float)
# For each built-in base, a function that returns the fields of that base in an instance of a subclass.
_CONTENT_READERS: dict[type, Callable[[Any], object]] = {
    object: lambda value: None,
    dict: lambda value: dict(dict.items(value)),
    list: list.copy,
    set: lambda value: set(set.__iter__(value)),
    tuple: lambda value: tuple(tuple.__iter__(value)),
    frozenset: lambda value: frozenset(frozenset.__iter__(value)),
    str: str.__str__,
    bytes: bytes.__bytes__,
    int: int.__index__,
    float: float.__float__,
    collections.OrderedDict: lambda value: dict(collections.OrderedDict.items(value)),
    collections.defaultdict: lambda value: (value.default_factory, dict(dict.items(value))),
    collections.deque: lambda value: (list(collections.deque.__iter__(value)), value.maxlen),
    BaseException: lambda value: value.args,
}
# For each mutable one, the function that fills an empty instance with what the reader returned.
_CONTENT_WRITERS: dict[type, Callable[[Any, Any], object]] = {
    dict: dict.update,
    list: list.extend,
    set: set.update,
    collections.OrderedDict: lambda value, items: [
        collections.OrderedDict.__setitem__(value, *item) for item in items.items()
    ],
    collections.defaultdict: lambda value, fields: collections.defaultdict.__init__(value, *fields),
    collections.deque: lambda value, fields: collections.deque.__init__(value, *fields),
}


def find_native_base(cls: Any) -> Any:
    """Return the nearest base of `cls` that has fields other than attributes and slots, or `object`."""
    while (parent := cls.__base__) is not None:
        descriptors = vars(cls).values() if "__slots__" in vars(cls) else ()
        pointer_count = sum(type(item) is types.MemberDescriptorType for item in descriptors)
        pointer_count += cls.__weakrefoffset__ > 0 and not parent.__weakrefoffset__
        # The interpreter stores most instance dicts before the object, but that of a tuple after its items.
        has_dict_field = cls.__dictoffset__ > 0 or bool(cls.__dictoffset__ and cls.__itemsize__)
        pointer_count += has_dict_field and not parent.__dictoffset__
        added_size = cls.__basicsize__ - parent.__basicsize__
        if added_size > pointer_count * _POINTER_SIZE or cls.__itemsize__ != parent.__itemsize__:
            break
        cls = parent
    return cls


def find_pickling_base(cls: type) -> type:
    """Return the first of `cls` and its bases that decides what a pickle of an instance holds."""
    if cls in copyreg.dispatch_table:
        return cls
    for base in cls.__mro__:
        methods = map(vars(base).get, _STATE_METHODS & vars(base).keys())
        # `dataclass(frozen=True, slots=True)` generates methods that save every field.
        if any(getattr(method, "__module__", None) != "dataclasses" for method in methods):
            return base
    return object


def has_trusted_pickle(cls: type) -> bool:
    """Return whether `cls` is listed in `libraries/exact_types.py`, or inherits a native leaf's pickle."""
    is_listed = is_exact_type(cls) or is_native_leaf_type(find_pickling_base(cls))
    return is_listed and not is_user_module(cls.__module__)


def find_content_reader(base: type) -> Callable[[Any], object] | None:
    """Return the function that reads the fields of the native `base` from an instance, if there is one."""
    if _is_array_type(base):
        return lambda value: base.view(value, base)  # type: ignore[attr-defined]
    return _CONTENT_READERS.get(base)


def read_attributes(value: object) -> dict[str, Any]:
    """Return the entries of the instance dict of `value`, and its filled slots."""
    cls: Any = type(value)
    try:
        attributes = dict(object.__getattribute__(value, "__dict__"))
    except AttributeError:
        attributes = {}
    for name in copyreg._slotnames(cls):  # type: ignore[attr-defined]
        try:
            attributes[name] = object.__getattribute__(value, name)
        except AttributeError:
            continue
    return attributes


def reduce_by_attributes(value: object) -> Reduction:
    """Reduce `value` to its attributes, ignoring the pickling methods of its class. Raises TypeError."""
    cls = type(value)
    base = find_native_base(cls)
    read_content = find_content_reader(base)
    if read_content and (base in _IMMUTABLE_BASES or _is_array_type(base)):
        arguments, items = (cls, base, read_content(value)), None
    elif read_content and (base is object or base in _CONTENT_WRITERS):
        arguments, items = (cls, base, None), read_content(value)
    else:
        raise TypeError(f"its base class {base.__qualname__} has native fields")
    state = (tuple(read_attributes(value).items()), items)
    return Reduction(create_instance, arguments, state, state_setter=fill_instance)


def reduce_with_attributes(
    value: object, reduction: Reduction | Reference, names: frozenset[str]
) -> Reduction:
    """Make the `reduction` of `value` restore its attributes `names` too. Raises TypeError."""
    attributes = read_attributes(value)
    if not isinstance(reduction, Reduction):
        raise TypeError("it is pickled by name")
    present = tuple((name, attributes[name]) for name in sorted(names & attributes.keys()))
    state = (reduction.state, reduction.state_setter, present, tuple(sorted(names - attributes.keys())))
    return reduction._replace(state=state, state_setter=amend_instance)


def amend_instance(value: Any, state: tuple[Any, ...]) -> None:
    own_state, own_setter, attributes, absent_names = state
    if own_state is not None:
        if setter := own_setter or getattr(type(value), "__setstate__", None):
            setter(value, own_state)
        else:
            parts = own_state if type(own_state) is tuple else (own_state,)
            attributes = (*(item for part in parts if part for item in part.items()), *attributes)
    fill_instance(value, (attributes, None))
    for name in read_attributes(value).keys() & absent_names:
        object.__delattr__(value, name)


def create_instance(cls: type, base: Any, content: Any) -> Any:
    if content is None:
        return base.__new__(cls)
    return content.view(cls) if _is_array_type(base) else base.__new__(cls, content)


def fill_instance(value: Any, state: tuple[tuple[tuple[str, Any], ...], Any]) -> None:
    attributes, items = state
    if items is not None:
        _CONTENT_WRITERS[find_native_base(type(value))](value, items)
    slot_names = copyreg._slotnames(type(value))  # type: ignore[attr-defined]
    for name, item in attributes:
        if name in slot_names:
            object.__setattr__(value, name, item)
        else:
            object.__getattribute__(value, "__dict__")[name] = item


def _is_array_type(cls: type) -> bool:
    return cls is getattr(sys.modules.get("numpy"), "ndarray", None)
