"""The pandas and xarray accessors, such as `rio`, that importing another package registers."""

import functools
import importlib
import sys
from types import ModuleType
from typing import Any

from recell.fingerprint.accessors import ACCESSOR_OWNERS, find_accessors
from recell.formats.module_names import get_package
from recell.libraries.import_hooks import call_after_import
from recell.tracing.library_state.nodes import Placeholder
from recell.tracing.library_state.sections import Change

# The name of each accessor of a restored cell, and the module that registers it.
_pending_accessors: set[tuple[str, str]] = set()


def find_accessor_modules(attributes: set[str]) -> set[str]:
    """Return the modules that define the accessors in `attributes`."""
    return {accessor.defining_module for accessor in find_accessors(attributes)} - {"__main__"}


def find_pending_accessor_modules(attributes: set[str]) -> set[str]:
    """Return the modules that using the accessors in `attributes` would import."""
    return {module_name for name, module_name in _pending_accessors if name in attributes}


def list_registered_accessors(change: Change) -> list[str]:
    """Return `package.Class.name` for each accessor that `change` adds, or [] if it does anything else."""
    node, old_items, _, (removed_keys, items) = change
    class_name = getattr(node.value, "__name__", "") if node.package in ACCESSOR_OWNERS else ""
    is_registration = (
        class_name in ACCESSOR_OWNERS.get(node.package, ())
        and removed_keys == []
        and all(
            hasattr(value, "_accessor")
            and (name not in old_items or type(old_items[name]) is _PendingAccessor)
            for name, value in items.items()
        )
    )
    return [f"{node.package}.{class_name}.{name}" for name in items] if is_registration else []


def import_on_access(module_name: str, accessors: tuple[str, ...]) -> None:
    """Import `module_name` when code first uses one of the `accessors` that it registers."""

    def add_placeholder(class_name: str, name: str, package: ModuleType) -> None:
        if name not in vars(owner := getattr(package, class_name)):
            setattr(owner, name, _PendingAccessor(module_name, name))

    for package_name, class_name, name in (accessor.split(".") for accessor in accessors):
        _pending_accessors.add((name, module_name))
        call_after_import(package_name, functools.partial(add_placeholder, class_name, name))


class _PendingAccessor(Placeholder):
    def __init__(self, module_name: str, name: str) -> None:
        self._module_name, self._name = module_name, name

    def __get__(self, instance: object, owner: type) -> Any:
        # The registration itself tests for the attribute.
        if self._module_name in sys.modules or (
            instance is None and get_package(self._module_name) in sys.modules
        ):
            raise AttributeError(self._name)
        importlib.import_module(self._module_name)
        return getattr(owner if instance is None else instance, self._name)
