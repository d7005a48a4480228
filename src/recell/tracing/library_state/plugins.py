"""The unaudited packages whose code an audited one holds, and may call for a cell that never names them.

A package becomes such a plugin when its host loads one of its entry points, when the watch finds one of its
definitions or instances in the host's data, or when one is passed to a setter such as `codecs.register`.

Some packages only assign functions to a host's modules and classes, as fastcore replaces `Path.__repr__`.
Nearly every cell can reach those, so their calls are counted. A cell that called none did not use the plugin.
"""

import functools
import gc
import itertools
import os
import sys
from collections.abc import Iterable
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from recell.fingerprint.code_analysis import analyze_code, iterate_code
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.library_state.call_counter import INITIAL_COUNT, get_call_count
from recell.tracing.library_state.nodes import ATOM_TYPES
from recell.tracing.library_state.owners import find_defining_package, get_class_bases, is_unaudited_code

# The host of the plugins that code can reach without a module, as `text.encode(name)` reaches a codec.
ANY_HOST = "builtins"
_MAX_CONTAINER_DEPTH = 3
_HOLDER_TYPES = (CellType, MethodType, dict, frozenset, functools.partial, list, set, tuple)

# A package, or a host with the package whose import patched it.
Plugin = str | tuple[str, str]

plugins_by_host: dict[str, set[str]] = {}
# By plugin and id, the code of the functions that it assigned to a host.
_patch_code: dict[Plugin, dict[int, CodeType]] = {}
# The plugins whose code a host can run without calling one of those.
_uncounted_plugins: set[Plugin] = set()
_fork_count = 0


def record_plugins(host: str, values: Iterable[object], are_attributes: bool = False) -> None:
    """Record that the package `host` now holds `values`, or the items of those that are lists or tuples.

    `are_attributes` says that they were assigned to a module or a class.
    """
    if not is_audited(host):
        return
    value: Any
    for value in values:
        packages = map(find_defining_package, value if type(value) in (list, tuple) else [value])
        for package in filter(_can_be_plugin, set(packages)):
            plugins_by_host.setdefault(ANY_HOST if host == "encodings" else host, set()).add(package)
            if not (are_attributes and type(value) is FunctionType):
                _uncounted_plugins.add(package)
        for function in _unwrap_descriptor(value) if are_attributes else ():
            if type(function) is not FunctionType:
                continue
            # These differ if a decorator has wrapped the function.
            owners = {
                find_defining_package(function),
                get_package(dict.get(function.__globals__, "__name__")),
            }
            for package in filter(_can_be_plugin, owners):
                _count_calls(package, function)


def record_import_patch(host: str, package: str, values: Iterable[Any], depth: int = 0) -> None:
    """Record that importing `package` stored `values` in `host`, below `depth` new containers."""
    plugin = host, package
    _patch_code.setdefault(plugin, {})
    if not is_audited(host) or depth > _MAX_CONTAINER_DEPTH:
        _uncounted_plugins.add(plugin)
        return
    for value in itertools.chain.from_iterable(map(_unwrap_descriptor, values)):
        cls = type(value)
        if cls in (dict, frozenset, list, set, tuple):
            record_import_patch(host, package, [*value, *(value.values() if cls is dict else ())], depth + 1)
        elif cls is FunctionType:
            if value.__closure__ or is_unaudited_code(value):
                _count_calls(plugin, value)
        elif cls not in ATOM_TYPES and (not issubclass(cls, type) or is_unaudited_code(value)):
            _uncounted_plugins.add(plugin)


class PluginCalls:
    """Observes the calls of the plugins' patches, in any thread, from its creation on."""

    def __init__(self) -> None:
        self._fork_count = _fork_count
        self._initial_counts = {
            key: get_call_count(code)
            for codes in list(_patch_code.values())
            for key, code in codes.copy().items()
        }

    def find_uncalled_plugins(self) -> set[Plugin]:
        """Return the plugins that no host has called. After a fork, the child process may have called any."""
        if self._fork_count != _fork_count:
            return set()
        return {
            plugin
            for plugin, codes in _patch_code.copy().items()
            if not any(map(self._may_have_run, list(codes.values())))
        } - _uncounted_plugins

    def _may_have_run(self, code: CodeType) -> bool:
        count = get_call_count(code)
        return count == 0 or count != self._initial_counts.get(id(code), INITIAL_COUNT)


def _can_be_plugin(package: str) -> bool:
    return package in sys.modules and not (is_audited(package) or is_user_module(package))


def _count_calls(plugin: Plugin, function: FunctionType) -> None:
    """Also count the calls of the code that `function` can return, which its caller may keep."""
    get_call_count(function.__code__)
    codes = _patch_code.setdefault(plugin, {})
    codes[id(function.__code__)] = function.__code__
    codes.update((id(code), code) for code in _list_reachable_code(function) if get_call_count(code))


def _list_reachable_code(function: FunctionType) -> list[CodeType]:
    """Return the code of `function` and, transitively, of the unaudited objects that it names or holds."""
    codes, pending, visited_ids = list[CodeType](), list[Any]([function]), set[int]()
    while pending:
        if id(value := pending.pop()) in visited_ids:
            continue
        visited_ids.add(id(value))
        if type(value) is FunctionType and is_unaudited_code(value):
            codes += iterate_code(value.__code__)
            pending += (
                dict.get(value.__globals__, name) for name in analyze_code(value.__code__).global_names
            )
            pending += (value.__closure__, value.__defaults__, value.__kwdefaults__)
        elif issubclass(type(value), type) and is_unaudited_code(value):
            pending += itertools.chain.from_iterable(map(_unwrap_descriptor, vars(value).values()))
            pending += get_class_bases(value)
        elif issubclass(type(value), _HOLDER_TYPES) or (
            not issubclass(type(value), ModuleType) and is_unaudited_code(value)
        ):
            pending += (item for item in gc.get_referents(value) if type(item) not in ATOM_TYPES)
    return codes


def _unwrap_descriptor(value: Any) -> list[Any]:
    if type(value) is property:
        return [value.fget, value.fset, value.fdel]
    return [value.__func__ if type(value) in (classmethod, staticmethod) else value]


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


os.register_at_fork(before=_count_fork)
