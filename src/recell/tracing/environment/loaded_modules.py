"""Gives an import that a task repeats the snapshots of the local modules that its client had loaded."""

import functools
import importlib
import sys
from collections.abc import Mapping, Set
from importlib.abc import Loader
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType

from recell.fingerprint.late_references import find_used_names
from recell.fingerprint.modules import ModuleSnapshot, PackagePath, client_modules
from recell.formats.errors import RecellError, SerializationError


class SnapshotImporter(Loader):
    """Imports each of `client_modules` as its snapshot, because its file lacks the client's changes.

    `fresh_names` are the modules that may execute again.
    """

    def __init__(self, snapshots: Mapping[str, ModuleType], fresh_names: Set[str]) -> None:
        self._snapshots, self._fresh_names = snapshots, fresh_names
        self._initial_digests: dict[ModuleType, bytes | None] = {}
        self._incomplete_names: set[str] = set()
        self._submodules: list[tuple[ModuleType, str, object]] = []

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return ModuleSpec(name, self) if name in client_modules else None

    def exec_module(self, module: ModuleType) -> None:
        name = module.__name__
        snapshot = sys.modules[name] = self._snapshots.get(name) or ModuleSnapshot(name)
        scope = vars(snapshot)
        if client_modules[name]:
            sys.meta_path.remove(self)
            try:
                scope["__path__"] = list(PackagePath(name))
            finally:
                sys.meta_path.insert(0, self)
        for parent_name, _, key in (item.rpartition(".") for item in self._fresh_names):
            if parent_name == name:
                self._submodules.append((snapshot, key, scope.pop(key, None)))
        scope["__recell_importable__"] = True
        scope["__recell_resolver__"] = functools.partial(self._resolve_attribute, name)
        self._initial_digests[snapshot] = _hash_globals(snapshot)

    def find_lost_module(self, modules: Mapping[str, ModuleType | None]) -> str | None:
        """Return one of `modules` whose state the import did not get whole, or has changed again."""
        loaders = [vars(module).get("__loader__") for module in modules.values() if module]
        codes = (loader.get_code(loader.name) for loader in loaders if isinstance(loader, SourceFileLoader))
        shared_names = {module.__name__ for module in self._initial_digests}
        lost_names = (modules.keys() - shared_names - self._fresh_names) | self.list_damaged_modules()
        if shared_names and find_used_names(filter(None, codes), (), shared_names) is None:
            lost_names |= shared_names  # `vars` or `import *` would skip the globals that a snapshot lacks.
        return min(lost_names, default=None)

    def list_damaged_modules(self) -> set[str]:
        """Return the snapshots that lacked a global that the import read, or that it may have changed."""
        return self._incomplete_names | {
            module.__name__
            for module, digest in self._initial_digests.items()
            if digest is None or digest != _hash_globals(module)
        }

    def restore_snapshots(self) -> None:
        for module in self._initial_digests:
            del vars(module)["__recell_resolver__"]
        for module, key, submodule in self._submodules:
            vars(module).pop(key, None)
            vars(module).update({key: submodule} if submodule else {})

    def _resolve_attribute(self, module_name: str, key: str) -> ModuleType:
        if (name := f"{module_name}.{key}") in self._fresh_names or name in client_modules:
            return importlib.import_module(name)
        self._incomplete_names.add(module_name)
        raise RecellError(
            f"The task changed an environment variable and imported a module again, which reads {name}. "
            "The client did not send that global. Set the variable before submitting the task"
        )


def _hash_globals(module: ModuleType) -> bytes | None:
    from recell.fingerprint.values import hash_value

    items = [item for item in vars(module).items() if not item[0].startswith("__")]
    try:
        return hash_value({key: value for key, value in items if not isinstance(value, ModuleType)})
    except SerializationError:
        return None
