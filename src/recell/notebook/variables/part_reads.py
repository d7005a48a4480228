"""Depending on some parts of a variable (see parts.py) instead of on all of it.

This needs a proof that the cell saw nothing else. All code that can load the variable must select a literal
key or an attribute, or pass the value to a user's function that does. That code is the cell's own, the
functions in the variables that it read, and whatever was seen to load it. Any other lookup makes the cell
depend on the whole: one by `globals()`, by a library, or for a task whose identity covers all of it. So does
a change to the variable.
"""

import ast
import collections
import dis
import functools
import os
import sys
import traceback
import warnings
from collections.abc import Container, Iterable
from types import CodeType, FrameType, FunctionType

from recell.fingerprint.code_analysis import analyze_code, iterate_code
from recell.fingerprint.context import EncodingContext, Findings
from recell.fingerprint.deferred_reads import get_deferred_reads
from recell.fingerprint.name_uses import Access, list_uses
from recell.fingerprint.objects import encode_value
from recell.fingerprint.source_code import find_cell_statement
from recell.fingerprint.used_parts import PartSelector, ScopedUse, can_use_reflection, has_computed_lookups
from recell.formats.errors import SerializationError
from recell.formats.untraced_files import read_directly
from recell.libraries.formulas import FORMULA_FUNCTIONS
from recell.notebook.state import State
from recell.notebook.variables.bytecode import GLOBAL_LOADS, find_code_names
from recell.notebook.variables.namespace import Namespace

# A variable is encoded again to find its functions. Those of a larger one read their globals whole.
MAX_SEARCHED_SIZE = 2**20

_EMPTY_CODE = compile("", "", "exec")


class PartReads:
    """The reads of a cell that started from `state`. `candidates` have so far been read only in parts.

    `rebound_names` are those that the cell was seen to assign more than once. If it `has_forked`, the
    child's lookups were not observed.
    """

    def __init__(self, state: State, namespace: Namespace) -> None:
        self.candidates: set[str] = set()
        self.rebound_names: set[str] = set()
        self.unpickled_modules: set[str] = set()
        self.has_forked = False
        self._is_sent_to_task = False
        self._state, self._namespace = state, namespace
        self._whole_names = set(state.callback_names)
        self._statements: list[CodeType] = []
        self._loading_codes: dict[int, CodeType] = {}
        self._statement_code_ids: set[int] = set()

    def add_code(self, code: CodeType) -> None:
        if id(code) not in self._statement_code_ids:
            self._statements.append(code)
            self._statement_code_ids.update(map(id, iterate_code(code)))

    def add_variables(self, names: Iterable[str]) -> None:
        """Account for the first reads of `names`."""
        for name in names:
            if (variable := self._state.get_variable(name)) and variable.parts:
                self.candidates.update({name} - self._whole_names)

    def add_load(self, name: str, frame: FrameType | None) -> None:
        """Account for a lookup of `name` in the namespace, which `frame` made."""
        if not ((variable := self._state.get_variable(name)) and variable.parts):
            return
        if frame and dis.opname[frame.f_code.co_code[frame.f_lasti]] in GLOBAL_LOADS:
            if id(frame.f_code) not in self._statement_code_ids:
                self._loading_codes[id(frame.f_code)] = frame.f_code
        elif (callbacks := get_deferred_reads()) is not None:
            self._is_sent_to_task = True
            callbacks[name] = functools.partial(self.add_whole_reads, [name])
        elif not (frame and _is_tokenizing_function(frame)):
            self.add_whole_reads([name])

    def add_whole_reads(self, names: list[str]) -> None:
        self._whole_names.update(names)
        self.candidates.difference_update(names)

    def get_selectors(
        self, read_names: set[str], changed_names: set[str], local_modules: set[str], used_modules: set[str]
    ) -> dict[str, set[str]]:
        """Return the parts that were read of each of `read_names` of which nothing else was."""
        if not (names := (read_names & self.candidates) - changed_names):
            return {}
        # `other_codes` name no candidate, but may rebind a callee or inspect its frame.
        codes, other_codes, indirect_names = list(self._statements), list[CodeType](), set[str]()
        has_unknown_code = False
        for name in sorted(read_names):
            if (variable := self._state.get_variable(name)) is None:
                continue
            is_searched = variable.has_notebook_code and variable.size <= MAX_SEARCHED_SIZE
            has_unknown_code |= variable.has_notebook_code and (not is_searched or bool(variable.error))
            variable_codes, global_names = self._find_codes(name) if is_searched else ([], set())
            if names.isdisjoint(variable.global_names):
                other_codes += variable_codes
            else:
                codes += variable_codes
                indirect_names.update(variable.global_names)
                names -= set(variable.global_names) - (set() if name in changed_names else global_names)
        # A comprehension has no source of its own, so it is analyzed with its function.
        nested_ids = {id(item) for code in codes for item in iterate_code(code)}
        codes += (code for key, code in self._loading_codes.items() if key not in nested_ids)
        other_codes += filter(None, map(_compile_module, local_modules))
        imports = (item for code in (*codes, *other_codes) for item in analyze_code(code).imports)
        module_names = used_modules | self.unpickled_modules
        module_names.update(item.module_name for item in imports if not item.level)
        # A lookup in a caller's globals is observed, except in another process. One in its locals is not.
        reads_frames = (
            has_unknown_code
            or can_use_reflection(module_names)
            or any(map(has_computed_lookups, other_codes))
        )
        if reads_frames and (self.has_forked or self._is_sent_to_task):
            return {}
        references = map(analyze_code, codes)
        if self.has_forked and any(item.reads_all_globals or item.has_query() for item in references):
            return {}
        if self.has_forked and self._has_globals_reader(read_names, other_codes):
            return {}
        selector = None
        if _is_analyzable(codes):
            rebound_names = self._list_rebound_names(codes, read_names, changed_names)
            if reads_frames:
                rebound_names.update(*(analyze_code(code).global_names for code in codes))
            selector = PartSelector([*codes, *other_codes], rebound_names)
        else:
            names -= indirect_names
        selectors = {name: self._select_parts(name, codes, selector) for name in names}
        return {name: items for name, items in selectors.items() if items and "" not in items}

    def _has_globals_reader(self, names: set[str], codes: list[CodeType]) -> bool:
        """Return whether the variables `names` or `codes` may provide `eval` or the like by another name."""
        variables = {name: self._state.get_variable(name) for name in names}
        return any(analyze_code(code).reads_all_globals for code in codes) or any(
            variable.error
            or variable.size > MAX_SEARCHED_SIZE
            or self._search_variable(name).has_globals_reader
            for name, variable in variables.items()
            if variable
        )

    def _search_variable(self, name: str) -> Findings:
        try:
            return encode_value(self._namespace.get(name), EncodingContext(self._namespace.globals)).findings
        except (RuntimeError, SerializationError):
            return Findings()

    def _find_codes(self, name: str) -> tuple[list[CodeType], set[str]]:
        """Return the code in the variable `name`, and the globals that it uses."""
        codes = self._search_variable(name).code_objects
        return codes, set[str]().union(*(analyze_code(code).global_names for code in codes))

    def _list_rebound_names(
        self, codes: list[CodeType], read_names: set[str], changed_names: set[str]
    ) -> set[str]:
        """Return the names whose present value may not be the one that the cell called."""
        counts, defined_names = collections.Counter[str](), set[str]()
        for code in self._statements:
            counts.update(stored_names := find_code_names(code).outer_stores)
            if not stored_names.isdisjoint(changed_names) and isinstance(
                find_cell_statement(code), ast.FunctionDef | ast.Import | ast.ImportFrom
            ):
                defined_names |= stored_names
        defined_names = {name for name in defined_names if counts[name] == 1} - read_names
        # `mock.patch("utils.load")` has undone its change by now.
        strings = (item for code in codes for item in analyze_code(code).constants if type(item) is str)
        quoted_names = {item.rpartition(".")[2] for item in strings}
        return (changed_names - defined_names) | self.rebound_names | quoted_names

    def _select_parts(self, name: str, codes: list[CodeType], selector: PartSelector | None) -> set[str]:
        """Return the selectors of what `codes` read of the variable `name`, with "" for all of it."""
        parts, selectors = self._state.bindings[name].group.variables[name].parts, set[str]()
        caller = FunctionType(_EMPTY_CODE, self._namespace.globals)
        for code in codes:
            if name not in analyze_code(code).global_names:
                continue
            uses = {ScopedUse(use, caller) for use in list_uses(code, name)} if selector else set()
            found = _follow_uses(selector, uses, parts, "") if selector else {""}
            if "" in found:  # Code without source, as under `%%time`, still has bytecode.
                found = find_code_names(code).selectors.get(name, {""})
            selectors |= {item if item in parts else "" for item in found}
        return selectors


