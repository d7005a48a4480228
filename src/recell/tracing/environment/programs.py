"""What executed programs depend on besides the files that they open."""

import os
import re
from collections.abc import Iterable, Mapping, Sequence

from recell.tracing.environment.variables import is_session_variable

MAX_SCRIPT_SIZE = 256 * 1024
LOCALE_VARIABLES = ("LANG", "LC_ALL", "LC_COLLATE", "LC_CTYPE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME")

_LOCALIZED_PROGRAMS = frozenset(
    {"comm", "date", "join", "locale", "ls", "printf", "seq", "sort", "R", "Rscript"}
)
_SCRIPT_SUFFIXES = (".py", ".sh", ".bash", ".csh", ".R", ".r", ".jl", ".pl", ".m", ".ncl")
# The processes of a pool are idle between the observations that give them work.
POOL_PROCESS = re.compile(r"\b(multiprocessing|loky)\.")
LOCATION_REFERENCE = re.compile(
    r"\b(pwd|PWD|realpath|readlink|(get)?c?wd|abspath|absolute|resolve|__file__)\b"
)
_TIME_COMMAND = re.compile(
    r"(g?make|snakemake|stat|rsync)( |$)|ls .*(?<= )-\w*[lgot]|cp .*(?<= )-+\w*u|date .*-r"
    r"|find .*-(\w?newer|[acm](time|min)|printf|ls)|.* -[no]t ",
    re.DOTALL,
)
_VARIABLE_REFERENCE = re.compile(r"""(?:\$\{?|(?i:env)[\w.]*[\s(\[{"']+)([A-Za-z_]\w*)""")


def find_program(name: str, environ: Mapping[str, str]) -> str | None:
    """Return the first file called `name` in the PATH of `environ`."""
    candidates = (os.path.join(directory, name) for directory in os.get_exec_path(environ))
    return next(filter(os.path.isfile, candidates), None)


def uses_location(commands: Iterable[list[str]]) -> bool:
    """Return whether the arguments or scripts of `commands` appear to build absolute paths."""
    arguments = {argument for command in commands for argument in command}
    scripts = (_read_script(argument) for argument in arguments if argument.endswith(_SCRIPT_SUFFIXES))
    return any(map(LOCATION_REFERENCE.search, [*arguments, *scripts]))


def uses_file_times(commands: Iterable[list[str]]) -> bool:
    """Return whether one of `commands` is known to print or compare modification times."""
    return any(
        _TIME_COMMAND.match(" ".join([os.path.basename(program), *arguments[1:]]))
        for program, *arguments in commands
    )


def find_variable_subjects(commands: Sequence[list[str]], read_paths: Iterable[str]) -> set[str]:
    """Return the environment variables that `commands` may read, as `getenv` is not a system call.

    They are the ones that the arguments or scripts refer to, and those prefixed by a program's name.
    The scripts include those among `read_paths`, which another script may have imported or sourced.
    """
    subjects: set[str] = set()
    scripts = {path for path in read_paths if path.endswith(_SCRIPT_SUFFIXES)} if commands else set()
    for program, *arguments in commands:
        name = os.path.basename(program)
        prints_environment = name in ("env", "printenv") and len(arguments) < 2
        subjects.add("*" if prints_environment else f"{name.upper()}_*")
        subjects.update(_VARIABLE_REFERENCE.findall(" ".join(arguments)))
        scripts.update([program], (argument for argument in arguments if argument.endswith(_SCRIPT_SUFFIXES)))
    for script in scripts:
        subjects.update(_VARIABLE_REFERENCE.findall(_read_script(script)))
    uses_locale = any(os.path.basename(command[0]) in _LOCALIZED_PROGRAMS for command in commands)
    return {
        *(subject for subject in subjects if not is_session_variable(subject)),
        *LOCALE_VARIABLES * uses_locale,
    }


def _read_script(path: str) -> str:
    try:
        with open(path, "rb") as stream:
            is_script = path.endswith(_SCRIPT_SUFFIXES) or stream.read(2) == b"#!"
            return stream.read(MAX_SCRIPT_SIZE).decode(errors="replace") if is_script else ""
    except OSError:
        return ""
