"""The earlier states of a path that make no difference to the caller that changes it.

A system call's result reveals whether its path existed, so by default that is an input. Only the library
calls of hooks/libraries.py and the commands below, with no other options, are known to act alike either way.
"""

import dataclasses
import enum
import os
import re

from recell.tracing.scope import Mode


class Tolerance(enum.Flag):
    NONE = 0
    FILE = 1  # It replaces or removes a file whether or not that exists.
    DIRECTORY = 2  # It creates a directory unless that exists.
    TREE = 4  # It removes a directory whatever its entries are.


@dataclasses.dataclass(eq=False)
class Caller:
    """One process of a command, or the library calls that run in one Mode."""

    tolerance: Tolerance


STRICT_CALLER = Caller(Tolerance.NONE)
LIBRARY_CALLERS: dict[int, Caller] = {
    Mode.IGNORE_PROBES: Caller(Tolerance.FILE | Tolerance.DIRECTORY),
    Mode.REMOVE_TREE: Caller(Tolerance.FILE | Tolerance.DIRECTORY | Tolerance.TREE),
}

_NCO_PROGRAMS = "nc(ap2|atted|bo|diff|ea|ecat|es|flint|ks|pdq|ra|rcat|rename|wa)"
# Each pattern matches a program's name, followed by all of its arguments that start with "-".
_COMMANDS = {
    re.compile(r"rm(?=.*f)(?=.*[rR])( -[frR]+)+"): Tolerance.FILE | Tolerance.TREE,
    re.compile(r"rm( -f)+|cp( -[afprRv]+)*|mv( -[fv]+)*"): Tolerance.FILE,
    re.compile(_NCO_PROGRAMS + r"(?!.* (-A|--ap))( \S+)* -O( \S+)*"): Tolerance.FILE,
    re.compile(r"mkdir( -p| --parents)+"): Tolerance.DIRECTORY,
    re.compile(r"tar( -[xzjJavpfC]+)+"): Tolerance.FILE | Tolerance.DIRECTORY,
}


def create_command_caller(program: str, arguments: list[str]) -> Caller:
    """Return the caller for a process that executes `program`. `arguments` starts with its name."""
    name, arguments = os.path.basename(program), arguments[1:]
    if name == "tar" and arguments:  # Its first argument has options even without a hyphen.
        arguments[0] = "-" + arguments[0].removeprefix("-")
    command = " ".join([name, *(argument for argument in arguments if argument.startswith("-"))])
    matches = (Caller(tolerance) for pattern, tolerance in _COMMANDS.items() if pattern.fullmatch(command))
    return next(matches, STRICT_CALLER)
