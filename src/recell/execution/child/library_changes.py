"""Detects the state that a task leaves in installed libraries.

Unaudited packages are compared whole. That takes milliseconds for the audited ones, such as xarray, so only
those parts are compared that the task's code can name (journal/task-processes.md).
"""

import re
import sys
import types
from collections.abc import Iterable, Set
from typing import Any

from recell.execution.child.dict_snapshot import DictSnapshot
from recell.fingerprint.code import decoded_code
from recell.fingerprint.code_analysis import analyze_code, iterate_code
from recell.fingerprint.modules import ModuleSnapshot, is_user_module
from recell.formats.module_names import get_package
from recell.tracing.library_graph import find_usage
from recell.tracing.library_state.containers import get_attribute_dict
from recell.tracing.library_state.packages import IGNORED_DATA, is_audited
from recell.tracing.library_state.watch import LibraryWatch

# The functions with which audited packages are configured.
_SETTER_NAME = re.compile(
    r"(re|un)?set(?!diff|xor|attr$|item$|$)|(de|un)?register|add_?[A-Za-z]|(un)?install|enable|disable|use$"
    r"|use_|init$|\w+Config$|\w+_limit$|\w*textdomain$|putenv|tzset"
)
_REFLECTION_NAMES = frozenset(
    {"eval", "exec", "vars", "modules", "__dict__", "__globals__", "__subclasses__"}
    | {"__import__", "import_module", "resolve_name", "getmodule", "attrgetter", "methodcaller", "patch"}
)
# The methods that change an object of an audited package, which one of its functions may have returned.
_MUTATING_METHODS = {
    "h5py": {"get_config"},
    "logging": {"setLevel", "addHandler", "removeHandler", "addFilter"},
    "matplotlib": {"set_bad", "set_over", "set_under", "set_extremes", "addfont", "get_named_colors_mapping"},
    "pint": {"define", "load_definitions", "add_context", "enable_contexts", "setup_matplotlib", "formatter"},
}
# With these, an attribute assignment can reach a class that the code does not name.
_LOOKUP_NAMES = frozenset({"type", "getattr", "__class__", "__bases__", "__mro__", "__func__"})
_IMMUTABLE_TYPE_FLAG = 1 << 8

library_watch = LibraryWatch()


def watch_loaded_libraries() -> None:
    """Record the state of the unaudited libraries. Processes forked from this one inherit the record."""
    packages = {name for name in list(sys.modules) if "." not in name and not is_audited(name)}
    library_watch.add_packages(name for name in packages if not is_user_module(name))


class LibraryChanges:
    """The present state of what the loaded user code can reach from `module_names`."""

    def __init__(self, module_names: Set[str]) -> None:
        watch_loaded_libraries()
        self._names: set[str] = set()
        self._namespaces: dict[int, Any] = {}
        self._whole_packages: set[str] = set()
        self._containers: list[Any] = []
        self._calls_setter = assigns_attributes = False
        for code in decoded_code.values():
            assigns_attributes |= analyze_code(code).writes_outer_state
            for nested in iterate_code(code):
                self._names.update(nested.co_names)
                if "getattr" in nested.co_names or _REFLECTION_NAMES.intersection(nested.co_names):
                    texts = [item for item in nested.co_consts if type(item) is str]
                    self._names.update(*(text.split(".") for text in texts))
                    module_names = {*module_names, *(sys.modules.keys() & map(get_package, texts))}
        # A global may hold a library's class or function under another name.
        scopes = (vars(module) for module in list(sys.modules.values()) if type(module) is ModuleSnapshot)
        for value in (value for scope in scopes for value in scope.values() if _is_definition(value)):
            self._names.update(getattr(value, "__qualname__", "").split("."))
        for name in {*module_names, *map(get_package, module_names)}.intersection(sys.modules):
            self._add_namespace(sys.modules[name], name)
            for value in list(get_attribute_dict(sys.modules[name]).values()) if assigns_attributes else ():
                if issubclass(type(value), type) and value.__module__ == name:  # It may be an argument.
                    self._namespaces[id(value)] = get_attribute_dict(value)
        # A function of an unaudited library may configure any library that it uses.
        self._whole_packages |= find_usage(
            frozenset(name for name in module_names if not is_audited(get_package(name)))
        ).packages
        if self._names & _REFLECTION_NAMES or (assigns_attributes and self._names & _LOOKUP_NAMES):
            self._whole_packages.update(find_usage(frozenset(module_names)).packages)
            self._whole_packages.update(map(get_package, module_names))
        library_watch.add_packages(self._whole_packages)
        self._calls_setter |= any(
            self._names & names for package, names in _MUTATING_METHODS.items() if package in sys.modules
        )
        self._container_copies = [container.copy() for container in self._containers]
        self._snapshot = DictSnapshot(self._namespaces.values())
        self._module_names = set(sys.modules)
        self._module_count = len(sys.modules)

    def has_changed(self, packages: Iterable[str]) -> bool:
        """Return whether a task that used `packages`, also indirectly, may have left state in them."""
        compared = self._whole_packages.union(name for name in packages if not is_audited(name))
        if compared and len(sys.modules) != self._module_count:
            self._module_count = len(sys.modules)
            # The initial state of a module that the task imported is unknown.
            if not compared.isdisjoint(map(get_package, sys.modules.keys() - self._module_names)):
                return True
        if self._calls_setter or self._containers != self._container_copies or self._snapshot.has_changed():
            return True
        return bool(
            compared and (any(map(library_watch.is_opaque, compared)) or library_watch.find_changes(compared))
        )

    def _add_namespace(self, owner: object, module_name: str) -> None:
        attributes = get_attribute_dict(owner)
        if id(attributes) in self._namespaces or get_package(module_name) == "recell":
            return
        self._namespaces[id(attributes)] = attributes
        for name in self._names.intersection(attributes):
            value, cls = attributes[name], type(attributes[name])
            if f"{module_name}:{name}" in IGNORED_DATA or name == "environ":
                continue
            if issubclass(cls, types.ModuleType):
                self._add_namespace(value, value.__name__)
            elif type(owner) is types.ModuleType and _SETTER_NAME.match(name):
                # The setting may be in native code. ProcessState compares xarray's options.
                self._calls_setter |= name != "set_options"
            elif name.endswith("register") if _is_definition(value) else _is_mutable(cls):
                self._whole_packages.add(get_package(module_name))
                if cls in (dict, list, set):  # LibraryWatch takes private and inner containers for caches.
                    self._containers.append(value)
            elif cls is types.FunctionType:
                self._add_namespace(value, module_name)
            elif issubclass(cls, type):
                for base in value.__mro__:
                    if not base.__flags__ & _IMMUTABLE_TYPE_FLAG:
                        self._add_namespace(base, module_name)


def _is_mutable(cls: type) -> bool:
    return cls.__hash__ is None or not cls.__flags__ & _IMMUTABLE_TYPE_FLAG


def _is_definition(value: object) -> bool:
    return issubclass(type(value), type | types.BuiltinFunctionType) or hasattr(type(value), "__get__")
