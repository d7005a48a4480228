"""Classification of modules. A library is identified by its version, a local module by its code."""

import contextlib
import importlib.util
import os
import sys
import types
from collections.abc import Iterator, Mapping
from typing import Any

from recell.fingerprint.environment import is_library_path
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_directly, stat_untraced

MAIN_MODULE = "__main__"

_is_local_by_path: dict[str, bool] = {}
# By name, the files of the local modules that the client imported in place of a task's import statement.
preimported_paths: dict[str, str] = {}
# By path, the digest of the content that the client last executed as a local module.
source_digests: dict[str, bytes] = {}
# The signatures that `preimported_paths` had when the running task began.
initial_signatures: dict[str, tuple[int, ...]] = {}
# The preimported modules that the running task has imported.
checked_module_names: set[str] = set()
# For each of them, the local modules that the same statement loaded. A task has only the unchanged ones.
preimported_names: dict[str, list[str]] = {}
# The ids of the globals that those modules had after their import.
_initial_global_ids: dict[str, dict[str, int]] = {}


def record_preimport(name: str, path: str, loaded_names: list[str]) -> None:
    preimported_paths[name], preimported_names[name] = path, loaded_names
    _initial_global_ids.update({item: _list_global_ids(item) for item in loaded_names})
    with contextlib.suppress(OSError):  # A module in an archive has no file that a task could replace.
        source_digests[path] = hash_source_file(path)


def hash_source_file(path: str) -> bytes:
    """Return the value for `source_digests` of the real file at `path`, without recording a read."""
    return hash_parts(read_directly(os.path.abspath(path)))


def read_signature(path: str) -> tuple[int, ...]:
    """Return the stat fields of the real file at `path` that a write changes, or () if it is inaccessible."""
    try:
        status = stat_untraced(path)
    except OSError:
        return ()
    return status.st_ino, status.st_ctime_ns, status.st_size


def list_unchanged_modules(name: str) -> list[str]:
    """Return the modules preimported with `name`, unless one of their globals was assigned since."""
    names = preimported_names.get(name, ())
    return [
        item for item in names if _initial_global_ids.get(item, {}).items() <= _list_global_ids(item).items()
    ]


def _list_global_ids(name: str) -> dict[str, int]:
    return {key: id(value) for key, value in getattr(sys.modules.get(name), "__dict__", {}).copy().items()}


def is_local_module(name: str) -> bool:
    """Return whether module `name` is outside the installed libraries, as editable installs are.

    Never imports it. The notebook's own module and recell are not local.
    """
    package = get_package(name)
    if package in ("recell", MAIN_MODULE, "__mp_main__"):
        return False
    path = _find_module_path(name if name in sys.modules else package)
    if path is None:
        return False
    if path not in _is_local_by_path:
        _is_local_by_path[path] = not is_library_path(path)
    return _is_local_by_path[path]


def is_user_module(name: object) -> bool:
    return isinstance(name, str) and (name == MAIN_MODULE or is_local_module(name))


def find_attribute(module_name: object, qualified_name: str) -> Any:
    """Return the object at `qualified_name` in an imported module, or None."""
    value: Any = sys.modules.get(module_name) if isinstance(module_name, str) else None
    for name in qualified_name.split("."):
        if value is None or name.startswith("<"):
            return None
        # A missing attribute of a snapshot would execute the module's file.
        value = vars(value).get(name) if type(value) is ModuleSnapshot else getattr(value, name, None)
    return value


class ModuleSnapshot(types.ModuleType):
    """A user module rebuilt from the globals that a payload's code refers to.

    Any other attribute is reached dynamically. It comes from the module's file, whose read is observed.
    """

    def __getattr__(self, name: str) -> Any:
        if self.__name__ == MAIN_MODULE or name.startswith("__"):
            raise AttributeError(f"module {self.__name__!r} has no attribute {name!r}")
        if "__recell_source_module__" not in vars(self):
            installed = sys.modules.pop(self.__name__, None)
            try:
                self.__recell_source_module__ = importlib.import_module(self.__name__)
            except ModuleNotFoundError as error:
                raise AttributeError(f"module {self.__name__!r} has no attribute {name!r}") from error
            finally:
                if installed is not None:
                    sys.modules[self.__name__] = installed
        return getattr(self.__recell_source_module__, name)


class PackagePath:
    """The `__path__` of a package's snapshot. It is searched only to import a module that was not shipped."""

    def __init__(self, package_name: str) -> None:
        self._package_name = package_name

    def __iter__(self) -> Iterator[str]:
        parent_path = getattr(sys.modules.get(self._package_name.rpartition(".")[0]), "__path__", None)
        for finder in sys.meta_path:
            if spec := finder.find_spec(self._package_name, parent_path):
                return iter(spec.submodule_search_locations or ())
        return iter(())


def replace_modules(modules: Mapping[str, types.ModuleType | None]) -> dict[str, types.ModuleType | None]:
    """Put `modules` in `sys.modules`, where None removes one. Return the mapping that undoes this."""
    displaced = {name: sys.modules.pop(name, None) for name in modules}
    sys.modules.update({name: module for name, module in modules.items() if module is not None})
    return displaced


def _find_module_path(name: str) -> str | None:
    if name in sys.modules:
        module = sys.modules[name]
        if type(module) is ModuleSnapshot:
            return "<snapshot>"
        # object.__getattribute__ does not trigger lazily loaded modules.
        is_module = issubclass(type(module), types.ModuleType)
        attributes = object.__getattribute__(module, "__dict__") if is_module else {}
        path, directories = attributes.get("__file__"), attributes.get("__path__")
    else:
        try:
            spec = importlib.util.find_spec(name)
        except (ImportError, ValueError):
            return None
        if spec is None:
            return None
        path, directories = spec.origin if spec.has_location else None, spec.submodule_search_locations
    return path or next(iter(directories or ()), None)
