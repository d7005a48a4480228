"""The state that a subclass adds to a type whose reducer saves only that type's own fields."""

import enum
import types
from typing import Any

from recell.fingerprint.classes import is_user_class
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.instance_state import amend_instance, find_pickling_base, read_attributes
from recell.fingerprint.registry import Reducer, Reduction, Reference, Sharing, is_adapted_package
from recell.formats.module_names import get_package
from recell.libraries.exact_types import is_exact_type

# The reduction of a stream or a logger returns an object that the process already has.
_PROCESS_STATE_MODULES = ("_io", "logging")


def is_unknown_subclass(cls: type) -> bool:
    """Return whether neither a reducer nor a library's own pickle accounts for the attributes of `cls`."""
    is_named = any(base.__module__ in _PROCESS_STATE_MODULES for base in cls.__mro__)
    if is_named or issubclass(cls, type | enum.Enum | types.ModuleType):
        return False
    if is_user_class(cls):
        return True
    is_known = is_exact_type(cls) or is_adapted_package(get_package(str(cls.__module__)))
    pickling_base = find_pickling_base(cls)
    return (
        not is_known
        and is_exact_type(pickling_base)
        and pickling_base.__module__ not in ("builtins", "typing")
    )


def reduce_subclass_instance(reduce_base: Reducer, value: Any, encoder: Encoder) -> Reduction | Reference:
    """Add the attributes of `value` to the result of `reduce_base`, if that treats it as immutable."""
    cls, reduction = type(value), reduce_base(value, encoder)
    if isinstance(reduction, Reference) or reduction.sharing is Sharing.ALIASED:
        return reduction
    base_slots = {
        name
        for base in cls.__mro__
        if not is_unknown_subclass(base)
        for name, item in vars(base).items()
        if type(item) is types.MemberDescriptorType
    }
    attributes = tuple(item for item in read_attributes(value).items() if item[0] not in base_slots)
    if any(get_package(base.__module__) == "pandas" for base in cls.__mro__):
        attributes = tuple(item for item in attributes if item[0] != "_cache")
    encoder.findings.unfamiliar_types.add(cls)
    state = (cls, (reduction.state, reduction.state_setter, attributes, ()))
    return reduction._replace(state=state, state_setter=set_subclass_state, sharing=Sharing.ALIASED)


def set_subclass_state(value: Any, state: tuple[type, tuple[Any, ...]]) -> None:
    cls, amendment = state
    if type(value) is not cls:
        raise TypeError(f"an instance of {cls.__qualname__} would load as {type(value).__qualname__}")
    amend_instance(value, amendment)
