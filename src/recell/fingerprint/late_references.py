"""Finds the globals of the client's local modules that the modules which a task imports itself can read."""

import dis
import itertools
import re
import sys
from collections.abc import Iterable, Iterator, Set
from types import CodeType, ModuleType

from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.modules import is_local_module
from recell.formats.instructions import iterate_instructions

# With these, code can obtain a module or its globals without naming them.
_REFLECTIVE_NAMES = frozenset(
    {"eval", "exec", "globals", "locals", "vars", "f_globals", "f_locals", "__globals__"}
    | {"__import__", "importlib", "inspect", "modules", "pkgutil", "pydoc"}
)
_IGNORED_OPERATIONS = ("EXTENDED_ARG", "NOP", "MAKE_FUNCTION", "SET_FUNCTION_ATTRIBUTE")


def find_used_names(
    module_codes: Iterable[CodeType], task_codes: Iterable[CodeType], module_names: Iterable[str]
) -> set[str] | None:
    """Return the attributes that the code can load from the local `module_names`, or None for any."""
    instructions = [_list_instructions(item) for item in _list_reachable_code(module_codes, task_codes)]
    pairs = [pair for items in instructions for pair in itertools.pairwise(items)]
    if any(item.opcode in dis.hasname and item.argval in _REFLECTIVE_NAMES for item, _ in pairs):
        return None
    names = {name for item, _ in pairs for name in _iterate_words(item)}
    aliases = _list_module_aliases(module_names, names)
    bindings = [
        (str(item.argval).rpartition(".")[2], _list_variables(following)[0])
        for item, following in pairs
        if item.opname.startswith("IMPORT_") and following.opname.startswith("STORE_")
    ]
    while new_aliases := {target for source, target in bindings if source in aliases} - aliases:
        aliases |= new_aliases
    for item, following in pairs:
        if following.opname == "IMPORT_NAME" and item.argval == ("*",):
            if following.argval.rpartition(".")[2] in {*aliases, ""}:
                return None
        elif "LOAD_" in item.opname:
            loaded_names = _list_variables(item)
            is_owner = following.opname in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR")
            is_owner = is_owner and not following.argval.startswith("__")
            if not aliases.isdisjoint(loaded_names[:-1] if is_owner else loaded_names):
                return None  # The module itself is passed on.
    return names


def _list_reachable_code(module_codes: Iterable[CodeType], task_codes: Iterable[CodeType]) -> list[CodeType]:
    """Leave out the undecorated top-level functions of `module_codes` that no reachable code names."""
    codes = [item for code in task_codes for item in iterate_code(code)]
    functions: dict[str, list[CodeType]] = {}
    for code in module_codes:
        codes.append(code)
        for item, following in itertools.pairwise(_list_instructions(code)):
            if isinstance(item.argval, CodeType):
                is_named = following.opname == "STORE_NAME" and not following.argval.startswith("__")
                target = functions.setdefault(following.argval, []) if is_named else codes
                target += iterate_code(item.argval)
    for code in codes:
        for item in _list_instructions(code):
            if item.opname != "STORE_NAME":
                codes += [entry for name in _iterate_words(item) for entry in functions.pop(name, ())]
    return codes


def _iterate_words(instruction: dis.Instruction) -> Iterator[str]:
    """Yield the name that `instruction` uses, or those in its constant, which may be a formula."""
    if instruction.opcode in dis.hasname or type(instruction.argval) in (str, tuple):
        yield from re.findall(r"\w+", str(instruction.argval))


def _list_module_aliases(module_names: Iterable[str], used_names: Set[str]) -> set[str]:
    """Return the parts of `module_names`, and the `used_names` that lead from them to local modules."""
    names = list(module_names)
    aliases = {part for name in names for part in name.split(".")}
    for name in names:
        for key, value in list(vars(sys.modules[name]).items()) if name in sys.modules else ():
            if key in used_names and isinstance(value, ModuleType) and is_local_module(value.__name__):
                aliases.add(key)
                names += {value.__name__}.difference(names)
    return aliases


def _list_instructions(code: CodeType) -> list[dis.Instruction]:
    return [item for item in iterate_instructions(code) if item.opname not in _IGNORED_OPERATIONS]


def _list_variables(instruction: dis.Instruction) -> tuple[str, ...]:
    """Python 3.13 accesses two locals with one instruction."""
    if instruction.opname == "LOAD_CONST":
        return ()
    return instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
