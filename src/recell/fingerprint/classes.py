"""Encoding of classes and enum members. A class is built empty, then given its attributes."""

import abc
import contextlib
import enum
import inspect
import sys
import types
import weakref
from collections.abc import Iterator
from typing import Any

from recell.fingerprint.annotations import DEFERRED_ATTRIBUTES, get_annotations
from recell.fingerprint.code import encode_code
from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.definitions import assign_token, find_live_definition, resolve_token
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.functions import reduce_importable
from recell.fingerprint.instance_state import find_native_base
from recell.fingerprint.modules import MAIN_MODULE, is_user_module
from recell.fingerprint.registry import Reduction, Reference, Sharing, Unaliased, make_call, register_reducer
from recell.fingerprint.scopes import capture_subclasses
from recell.formats.class_keys import make_class_key
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import SerializationError

_BUILTIN_TYPE_NAMES = {value: name for name, value in sorted(vars(types).items()) if type(value) is type}
_DERIVED_ATTRIBUTES = {"__dict__", "__weakref__", "__module__", "__slots__", "_abc_impl"}
# A source position, and a cache that pickling an instance creates.
_IGNORED_ATTRIBUTES = {"__firstlineno__", "__slotnames__"}
_NATIVE_CONTAINER_TYPES = (list, dict, set, frozenset, bytearray)
IMMUTABLE_TYPE_FLAG = 1 << 8

# Every class that was loaded by value -> its structure key, or b"".
_loaded_classes: "weakref.WeakKeyDictionary[type, Digest]" = weakref.WeakKeyDictionary()
_snapshot_classes: dict[Digest, type] = {}


def set_snapshot_classes(classes: dict[Digest, type]) -> None:
    """Make `classes`, by structure key, the live classes of this process while a task runs."""
    global _snapshot_classes
    _snapshot_classes = classes


@register_reducer(type, subclasses=True)
def _reduce_class(cls: type, encoder: Encoder) -> Reduction | Reference:
    if reference := reduce_importable(cls, encoder):
        return reference
    if cls in _BUILTIN_TYPE_NAMES:
        return Reference("types", _BUILTIN_TYPE_NAMES[cls])
    if cls.__flags__ & IMMUTABLE_TYPE_FLAG:
        raise SerializationError(f"Cannot serialize the extension type {cls.__module__}.{cls.__qualname__}")
    findings = encoder.findings
    findings.classes.append(cls)
    capture_subclasses(cls, encoder)
    if type(cls) not in (type, abc.ABCMeta, enum.EnumType):
        findings.unfamiliar_types.add(cls)
    structure_key = b""
    if encoder.context.namespace is None:
        structure_key = b"" if encoder.context.is_digest_only else _find_structure_key(cls)
    header = {"__module__": cls.__module__, "__qualname__": cls.__qualname__}
    header |= {name: vars(cls)[name] for name in ("__slots__", "__orig_bases__") if name in vars(cls)}
    token = assign_token(cls, encoder)
    if encoder.context.namespace is not None:
        findings.global_names.add(make_class_key(cls, token[0]))
    attributes = _get_attributes(cls)
    # Special methods come first, because data attributes may hash instances of the class.
    special_names = sorted(name for name in attributes if name.startswith("__") and name.endswith("__"))
    special = tuple((name, _sort_names(attributes.pop(name))) for name in special_names)
    data = tuple(attributes.items())
    state = (
        Unaliased(make_call(set_class_attributes, cls, special)),
        Unaliased(data) if isinstance(cls, enum.EnumType) or issubclass(cls, tuple) else data,
        frozenset(_get_virtual_subclasses(cls)),
    )
    arguments = (structure_key, token, type(cls), cls.__name__, cls.__bases__, Unaliased(header))
    return Reduction(create_class, arguments, state, state_setter=set_class_state, sharing=Sharing.PRESERVED)


def _sort_names(value: Any) -> object:
    """The order of a set such as `__abstractmethods__` would make a script's class differ in each process."""
    is_name_set = type(value) in (set, frozenset) and set(map(type, value)) == {str}
    return make_call(type(value), tuple(sorted(value))) if is_name_set else value