def _follow_uses(
    selector: PartSelector, uses: set[ScopedUse], parts: Container[str], prefix: str
) -> set[str]:
    """Return the innermost `parts` that cover `uses` of the part `prefix`."""
    selectors: set[str] = set()
    for steps, function in selector.follow_arguments(uses):
        match steps:
            case [(Access.ITEM, str(key)), *_] if (inner := f"{prefix}[{key!r}]") in parts:
                pass
            case [(Access.ATTRIBUTE, key), *_] if (inner := f"{prefix}.{key}") in parts:
                pass
            case _:
                return {prefix}
        selectors |= _follow_uses(selector, {ScopedUse(steps[1:], function)}, parts, inner)
    return selectors


def _compile_module(name: str) -> CodeType | None:
    """Return the code of the local module `name`, if it is loaded from a source file."""
    try:
        return _compile_source(read_directly(os.path.abspath(vars(sys.modules[name])["__file__"])))
    except (KeyError, OSError, SyntaxError, TypeError, ValueError):
        return None


@functools.lru_cache(maxsize=256)
def _compile_source(source: bytes) -> CodeType:
    with warnings.catch_warnings(action="ignore"):
        return compile(source, "", "exec", dont_inherit=True)


def _is_analyzable(codes: list[CodeType]) -> bool:
    """Return whether `codes` name all that they read. A formula is evaluated in its caller's frame."""
    return FORMULA_FUNCTIONS.keys().isdisjoint(sys.modules.copy()) and not any(
        analyze_code(code).reads_all_globals or has_computed_lookups(code) for code in codes
    )


def _is_tokenizing_function(frame: FrameType) -> bool:
    """Return whether `frame` pickles a function for a Dask key. An older key names an equivalent step."""
    modules = (dict.get(item.f_globals, "__name__") for item, _ in traceback.walk_stack(frame))
    return str(next(modules)).startswith("cloudpickle.") and "dask.tokenize" in modules
