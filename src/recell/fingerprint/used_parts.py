"""The parts of its globals that a task can observe, which are all that its identity needs to cover.

A task receives its globals whole. Its identity omits the entries of a dictionary or a record that its source
never selects, and the docstring of a function that is only called. Any other use observes everything.
"""

import argparse
import dataclasses
import functools
import inspect
import types
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from recell.fingerprint.attribute_names import find_attribute_names
from recell.fingerprint.code import encode_bare_code
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.context import Findings
from recell.fingerprint.modules import is_local_module, is_user_module
from recell.fingerprint.name_uses import Access, Step, Use, list_query_words, list_uses
from recell.fingerprint.registry import make_call
from recell.formats.module_names import get_package
from recell.libraries.packages import REFLECTIVE_PACKAGES, is_audited

_RECORD_TYPES = (types.SimpleNamespace, argparse.Namespace)
_CUSTOM_METHODS = ("__getattribute__", "__getstate__", "__setstate__", "__reduce__", "__reduce_ex__")
# With these, code reaches modules that are not among its globals, and so code that was not analyzed.
_LOOKUP_NAMES = frozenset({"import_module", "__import__", "modules", "exec_module", "run_path", "run_module"})
_CALLER_NAMES = frozenset({"f_locals", "currentframe", "_getframe"})
_SCOPE_BUILTINS = frozenset({"eval", "exec", "globals", "locals", "vars"})
_CALL_USE = (Step(Access.CALL),)


@dataclasses.dataclass(eq=False)
class CalledFunction:
    """Encodes as `function` would without its docstring."""

    function: types.FunctionType


class ScopedUse(NamedTuple):
    steps: Use
    function: types.FunctionType  # Its globals name the functions that `steps` pass a value to.


class PartSelector:
    """Selects the used parts for the task that consists of `codes`.

    `containers` are those of which something was omitted, by id. The selection is invalid if the task also
    reaches one of them whole, since it could then change an entry through that alias.
    `rebound_names` are not followed as callees, like the names that `codes` assign.
    """

    def __init__(self, codes: Iterable[types.CodeType], rebound_names: Iterable[str] = ()) -> None:
        codes = list(codes)
        self.containers: dict[int, object] = {}
        self._callees: dict[types.FunctionType, CalledFunction] = {}
        self._rebound_names = set(rebound_names).union(
            *(analyze_code(code).written_globals | find_attribute_names(code).stored for code in codes)
        )
        self._has_computed_stores = any("setattr" in analyze_code(code).global_names for code in codes)
        names = set[str]().union(*(find_attribute_names(code).accessed for code in codes))
        self._reads_docstrings = not names.isdisjoint({"__doc__", "getdoc", "co_consts"})

    def is_valid(self, findings: Findings) -> bool:
        """Return whether the encoding of the selection, which has `findings`, reached no container whole."""
        return self.containers.keys().isdisjoint([*findings.objects, *map(id, findings.classes)])

    @property
    def has_omissions(self) -> bool:
        return bool(self.containers or self._callees)

    def select_global(self, function: types.FunctionType, name: str, value: object) -> object:
        """Return a stand-in for what `function` observes of its global `name`, or `value` if that is all."""
        if not self._has_parts(value):
            return value
        return self._select(value, {ScopedUse(use, function) for use in list_uses(function.__code__, name)})

    def select_callee(self, value: Any) -> object:
        """As `select_global`, for a value that is only called.

        A class that only calls its functions maps this method over them in `__recell_select_callees__`.
        """
        if select_callees := getattr(type(value), "__recell_select_callees__", None):
            return select_callees(value, self.select_callee)
        if type(value) is functools.partial and not vars(value):
            callee = self.select_callee(value.func)
            parts = (callee, value.args, tuple(value.keywords.items()))
            return value if callee is value.func else make_call(functools.partial, *parts)
        if type(value) is not types.FunctionType or self._reads_docstrings or not _is_user_function(value):
            return value
        if value.__doc__ is None or encode_bare_code(value.__code__) is None:
            return value
        return self._callees.setdefault(value, CalledFunction(value))

    def _has_parts(self, value: object) -> bool:
        is_documented = type(value) is types.FunctionType and value.__doc__ is not None
        return is_documented or get_entries(value) is not None

    def _select(self, value: object, uses: set[ScopedUse], is_submodule: bool = False) -> object:
        """A submodule of a stand-in needs one too, since a module object encodes with all its globals."""
        if (entries := get_entries(value)) is None:
            return self.select_callee(value) if all(use.steps == _CALL_USE for use in uses) else value
        access, uses_by_key = Access.ITEM if type(value) is dict else Access.ATTRIBUTE, {}  # type: ignore[var-annotated]
        for steps, function in self.follow_arguments(uses):
            if not steps or steps[0].access is not access:
                return value
            if access is Access.ATTRIBUTE and not is_field(value, str(steps[0].key)):
                return value
            uses_by_key.setdefault(steps[0].key, set()).add(ScopedUse(steps[1:], function))
        keys = sorted(entries.keys() & uses_by_key, key=repr)
        parts = [(key, self._select(entries[key], uses_by_key[key])) for key in keys]
        is_module = isinstance(value, types.ModuleType)  # Its unused attributes never count.
        is_complete = not is_submodule if is_module else len(keys) == len(entries)
        if is_complete and all(part is entries[key] for key, part in parts):
            return value
        for index, (key, part) in enumerate(parts):
            if isinstance(part, types.ModuleType):
                parts[index] = key, self._select(part, uses_by_key[key], is_submodule=True)
        if not is_module:
            self.containers[id(value)] = value
            self.containers[id(entries)] = entries
        return make_call(dict, tuple(parts))

    def follow_arguments(self, uses: set[ScopedUse]) -> set[ScopedUse]:
        """Replace each use that passes the value to a function by the uses in that function."""
        pending, visited, direct_uses = list(uses), set(uses), set()
        while pending:
            steps, function = use = pending.pop()
            if not steps or steps[0].access is not Access.ARGUMENT:
                direct_uses.add(use)
                continue
            inner_uses = self._list_parameter_uses(function, *steps[0].key) - visited  # type: ignore[misc]
            visited |= inner_uses
            pending += inner_uses
        return direct_uses

    def _list_parameter_uses(
        self, caller: types.FunctionType, names: tuple[str, ...], parameter: int | str
    ) -> set[ScopedUse]:
        callee = caller.__globals__.get(names[0])
        for name in names[1:]:
            callee = vars(callee).get(name) if type(callee) is types.ModuleType else None
        is_rebound = self._has_computed_stores or not self._rebound_names.isdisjoint(names)
        if is_rebound or type(callee) is not types.FunctionType or not _is_user_function(callee):
            return {ScopedUse((), caller)}
        code = callee.__code__
        keywords = code.co_varnames[code.co_posonlyargcount : code.co_argcount + code.co_kwonlyargcount]
        parameters: dict[int | str, str] = dict(enumerate(code.co_varnames[: code.co_argcount]))
        if (local_name := (parameters | {item: item for item in keywords}).get(parameter)) is None:
            return {ScopedUse((), caller)}
        return {ScopedUse(use, callee) for use in list_uses(code, local_name)}