def create_class(
    structure_key: Digest,
    token: tuple[Digest, bool],
    metaclass: type,
    name: str,
    bases: tuple[type, ...],
    header: dict[str, Any],
) -> Any:
    context = get_decoding_context()
    if live_enum := context.live_enums.get((header["__module__"], header["__qualname__"])):
        context.reused_ids.add(id(live_enum))
        return live_enum
    if structure_key and not context.is_isolated:
        live = _snapshot_classes.get(structure_key)
        if live is None:
            live = find_live_definition(header["__module__"], header["__qualname__"])
        if isinstance(live, type) and structure_key == get_structure_key(live):
            context.reused_ids.add(id(live))
            context.reused_classes.add((live.__module__, live.__qualname__))
            return live

    def create() -> type:
        cls = _create_empty_class(metaclass, name, bases, header)
        _loaded_classes[cls] = structure_key
        context.classes[structure_key] = cls
        return cls

    cls, module_name = resolve_token(*token, create), header["__module__"]
    is_named = module_name != MAIN_MODULE and "<" not in header["__qualname__"]
    if is_named and not (structure_key and module_name in sys.modules):
        context.module_classes.append(cls)
    return cls


def set_class_attributes(cls: type, attributes: tuple[tuple[str, Any], ...]) -> None:
    if id(cls) in get_decoding_context().reused_ids:
        return
    # Bypass metaclasses written in Python, which may forbid assignment as EnumType does.
    metaclass: Any = next(base for base in type(cls).__mro__ if base.__flags__ & IMMUTABLE_TYPE_FLAG)
    for name, value in attributes:
        metaclass.__setattr__(cls, name, value)


def set_class_state(cls: Any, state: tuple[None, tuple[tuple[str, Any], ...], frozenset[type]]) -> None:
    _, attributes, virtual_subclasses = state
    if id(cls) in get_decoding_context().reused_ids:
        return
    for name in _get_attributes(cls):
        if not (name.startswith("__") and name.endswith("__")):
            type.__delattr__(cls, name)
    set_class_attributes(cls, attributes)
    for subclass in virtual_subclasses:
        abc.ABCMeta.register(cls, subclass)


@register_reducer(enum.Enum, subclasses=True)
def _reduce_enum_member(member: Any, encoder: Encoder) -> Reduction | Reference:
    cls = type(member)
    if cls._member_map_.get(member._name_) is not member:
        return make_call(cls, member._value_)
    if isinstance(reference := reduce_importable(cls, encoder), Reference) and member._name_.isidentifier():
        return Reference(reference.module_name, f"{reference.qualified_name}.{member._name_}")
    if reference:
        return make_call(getattr, cls, member._name_)
    state: Any = object.__getstate__(member)
    slots = state[1] if type(state) is tuple else {}
    attributes = tuple(item for item in (vars(member) | slots).items() if item[0] != "_inverted_")
    arguments = (cls, member._name_, _get_data_arguments(member), attributes)
    return Reduction(create_enum_member, arguments, sharing=Sharing.PRESERVED)


def _get_data_arguments(member: Any) -> tuple[Any, ...]:
    """Return the arguments from which `_allocate_member` builds the data of the mixed-in type of `member`."""
    if hasattr(member, "__getnewargs__"):
        return tuple(member.__getnewargs__())
    if (base := find_native_base(cls := type(member))) is object:
        return ()
    if base in _NATIVE_CONTAINER_TYPES:
        return (base(member),)
    if base.__reduce__ is not object.__reduce__:
        function, arguments, *state = base.__reduce__(member)
        if function is cls and not any(state):
            return tuple(arguments)
    raise SerializationError(f"Cannot serialize the enum {cls.__qualname__}, whose members are {base!r}")


def _allocate_member(cls: Any, arguments: tuple[Any, ...]) -> Any:
    base = find_native_base(cls)
    if base is tuple and hasattr(cls._member_type_, "_fields"):  # The globals of `__new__` may be unbound.
        return tuple.__new__(cls, arguments)
    if isinstance(getattr(cls._member_type_, "__getnewargs__", None), types.FunctionType):
        return cls._member_type_.__new__(cls, *arguments)
    if base is object:
        return object.__new__(cls)
    member = base.__new__(cls, *arguments)
    if base.__init__ is not object.__init__:
        base.__init__(member, *arguments)
    return member


