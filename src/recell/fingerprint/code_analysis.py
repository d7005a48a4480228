"""Static analysis of the globals, attributes and imports that bytecode uses."""

import dis
import functools
import gc
import re
import sys
import types
from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

import msgspec

from recell.formats.instructions import iterate_instructions

AttributePath: TypeAlias = tuple[str, ...]

# Among global names, it marks code that can reach any class.
SUBCLASSES = "__subclasses__"

_GLOBAL_LOADS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}
_ATTRIBUTE_LOADS = {"LOAD_ATTR", "LOAD_METHOD"}
_DYNAMIC_BUILTINS = {"eval", "exec", "globals"}
_DYNAMIC_ATTRIBUTES = {"f_globals", "__globals__"}
# Functions that look up the names of an expression string in their caller's frame.
QUERY_FUNCTIONS = {"query", "eval"}
_FORMULA_FUNCTIONS = {"evaluate", "from_formula", "dmatrix", "dmatrices", "ols", "glm"}


class Import(NamedTuple):
    module_name: str
    imported_names: tuple[str, ...]
    level: int


class CodeReferences(msgspec.Struct):
    """What a code object and the code nested in it refer to.

    `attribute_paths` has, per global, each chain of attributes loaded from it: `np.fft.rfft` gives
    `("fft", "rfft")`, and any other use the empty chain. `global_names` includes `written_globals`.
    `writes_outer_state` is set if it may rebind a global, a free variable or a class attribute.
    `assigned_variables` are the environment variables that it may set, with "" for one of unknown name.
    """

    global_names: set[str] = set()
    written_globals: set[str] = set()
    rebound_cells: set[str] = set()
    attribute_paths: dict[str, set[AttributePath]] = {}
    attribute_names: set[str] = set()
    constants: list[object] = []
    imports: list[Import] = []
    assigned_variables: set[str] = set()
    reads_all_globals: bool = False
    writes_outer_state: bool = False

    def lists_subclasses(self) -> bool:
        strings = (item for item in self.constants if type(item) is str)
        return SUBCLASSES in self.attribute_names or SUBCLASSES in strings

    def has_query(self) -> bool:
        return not QUERY_FUNCTIONS.isdisjoint(self.attribute_names)


def iterate_code(code: types.CodeType) -> Iterator[types.CodeType]:
    """Yield `code` and all code nested in it, in pre-order."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from iterate_code(constant)


@functools.lru_cache(maxsize=4096)
def analyze_code(code: types.CodeType) -> CodeReferences:
    """Return the references of `code`. The result is cached and must not be modified."""
    references = CodeReferences()
    for nested_code in iterate_code(code):
        _analyze_instructions(nested_code, references)
        _analyze_strings(nested_code, references)
    references.global_names = references.attribute_paths.keys() | references.written_globals
    references.writes_outer_state |= bool(references.written_globals) or "setattr" in references.global_names
    references.reads_all_globals |= bool(
        references.global_names & _DYNAMIC_BUILTINS
        or references.attribute_names & _DYNAMIC_ATTRIBUTES
        or any(statement.module_name == "__main__" for statement in references.imports)
    )
    return references


def list_global_names(function: types.FunctionType) -> set[str]:
    """Return the globals that `function` uses, with SUBCLASSES and, for `sys.modules`, `__import__`."""
    references = analyze_code(function.__code__)
    values = [dict.get(function.__globals__, name) for name in references.global_names]
    values += gc.get_referents(function.__defaults__, function.__kwdefaults__, *function.__closure__ or ())
    imports = [item for item in references.imports if item.module_name == "sys"]
    strings = [item for item in references.constants if type(item) is str]
    names = references.attribute_names.union(strings, *(item.imported_names for item in imports))
    value_ids = set(map(id, values))
    has_lookup = id(sys.modules) in value_ids or ("modules" in names and (imports or id(sys) in value_ids))
    markers = {"__import__": has_lookup, SUBCLASSES: references.lists_subclasses()}
    return references.global_names | {name for name, is_set in markers.items() if is_set}


def _analyze_instructions(code: types.CodeType, references: CodeReferences) -> None:
    instructions = [item for item in iterate_instructions(code) if item.opname not in ("EXTENDED_ARG", "NOP")]
    for index, instruction in enumerate(instructions):
        operation, name = instruction.opname, instruction.argval
        if name == "environ" and operation.startswith("LOAD_") and operation != "LOAD_CONST":
            references.assigned_variables.update(
                _find_assigned_variables(instructions[index + 1 : index + 3])
            )
        if operation in _GLOBAL_LOADS:
            end = index + 1
            while instructions[end].opname in _ATTRIBUTE_LOADS:
                end += 1
            path = tuple(item.argval for item in instructions[index + 1 : end])
            references.attribute_paths.setdefault(name, set()).add(path)
        elif operation in _ATTRIBUTE_LOADS:
            references.attribute_names.add(name)
        elif operation in ("STORE_GLOBAL", "DELETE_GLOBAL"):
            references.written_globals.add(name)
        elif operation in ("STORE_ATTR", "DELETE_ATTR"):
            # Python 3.13 loads two locals with one instruction.
            owner = instructions[index - 1].argval
            references.writes_outer_state |= "self" not in (owner[-1:] if type(owner) is tuple else [owner])
        elif operation in ("STORE_DEREF", "DELETE_DEREF"):
            references.rebound_cells.add(name)
            references.writes_outer_state |= name in code.co_freevars
        elif operation == "LOAD_CONST":
            references.constants.append(name)
        elif operation == "IMPORT_NAME":
            level, imported_names = instructions[index - 2].argval, instructions[index - 1].argval
            references.imports.append(Import(name, imported_names or (), level))


def _find_assigned_variables(following: list[dis.Instruction]) -> list[str]:
    """`following` are the two instructions after one that loads `os.environ`."""
    first, *others = following
    if first.opname in _ATTRIBUTE_LOADS:
        if first.argval not in ("pop", "setdefault"):
            return [""] if first.argval in ("clear", "update") else []
        key = others[0]
    elif others and others[0].opname in ("STORE_SUBSCR", "DELETE_SUBSCR"):
        key = first
    else:
        return []
    return [key.argval if key.opname == "LOAD_CONST" and type(key.argval) is str else ""]


def _analyze_strings(code: types.CodeType, references: CodeReferences) -> None:
    if "modules" in code.co_names and ("__name__" in code.co_names or "__main__" in code.co_consts):
        references.reads_all_globals = True
    if _FORMULA_FUNCTIONS.intersection(code.co_names):
        pattern = r"[^\W\d]\w*"
    elif QUERY_FUNCTIONS.intersection(code.co_names):
        pattern = r"@(\w*)"
    else:
        return
    for constant in code.co_consts:
        for name in re.findall(pattern, constant) if isinstance(constant, str) else ():
            if name:
                references.attribute_paths.setdefault(name, set()).add(())
            else:
                references.reads_all_globals = True
