"""Makes a module's class statement redefine the loaded copy of its enum, which no other class can replace."""

import contextlib
import enum
import functools
import gc
from collections.abc import Callable, Iterable
from types import FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any

from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.objects import encode_value
from recell.formats.errors import SerializationError

_IMPLICIT_DECORATORS: dict[str, Callable[[Any], object]] = {
    "__new__": staticmethod,
    "__init_subclass__": classmethod,
    "__class_getitem__": classmethod,
}
_set_class = vars(object)["__class__"].__set__


def execute_with_enum_copies(
    classes: Iterable[type], execute_module: Callable[[ModuleType], None], module: ModuleType
) -> None:
    """Execute `module`, whose enums become their copies among `classes`, with the same member objects.

    Raises ImportError if that has changed the value of a loaded member.
    """
    original, descriptor = enum.EnumType.__new__, vars(enum.EnumType)["__new__"]
    copies = [cls for cls in classes if isinstance(cls, enum.EnumType) and cls.__module__ == module.__name__]
    loaded_digests: dict[Any, bytes] = {}

    def create_enum(metaclass: Any, name: str, bases: Any, namespace: Any, **keywords: Any) -> Any:
        copy = next((item for item in copies if _may_be_copy(item, name, namespace)), None)
        if copy is None:
            return original(metaclass, name, bases, namespace, **keywords)
        copies.remove(copy)
        loaded_digests[copy] = hash_member_values(copy)
        # The combinations of flags, which are created on demand.
        combinations = {
            value: member
            for value, member in copy._value2member_map_.items()
            if copy.__members__.get(member._name_) is not member
        }

        class Allocator(type):
            """Follows EnumType in the method resolution order, and so stands in for `type.__new__`."""

            def __new__(cls, name: str, bases: Any, attributes: Any, **keywords: Any) -> Any:
                return _redefine_class(copy, metaclass, bases, attributes, keywords)

        original(type("Metaclass", (enum.EnumType, Allocator), {}), name, bases, namespace, **keywords)
        copy._value2member_map_.update(combinations)
        return copy

    type.__setattr__(enum.EnumType, "__new__", staticmethod(create_enum))
    try:
        execute_module(module)
    finally:
        type.__setattr__(enum.EnumType, "__new__", descriptor)
    for cls, digest in loaded_digests.items():
        if hash_member_values(cls) != digest:
            raise ImportError(
                f"The enum {module.__name__}.{cls.__qualname__} has other values in this process than in the "
                f"task that returned it. Import {module.__name__} before loading that result"
            )


def hash_member_values(cls: Any) -> bytes:
    """Return b"" if the values cannot be serialized."""
    with contextlib.suppress(SerializationError):
        return _hash_value([member._value_ for member in cls.__members__.values()])
    return b""


def _may_be_copy(copy: Any, class_name: str, namespace: Any) -> bool:
    """Return whether `copy` has the names and the constant values of the class body `namespace`."""
    names = [namespace.get("__module__"), namespace.get("__qualname__", class_name)]
    if names != [copy.__module__, copy.__qualname__] or list(getattr(namespace, "_member_names", ())) != list(
        copy.__members__
    ):
        return False
    return isinstance(copy._new_member_, FunctionType) or all(
        _hash_value(namespace[name]) == _hash_value(member._value_)
        for name, member in copy.__members__.items()
        if type(namespace[name]) is type(member._value_) and _is_constant(namespace[name])
    )


def _is_constant(value: Any) -> bool:
    return (
        all(map(_is_constant, value)) if type(value) in (tuple, frozenset) else type(value) in ATOM_ENCODERS
    )


def _redefine_class(
    cls: Any, metaclass: type, bases: tuple[type, ...], attributes: dict[str, Any], keywords: dict[str, Any]
) -> Any:
    """Do to the existing enum `cls` what `type.__new__` does to a new class."""
    members = {name: member for name, member in cls.__members__.items() if member._name_ == name}
    for name, value in list(vars(cls).items()):
        is_layout = isinstance(value, GetSetDescriptorType | MemberDescriptorType) or name == "_abc_impl"
        if not is_layout and name not in ("__module__", "__doc__"):
            type.__delattr__(cls, name)
    _set_class(cls, metaclass)
    if cls.__bases__ != bases:
        type.__setattr__(cls, "__bases__", bases)
    attributes = {"__doc__": None, **({"__hash__": None} if "__eq__" in attributes else {}), **attributes}
    for name, content in (("__classcell__", cls), ("__classdictcell__", attributes)):
        if cell := attributes.pop(name, None):
            cell.cell_contents = content
    for name, value in attributes.items():
        decorate = _IMPLICIT_DECORATORS.get(name) if isinstance(value, FunctionType) else None
        type.__setattr__(cls, name, decorate(value) if decorate else value)
    allocate = cls._new_member_
    for name, value in attributes.items():
        if set_name := getattr(type(value), "__set_name__", None):
            if name in members:
                type.__setattr__(
                    cls, "_new_member_", functools.partial(_reuse_member, members[name], allocate)
                )
            set_name(value, cls, name)
            type.__setattr__(cls, "_new_member_", allocate)
    super(cls, cls).__init_subclass__(**keywords)
    return cls


def _reuse_member(loaded: object, allocate: Any, cls: type, *arguments: object) -> object:
    """Stand in for the allocation of a member of `cls`, and return `loaded` with the attributes of that."""
    member = allocate(cls, *arguments)
    vars(loaded).clear()
    vars(loaded).update(vars(member))
    if isinstance(allocate, FunctionType):
        _replace_references(member, loaded)
    return loaded


def _replace_references(old: object, new: object) -> None:
    """A custom `__new__` may have stored the member `old` in a list or as the value of a dictionary."""
    gc.unfreeze()  # The search skips frozen objects, such as a library's registry.
    for holder in gc.get_referrers(old):
        if type(holder) in (dict, list):
            for key, item in list(holder.items() if type(holder) is dict else enumerate(holder)):
                if item is old:
                    holder[key] = new


def _hash_value(value: object) -> bytes:
    return encode_value(value, EncodingContext(is_digest_only=True)).compute_digest()
