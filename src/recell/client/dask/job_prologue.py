"""Translates the `job_script_prologue` of dask-jobqueue, without running its commands on this machine."""

import os
import re
import shlex
import subprocess
import sys
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from recell.formats.digest import compute_short_id
from recell.tracing.environment.job_variables import EXPORTS_VARIABLE
from recell.tracing.environment.variables import is_host_variable
from recell.tracing.files.states import hash_file_content

# After one of these, a line may be conditional, repeated, or no command at all.
_COMPOUND_COMMAND = re.compile(r"(^|[;&|])\s*(if|for|while|until|case|select|function)\s|<<|[{(\\&|]\s*$")
_NAME = re.compile(r"[A-Za-z_]\w*(?==|$)")
_REFERENCE = re.compile(r"\$\{?(\w+)")
_EXECUTING_EXPANSION = re.compile(r"`|\$[(\[]|\$\{(?!\w+(\}|:?[-+]))")
_SOURCED_FILE = re.compile(r"""(?:^|[\s;&|])(?:source|\.)[ \t]+("[^"]*"|'[^']*'|[^\s;&|]+)""")
_ACTIVATION = re.compile(r"(conda|mamba|micromamba) +(de)?activate( +\S+)?")
_OPERATOR_CHARACTERS = frozenset("();<>|&")


def wrap_prologue(commands: Sequence[str]) -> list[str]:
    """Return `commands` between two that record the names of the variables which they export."""
    if not commands:
        return []
    # A line that occurs once is that of a variable which was set, changed or unset.
    list_changes = r"""{ echo "$earlier_exports"; export -p; } | LC_ALL=C sort | LC_ALL=C uniq -u"""
    select_names = r"""sed -n 's/^declare -x \(\w*\)=.*/\1/p'"""
    record = f'export {EXPORTS_VARIABLE}="$({list_changes} | {select_names})"'
    return ["earlier_exports=$(export -p)", *commands, record]


def evaluate_assignments(commands: Sequence[str]) -> dict[str, str | None]:
    """Return the variables that `commands` export or unset (None) with the same result in every job."""
    values: dict[str, str | None] = {}
    job_names: set[str] = set()  # Their values exist only inside a job.
    for command in _iterate_simple_commands(commands):
        keyword, *words = shlex.split(command, comments=True) or [""]
        if keyword not in ("export", "unset"):
            continue
        names = [match[0] for word in words if (match := _NAME.match(word))]
        references = set(_REFERENCE.findall(command))
        is_static = len(names) == len(words) and not (
            _EXECUTING_EXPANSION.search(command)
            or references & job_names
            or any(map(is_host_variable, references))
        )
        if is_static and (assigned := _run_assignment(command, names, values)):
            values |= assigned
            job_names -= assigned.keys()
        else:
            job_names.update(names)
            values = {name: value for name, value in values.items() if name not in names}
    return {name: value for name, value in values.items() if not is_host_variable(name)}


def compute_prologue_id(commands: Sequence[str]) -> str:
    """Return an id of `commands` and of the files that they source, other than those of a login."""
    paths = map(_expand_path, _SOURCED_FILE.findall("\n".join(commands)))
    digests = [hash_file_content(path) for path in paths if os.path.isfile(path) and not _is_login_file(path)]
    return compute_short_id(repr([*commands, *digests]))


def exclude_login_commands(commands: Sequence[str]) -> list[str]:
    """Return `commands` without those that only activate an environment or source a file of the login."""

    def is_login_command(command: str) -> bool:
        match = _SOURCED_FILE.fullmatch(command)
        return _is_login_file(_expand_path(match[1])) if match else bool(_ACTIVATION.fullmatch(command))

    return [
        item
        for item in commands
        if not all(map(is_login_command, re.split(r"\s*(?:&&|[;\n])\s*", item.strip())))
    ]


def _expand_path(word: str) -> str:
    return os.path.abspath(os.path.expanduser(os.path.expandvars(word.strip("'\""))))


def _is_login_file(path: str) -> bool:
    """Return whether `path` differs between colleagues, as ~/.bashrc and an activation script do."""
    home, directory = Path.home(), Path.cwd()
    is_in_project = directory != home and Path(path).is_relative_to(directory)
    return Path(path).is_relative_to(sys.prefix) or (Path(path).is_relative_to(home) and not is_in_project)


def may_export_other_variables(commands: Sequence[str], assignments: Collection[str]) -> bool:
    """Return False only if `commands` set nothing besides `assignments` and the variables of a machine."""
    for keyword, *words in filter(None, map(str.split, re.split(r"[;\n]", "\n".join(commands)))):
        names = [match[0] if (match := _NAME.match(word)) else "" for word in words]
        if keyword not in ("export", "unset") or not all(
            name in assignments or is_host_variable(name) for name in names
        ):
            return True
    return False


def _iterate_simple_commands(commands: Sequence[str]) -> Iterator[str]:
    """Yield the unconditional commands that have no redirection, pipe or subshell."""
    for line in "\n".join(commands).splitlines():
        if _COMPOUND_COMMAND.search(line):
            return
        for command in re.findall(r"""(?:'[^']*'|"(?:\\.|[^"\\])*"|\\.|(?<!\S)#.*|[^;])+""", line):
            unquoted = re.sub(r"""'[^']*'|"(?:\\.|[^"\\])*"|\\.|(?<!\S)#.*""", "", command)
            if "'" in unquoted or '"' in unquoted:  # A string continues on the next line.
                return
            if _OPERATOR_CHARACTERS.isdisjoint(unquoted):
                yield command


def _run_assignment(command: str, names: list[str], values: dict[str, str | None]) -> dict[str, str | None]:
    """Return `names` after `command`, which follows `values`. Return none if it uses an unset variable."""
    earlier = (
        f"unset {name}" if value is None else f"export {name}={shlex.quote(value)}"
        for name, value in values.items()
    )
    report = (f'printf "%s\\0" "${{{name}+=${name}}}"' for name in names)
    script = "\n".join([*earlier, command, *report])
    process = subprocess.run(["bash", "--norc", "-euc", script], capture_output=True)
    texts = os.fsdecode(process.stdout).split("\0")[:-1]
    return {name: text[1:] if text else None for name, text in zip(names, texts, strict=False)}
