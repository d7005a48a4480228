"""Loading the code in a task's arguments into the modules of that task, as unpickling by reference would.

A payload carries its functions with a copy of the globals that they reach. If each of those that the task
has too is equal, the payload uses the task's modules, values and named functions. Otherwise it is from
another time, as an earlier task's result may be, and keeps its own.
"""

import types
from collections.abc import Sequence
from typing import Any

from recell.fingerprint.context import DecodingContext, EncodingContext, decode_frames
from recell.fingerprint.definitions import discard_definitions
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value
from recell.fingerprint.quoted_functions import count_bindings, unbind_functions
from recell.formats.digest import Buffer
from recell.formats.errors import SerializationError


class SharedScopes:
    """The modules and functions of the running task. `is_extended` is set once a payload has used them."""

    def __init__(self, snapshot: DecodingContext) -> None:
        self.is_extended = False
        self._snapshot = snapshot
        self._loaded_modules: dict[str, types.ModuleType] = {}
        self._loaded_functions: list[Any] = []

    def decode_value(self, frames: Sequence[Buffer]) -> Any:
        binding_count = count_bindings()
        value = decode_frames(frames, private := DecodingContext())
        if not _has_own_functions(private):
            return value
        modules = self._loaded_modules | self._snapshot.modules
        modules = {name: modules[name] for name in private.modules if name in modules}
        if modules and _has_equal_globals(private.modules, modules):
            discard_definitions(private)
            unbind_functions(binding_count)
            value = self._decode_into_modules(frames, private.functions, modules)
        elif not modules:
            self._add_definitions(private)
        return value

    def _decode_into_modules(
        self, frames: Sequence[Buffer], functions: list[Any], modules: dict[str, types.ModuleType]
    ) -> Any:
        self.is_extended |= not self._snapshot.modules.keys().isdisjoint(modules)
        context = DecodingContext(shared_modules=modules.copy())
        context.shared_functions = {
            index: original
            for index, function in enumerate(functions)
            if (original := self._find_function(function, modules)) is not None
        }
        variables = [(vars(module), vars(module).copy()) for module in modules.values()]
        try:
            value = decode_frames(frames, context)
        finally:
            for scope, earlier_values in variables:
                scope.update(earlier_values)
        self._add_definitions(context)
        return value

    def _add_definitions(self, context: DecodingContext) -> None:
        self._loaded_modules |= context.modules
        self._loaded_functions += context.functions

    def _find_function(self, function: Any, modules: dict[str, types.ModuleType]) -> Any:
        """Return the task's equal function. Two closures or lambdas are distinct even if they are equal."""
        name = _get_name(function)
        if name[0] not in modules or "<" in name[1]:
            return None
        candidates = (*self._snapshot.functions, *self._loaded_functions)
        return next(
            (item for item in candidates if _get_name(item) == name and _are_equal(item, function)), None
        )


def _get_name(function: Any) -> tuple[str, str]:
    return str(function.__module__), getattr(function, "__qualname__", "<unnamed>")


def _has_own_functions(context: DecodingContext) -> bool:
    """Return whether the payload has a function besides the discarded methods of the task's classes."""
    owners = ((module, name.rpartition(".")[0]) for module, name in map(_get_name, context.functions))
    return not context.reused_classes.issuperset(owners)


def _has_equal_globals(modules: dict[str, types.ModuleType], originals: dict[str, types.ModuleType]) -> bool:
    """Return whether `originals` can replace the globals of `modules`, without separating aliases."""
    replaced, retained = list[object](), list[object]()
    for module_name, module in modules.items():
        original = vars(originals[module_name]) if module_name in originals else {}
        for name, value in vars(module).items():
            if name == "__path__" or name == "__builtins__" or isinstance(value, types.ModuleType):
                continue
            if name in original and not _are_equal(value, original[name]):
                return False
            if not isinstance(value, type | types.FunctionType):
                (replaced if name in original else retained).append(value)
    return not (replaced and retained) or _list_object_ids(replaced).isdisjoint(_list_object_ids(retained))


def _list_object_ids(values: list[object]) -> set[int]:
    """Return the ids of the mutable objects in `values`."""
    return {
        key for item in filter(None, map(_encode_without_globals, values)) for key in item.findings.objects
    }


def _are_equal(first: object, second: object) -> bool:
    """Two unserializable values are equal, because both were rebuilt from the source of their module."""
    if first is second:
        return True
    digests = {item and item.compute_digest() for item in map(_encode_without_globals, (first, second))}
    return len(digests) == 1


def _encode_without_globals(value: object) -> Encoder | None:
    try:
        return encode_value(value, EncodingContext(is_digest_only=True, omits_globals=True))
    except SerializationError:
        return None