def create_selector(function: object, findings: Findings) -> PartSelector | None:
    """Return a selector if it omits anything from the task `function`, whose payload has `findings`."""
    if findings.complete_scope_ids or can_read_frames(findings):
        return None
    selector = PartSelector(findings.code_objects)
    selector.select_callee(function)
    for member in findings.functions:
        for name in analyze_code(member.__code__).global_names:
            selector.select_global(member, name, dict.get(member.__globals__, name))
    return selector if selector.has_omissions else None


def can_read_frames(findings: Findings) -> bool:
    """Return whether the code or the libraries in `findings` may read variables that they do not name."""
    return (
        findings.has_globals_reader
        or any(map(has_computed_lookups, findings.code_objects))
        or can_use_reflection(findings.modules)
    )


def has_computed_lookups(code: types.CodeType) -> bool:
    """Return whether `code` can evaluate a computed string, or reach a module or a caller's variable."""
    references = analyze_code(code)
    names = references.global_names | references.attribute_names
    return list_query_words(code) is None or not names.isdisjoint(_LOOKUP_NAMES | _CALLER_NAMES)


def is_lookup_function(module_name: str, name: str) -> bool:
    """Return whether the library function `name` gives access to a module or to its caller's variables."""
    return name in _LOOKUP_NAMES | _CALLER_NAMES or (module_name == "builtins" and name in _SCOPE_BUILTINS)


def can_use_reflection(module_names: Iterable[str]) -> bool:
    """Return whether a library among `module_names` may read a caller's frame. Its code is not analyzed."""
    packages = {get_package(name) for name in module_names if not is_user_module(name)}
    return not (packages.isdisjoint(REFLECTIVE_PACKAGES) and all(map(is_audited, packages)))


def _is_user_function(function: types.FunctionType) -> bool:
    return is_user_module(function.__globals__.get("__name__"))


def get_entries(value: object) -> Mapping[Any, Any] | None:
    """Return the mapping that holds the entries of `value`, if reading one runs no code."""
    cls = type(value)
    if type(value) is dict:
        return value
    if isinstance(value, types.ModuleType):
        return vars(value) if is_local_module(value.__name__) and hasattr(value, "__file__") else None
    if type(value) is type:
        return vars(value) if is_user_module(value.__module__) else None
    is_user_record = all(is_user_module(base.__module__) for base in cls.__mro__[:-1]) and cls is not object
    is_plain_record = (is_user_record or dataclasses.is_dataclass(cls)) and all(
        getattr(cls, name, None) is getattr(object, name, None) for name in _CUSTOM_METHODS
    )
    return getattr(value, "__dict__", None) if cls in _RECORD_TYPES or is_plain_record else None


def is_field(record: object, name: str) -> bool:
    if type(record) is type:
        return name in vars(record) and not hasattr(type(vars(record)[name]), "__get__")
    return name in vars(record) and not inspect.isdatadescriptor(getattr(type(record), name, None))