def create_enum_member(
    cls: Any, name: str, arguments: tuple[Any, ...], attributes: tuple[tuple[str, Any], ...]
) -> Any:
    if name not in cls._member_map_:
        value = dict(attributes).get("_value_")
        if not arguments and type(value) is cls._member_type_:  # Release 0.3.0 omitted the arguments.
            arguments = _get_data_arguments(value)
        member = cls._member_map_[name] = _allocate_member(cls, arguments)
        for key, item in attributes:
            if isinstance(descriptor := inspect.getattr_static(cls, key, None), types.MemberDescriptorType):
                descriptor.__set__(member, item)
            else:
                vars(member)[key] = item
    return cls._member_map_[name]


def _get_attributes(cls: type) -> dict[str, Any]:
    attributes = {
        name: value
        for name, value in vars(cls).items()
        if name not in _DERIVED_ATTRIBUTES
        and name not in _IGNORED_ATTRIBUTES
        and not (isinstance(value, types.MemberDescriptorType) and value.__objclass__ is cls)
        and name not in DEFERRED_ATTRIBUTES
        and not (name == "__annotations__" and not value)  # Reading it creates it.
    }
    if not DEFERRED_ATTRIBUTES.isdisjoint(vars(cls)) and (annotations := get_annotations(cls)):
        attributes["__annotations__"] = annotations
    if issubclass(cls, enum.Flag):
        # Combinations of flags are cached as they are used.
        attributes["_value2member_map_"] = {member._value_: member for member in cls._member_map_.values()}
    return attributes


def _get_virtual_subclasses(cls: type) -> list[type]:
    if not isinstance(cls, abc.ABCMeta):
        return []
    return [reference() for reference in abc._get_dump(cls)[0]]  # type: ignore[attr-defined]


def _find_structure_key(cls: type) -> Digest:
    """Return the structure key of `cls` if its name leads to it, here or where it was saved."""
    is_named = _loaded_classes.get(cls) or (
        "<" not in cls.__qualname__ and find_live_definition(cls.__module__, cls.__qualname__) is cls
    )
    return get_structure_key(cls) if is_named else b""


def get_structure_key(cls: type) -> Digest:
    """Return a digest of the names and method code of `cls`, without the values of its attributes."""
    if structure_key := _loaded_classes.get(cls):
        return structure_key
    attributes = _get_attributes(cls)
    names = [
        *(f"{base.__module__}.{base.__qualname__}" for base in cls.__mro__),
        *attributes.get("__annotations__", ()),
        *attributes.get("_member_names_", ()),
    ]
    methods = [value for _, value in sorted(attributes.items()) if isinstance(value, types.FunctionType)]
    return hash_parts(" ".join(names).encode(), *(encode_code(method.__code__) for method in methods))


def is_user_class(cls: type) -> bool:
    return cls in _loaded_classes or is_user_module(cls.__module__)


def _create_empty_class(metaclass: type, name: str, bases: tuple[type, ...], header: dict[str, Any]) -> type:
    """Create a class without running user hooks, whose effects are already in the saved attributes."""
    library_metaclass: Any = next(base for base in metaclass.__mro__ if not is_user_class(base))
    if metaclass.__name__ == "_TypedDictMeta":
        bases = ()
    namespace = library_metaclass.__prepare__(name, bases)
    for key, value in header.items():
        namespace[key] = value
    with _suppress_subclass_hooks(bases):
        cls: type = library_metaclass.__new__(metaclass, name, bases, namespace)
    library_metaclass.__init__(cls, name, bases, namespace)
    return cls


@contextlib.contextmanager
def _suppress_subclass_hooks(bases: tuple[type, ...]) -> Iterator[None]:
    hooks = {
        ancestor: vars(ancestor)["__init_subclass__"]
        for base in bases
        for ancestor in base.__mro__
        if "__init_subclass__" in vars(ancestor) and is_user_class(ancestor)
    }
    for ancestor in hooks:
        type.__delattr__(ancestor, "__init_subclass__")
    try:
        yield
    finally:
        for ancestor, hook in hooks.items():
            type.__setattr__(ancestor, "__init_subclass__", hook)
