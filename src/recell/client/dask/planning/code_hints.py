"""What a user function's code suggests that it does, where observing it is impossible or too late."""

import dis
import re
import types
from collections.abc import Set
from typing import NamedTuple

from recell.formats.module_names import get_package
from recell.tracing.library_state.packages import is_audited

# These are searched for in the function's encoding, in which a short name follows its length.
_RANDOM_NAMES = re.compile(
    rb"[Rr]andom|randn|randint|randperm|\x04rand|default_rng|rvs|(?<!re)sample|secrets|uuid"
)
_PROCESS_STATE_NAMES = re.compile(rb"environ|chdir|plot|seaborn")
_RANDOM_COMMANDS = re.compile(r"random|\brand\b|\bshuf\b|uuid", re.IGNORECASE)
_SUBPROCESS_NAMES = frozenset({"Popen", "check_call", "check_output", "popen", "subprocess", "system"})
_UPDATE_MODES = frozenset({"a", "ab", "at", "a+", "r+", "r+b", "rb+"})
_MUTATING_METHODS = frozenset({"add", "append", "extend", "insert", "pop", "put", "setdefault", "update"})


class CodeHints(NamedTuple):
    """`has_native_generator` says that a task may not observe the draws of a library or a subprocess."""

    may_be_random: bool = False
    has_native_generator: bool = False
    may_change_process: bool = False


def find_hints(encoding: bytes, packages: Set[str], code_objects: list[types.CodeType]) -> CodeHints:
    has_random_command = any(map(_runs_random_command, code_objects))
    return CodeHints(
        has_random_command or bool(_RANDOM_NAMES.search(encoding)),
        has_random_command or "numba" in packages or not all(map(is_audited, map(get_package, packages))),
        bool(_PROCESS_STATE_NAMES.search(encoding)),
    )


def _runs_random_command(code: types.CodeType) -> bool:
    """Return whether `code` starts a subprocess and has a literal that names a generator."""
    literals = (str(constant) for constant in code.co_consts if type(constant) in (str, tuple))
    return not _SUBPROCESS_NAMES.isdisjoint(code.co_names) and any(map(_RANDOM_COMMANDS.search, literals))


def mutates_variable_and_file(code_objects: list[types.CodeType], data_names: Set[str]) -> bool:
    """Return whether the code seems to update a file, and a closure variable or a global in `data_names`."""
    strings = {constant for code in code_objects for constant in code.co_consts if type(constant) is str}
    return bool(strings & _UPDATE_MODES) and any(_mutates_variable(code, data_names) for code in code_objects)


def _mutates_variable(code: types.CodeType, data_names: Set[str]) -> bool:
    variable_positions = set()
    follows_variable = False
    for instruction in dis.get_instructions(code):
        name, position = instruction.opname, instruction.positions and instruction.positions[::2]
        if (
            name == "STORE_GLOBAL"
            or (name == "STORE_DEREF" and instruction.argval in code.co_freevars)
            or (name in ("STORE_SUBSCR", "STORE_SLICE", "STORE_ATTR") and position in variable_positions)
            or (
                name in ("LOAD_METHOD", "LOAD_ATTR")
                and follows_variable
                and instruction.argval in _MUTATING_METHODS
            )
        ):
            return True
        if follows_variable := (
            (name == "LOAD_GLOBAL" and instruction.argval in data_names)
            or (name == "LOAD_DEREF" and instruction.argval in code.co_freevars)
        ):
            variable_positions.add(position)
    return False
