"""Records the environment variables that local modules read while the client imports them for a task."""

import contextlib
import os
import resource
import sys
import traceback
from collections.abc import Iterator
from typing import Any

from recell.fingerprint.code_analysis import Import, iterate_code
from recell.fingerprint.late_modules import compile_module, list_imported_modules
from recell.fingerprint.modules import is_local_module
from recell.formats.digest import hash_parts

# Stands for a copy of the environment, which a subprocess also gets.
ALL_VARIABLES = "*"

_SUBPROCESS_NAMES = frozenset({"popen", "subprocess", "system"})

_variables_by_module: dict[str, set[str]] = {}
# The entries of `View.environ` that tell tasks of those reads and assignments.
read_entries: dict[str, str] = {}


def make_read_entry(module_name: str, variable_name: str) -> str:
    """Return a name for `read_entries`. As a host variable, it is never put into `os.environ`."""
    return f"RECELL_IMPORT_READ_{hash_parts(module_name.encode(), os.fsencode(variable_name)).hex()[:16]}"


@contextlib.contextmanager
def record_variables(statement: Import) -> Iterator[None]:
    """Add the variables of the local modules that `statement` loads meanwhile to `read_entries`.

    A script has no tracer, so this replaces the functions with which `os.environ` converts its keys.
    """
    names, earlier_modules, earlier_usage = set[str](), set(sys.modules), _get_child_usage()
    environments: list[dict[str, Any]] = [vars(os.environ), vars(os.environb)]
    earlier_fields = list(map(dict, environments))

    def wrap_converter(convert: Any, is_iteration: bool) -> Any:
        def convert_key(key: Any) -> Any:
            result = convert(key)
            if _is_local_import():
                names.add(ALL_VARIABLES if is_iteration else os.fsdecode(result))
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
    if _get_child_usage() != earlier_usage and any(map(_may_start_programs, new_modules)):
        names.add(ALL_VARIABLES)
    for module_name in list_imported_modules(statement) if read_entries else ():
        names |= _variables_by_module.get(module_name, set()) if module_name in earlier_modules else set()
    for module_name in new_modules:
        for name in _variables_by_module.get(module_name, ()):
            del read_entries[make_read_entry(module_name, name)]
        _variables_by_module[module_name] = names
        read_entries.update({make_read_entry(module_name, name): "1" for name in names})


def _get_child_usage() -> object:
    return resource.getrusage(resource.RUSAGE_CHILDREN)


def _may_start_programs(module_name: str) -> bool:
    """Tell the programs of a local module from those that a library starts at its own import."""
    if not (module := compile_module(module_name)):
        return False
    return any(not _SUBPROCESS_NAMES.isdisjoint(code.co_names) for code in iterate_code(module[2]))


def _is_local_import() -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    scopes = (frame.f_globals for frame in frames if frame.f_code.co_name == "<module>")
    return is_local_module(str(dict.get(next(scopes, {}), "__name__", "__main__")))
