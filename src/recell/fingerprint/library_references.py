"""Making a payload import the submodules and accessors of libraries that a function names."""

import contextlib
import importlib
import importlib.machinery
import importlib.util
import sys
import types
import warnings

from recell.fingerprint.accessors import ACCESSOR_OWNERS
from recell.fingerprint.code_analysis import AttributePath, CodeReferences
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.modules import (
    find_attribute,
    is_user_module,
)
from recell.fingerprint.registry import Reference, make_call
from recell.fingerprint.task_patches import patch_class
from recell.formats.module_names import get_package

_ACCESSOR_OWNERS = [Reference(package, name) for package, names in ACCESSOR_OWNERS.items() for name in names]


def find_submodules(module: types.ModuleType, path: AttributePath) -> list[str]:
    """Return the submodules on `path`. Lazy ones are loaded, so that earlier use makes no difference."""
    names = []
    for attribute in path:
        child = vars(module).get(attribute)
        if child is None:
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                child = getattr(module, attribute)
        if not isinstance(child, types.ModuleType) or child.__name__ not in sys.modules:
            break
        names.append(child.__name__)
        module = child
    return names


def require_libraries(names: list[str], encoder: Encoder) -> None:
    if names:
        encoder.findings.modules.update(names)
        encoder.defer_statement(tuple(names), make_call(import_modules, *names))


def import_modules(*names: str) -> None:
    for name in names:
        importlib.import_module(name)


def capture_accessors(references: CodeReferences, encoder: Encoder) -> None:
    """Cover accessors such as `dataset.rio` and patched methods, which no global leads to."""
    for owner in _ACCESSOR_OWNERS:
        attributes = getattr(find_attribute(*owner), "__dict__", {})
        for name in sorted(attributes.keys() & references.attribute_names):
            value = attributes[name]
            accessor = getattr(value, "_accessor", None) or getattr(value, "fget", value)
            if isinstance(accessor, type | types.FunctionType) and is_user_module(accessor.__module__):
                encoder.defer_statement((owner, name), make_call(patch_class, owner, name, value))
            elif (
                isinstance(accessor, type)
                and accessor is not value
                and get_package(accessor.__module__) != owner.module_name
            ):
                require_libraries([accessor.__module__], encoder)
