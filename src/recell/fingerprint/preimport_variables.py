"""Records the environment variables that local modules read while the client imports them for a task."""

import contextlib
import os
import sys
import traceback
from collections.abc import Iterator
from typing import Any

from recell.fingerprint.code_analysis import Import
from recell.fingerprint.late_modules import list_imported_modules
from recell.fingerprint.modules import is_local_module
from recell.formats.digest import hash_parts

_ALL_VARIABLES = b"*"

# By module and then by variable, the digest of the value if the import assigned it, or else b"".
preimport_variables: dict[str, dict[bytes, bytes]] = {}


@contextlib.contextmanager
def record_variables(statement: Import) -> Iterator[None]:
    """Add the local modules that `statement` loads meanwhile to `preimport_variables`.

    A script has no tracer, so this replaces the functions with which `os.environ` converts its keys.
    """
    names, earlier_modules = set[bytes](), set(sys.modules)
    environments: list[dict[str, Any]] = [vars(os.environ), vars(os.environb)]
    earlier_fields, earlier_values = list(map(dict, environments)), _get_values().copy()

    def wrap_converter(convert: Any, is_iteration: bool) -> Any:
        def convert_key(key: Any) -> Any:
            result = convert(key)
            if _is_local_import():
                names.add(_ALL_VARIABLES if is_iteration else result)
            return result

        return convert_key

    for fields in environments:
        fields["encodekey"] = wrap_converter(fields["encodekey"], is_iteration=False)
        fields["decodekey"] = wrap_converter(fields["decodekey"], is_iteration=True)
    try:
        yield
    finally:
        for fields, earlier in zip(environments, earlier_fields, strict=True):
            fields.update(earlier)
    if not (new_modules := list(filter(is_local_module, set(sys.modules) - earlier_modules))):
        return
    variables = {
        name: b"" if _get_values().get(name) == earlier_values.get(name) else _hash_variable(name)
        for name in sorted(names)
    }
    for module_name in list_imported_modules(statement) if any(preimport_variables.values()) else ():
        variables |= preimport_variables.get(module_name, {}) if module_name in earlier_modules else {}
    preimport_variables.update(dict.fromkeys(new_modules, variables))


def has_outdated_variable(module_name: str, variable_name: str) -> bool:
    """Return whether the client's import of `module_name` read a variable that the task has changed."""
    variables, name = preimport_variables.get(module_name, {}), os.fsencode(variable_name)
    return variables.get(name, variables.get(_ALL_VARIABLES)) not in (None, _hash_variable(name))


def has_named_variable(module_name: str, variable_name: str) -> bool:
    """Return whether that import assigned `variable_name`, or read it other than in a copy of all."""
    variables, name = preimport_variables.get(module_name, {}), os.fsencode(variable_name)
    return name in variables and (bool(variables[name]) or _ALL_VARIABLES not in variables)


def _get_values() -> Any:
    """Reading this dictionary is no input of the running work."""
    return vars(os.environ)["_data"]


def _hash_variable(name: bytes) -> bytes:
    return hash_parts(name, repr(_get_values().get(name)).encode())


def _is_local_import() -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    scopes = (frame.f_globals for frame in frames if frame.f_code.co_name == "<module>")
    return is_local_module(str(dict.get(next(scopes, {}), "__name__", "__main__")))
