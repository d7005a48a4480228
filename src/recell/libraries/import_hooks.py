"""Callbacks that run when a module has been imported, so that adapting a library never imports it."""

from __future__ import annotations

import sys

# `import recell` imports this module, so it avoids even the import of `typing`.
TYPE_CHECKING = False

if TYPE_CHECKING:
    from collections.abc import Callable, Sequence
    from importlib.machinery import ModuleSpec
    from types import ModuleType
    from typing import Any

_callbacks: dict[str, list[Callable[[ModuleType], object]]] = {}
# By module, a function that is called with the loader's `exec_module` and the module, in its place.
# It applies to the next import, if that has a callback.
execution_wrappers: dict[str, Callable[[Callable[[ModuleType], None], ModuleType], None]] = {}


def call_after_import(module_name: str, callback: Callable[[ModuleType], object]) -> None:
    """Call `callback(module)` once: now if `module_name` is imported, otherwise right after its import."""
    if module := sys.modules.get(module_name):
        callback(module)
        return
    _callbacks.setdefault(module_name, []).append(callback)
    if _FINDER not in sys.meta_path:
        sys.meta_path.insert(0, _FINDER)


class _NotifyingFinder:
    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in _callbacks:
            return None
        for finder in sys.meta_path:
            if finder is not self and (spec := finder.find_spec(name, path, target)):
                if spec.loader is not None:
                    spec.loader = _NotifyingLoader(spec)  # type: ignore[assignment]
                return spec
        return None


class _NotifyingLoader:
    """Delegates to the loader of `spec`, which it puts back before the module executes."""

    def __init__(self, spec: ModuleSpec) -> None:
        self._spec = spec
        self._loader: Any = spec.loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        module.__loader__ = self._spec.loader = self._loader
        if execute_module := execution_wrappers.pop(self._spec.name, None):
            execute_module(self._loader.exec_module, module)
        else:
            self._loader.exec_module(module)
        for callback in _callbacks.pop(self._spec.name, ()):
            callback(module)


_FINDER = _NotifyingFinder()
