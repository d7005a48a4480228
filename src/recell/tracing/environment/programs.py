"""What executed programs depend on besides the files that they open."""

import contextlib
import itertools
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence

from recell.formats.file_locks import open_preserving_locks
from recell.tracing.environment.variables import is_session_variable

# Work whose scripts refer to more variables depends on all of them.
MAX_VARIABLE_COUNT = 1024
LOCALE_VARIABLES = ("LANG", "LC_ALL", "LC_COLLATE", "LC_CTYPE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME")

_LOCALIZED_PROGRAMS = frozenset(
    {"comm", "date", "join", "locale", "ls", "printf", "seq", "sort", "R", "Rscript"}
)
_BLOCK_SIZE = 2**20
_HEAD_SIZE = 1024
# A shell sets these itself.
_SHELL_VARIABLES = frozenset({"_", "OLDPWD", "PWD", "SHLVL"})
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
_TIME_REFERENCE = re.compile(r"\b(get|st_|file\.)[mc]time|\b[mc]time\b(?!\()|\bfile\.info\b|\bdatenum\b")
_COMMENT_LINE = re.compile(r"^[ \t]*#.*", re.MULTILINE)
_FILE_TEST = re.compile(r"\[ .* -[no]t ")
_SHELL_REFERENCE = re.compile(rb"\$[{(]?[#!]?([A-Za-z_]\w*)")
# `${!name}` and `${!prefix*}` in bash. `${!array[@]}` only lists the keys of an array.
_INDIRECT_EXPANSION = re.compile(rb"\$\{!\w+\b(?!\[[@*]\])")
_ARITHMETIC = re.compile(rb"\(\(([^\n]{1,256}?)\)\)")
_NAME = re.compile(rb"\b[A-Z_][A-Z0-9_]*\b")
_FUNCTION_REFERENCE = re.compile(rb"""(?i:env)[\w.]{0,32}[\s(\[{"']+([A-Za-z_]\w*)""")
_HOME_REFERENCE = re.compile(rb"""~(?:/|(?<=["']~)["']|(?<=cd ~))""")


def find_program(name: str, environ: Mapping[str, str]) -> str | None:
    """Return the first file called `name` in the PATH of `environ`."""
    candidates = (os.path.join(directory, name) for directory in os.get_exec_path(environ))
    return next(filter(os.path.isfile, candidates), None)


def remove_inherited_arguments(arguments: list[str]) -> list[str]:
    """Return `arguments` without the parent's `sys.argv`, which follows the code of a fork server."""
    for index, (option, code) in enumerate(itertools.pairwise(arguments)):
        if option == "-c" and "from multiprocessing.forkserver import main;" in code:
            return arguments[: index + 2]
    return arguments


def uses_location(commands: Iterable[list[str]]) -> bool:
    """Return whether the arguments or scripts of `commands` appear to build absolute paths."""
    arguments = {argument for command in commands for argument in command}
    scripts = (_read_script(argument) for argument in arguments if argument.endswith(_SCRIPT_SUFFIXES))
    return any(map(LOCATION_REFERENCE.search, [*arguments, *scripts]))


def uses_file_times(commands: Sequence[list[str]], read_paths: Iterable[str]) -> bool:
    """Return whether one of `commands`, or a script among `read_paths`, is known to use file times."""
    if any(
        _TIME_COMMAND.match(" ".join([os.path.basename(program), *arguments[1:]]))
        for program, *arguments in commands
    ):
        return True
    arguments = {argument for command in commands for argument in command}
    paths = (path for path in read_paths if path.endswith(_SCRIPT_SUFFIXES) or path in arguments)
    texts = (
        [*arguments, *(_COMMENT_LINE.sub("", _read_script(path)) for path in filter(os.path.isfile, paths))]
        if commands
        else []
    )
    return any(_TIME_REFERENCE.search(text) or _FILE_TEST.search(text) for text in texts)


def find_variable_subjects(commands: Sequence[list[str]], read_paths: Iterable[str]) -> set[str]:
    """Return the environment variables that `commands` may read, as `getenv` is not a system call.

    They are the ones that the arguments refer to, or a text file among `read_paths`, any of which may be a
    script, and those prefixed by a program's name. A session variable counts only in an argument, or in
    the code of a file that is known to be the user's script.
    """
    if not commands:
        return set()
    subjects = find_command_variables(" ".join(command[1:]).encode(errors="replace") for command in commands)
    programs, read_paths = {command[0] for command in commands}, set(read_paths)
    shell_arguments = {
        os.path.basename(item) for command in commands if command[0].endswith("sh") for item in command[2:3]
    }
    subjects |= find_referenced_variables(
        _COMMENT_LINE.sub("", _read_script(path, os.path.basename(path) in shell_arguments)).encode()
        for path in read_paths
    )
    other_subjects = find_referenced_variables(
        block for path in programs | read_paths for block in read_text_blocks(path)
    )
    for program, *arguments in commands:
        name = os.path.basename(program)
        prints_environment = name in ("env", "printenv") and len(arguments) < 2
        other_subjects.add("*" if prints_environment else f"{name.upper()}_*")
    uses_locale = any(os.path.basename(program) in _LOCALIZED_PROGRAMS for program in programs)
    return {
        *subjects,
        *(subject for subject in other_subjects if not is_session_variable(subject)),
        *LOCALE_VARIABLES * uses_locale,
    }


def find_command_variables(texts: Iterable[bytes]) -> set[str]:
    """As `find_referenced_variables`, for `texts` that are a program's arguments or standard input.

    An indirect expansion in them may read any variable. One in a file does not count, because login and
    activation scripts would then make every variable an input.
    """
    texts = list(texts)
    subjects = find_referenced_variables(texts)
    return subjects | {"*"} if any(map(_INDIRECT_EXPANSION.search, texts)) else subjects


def find_referenced_variables(texts: Iterable[bytes]) -> set[str]:
    """Return the subjects of the environment variables that `texts` would read if they were scripts."""
    names: set[bytes] = set()
    for text in texts:
        names.update(_SHELL_REFERENCE.findall(text))
        names.update(name for match in _ARITHMETIC.findall(text) for name in _NAME.findall(match))
        names.update(_FUNCTION_REFERENCE.findall(text) if b"env" in text.lower() else ())
        names.update([b"HOME"] if _HOME_REFERENCE.search(text) or b".home()" in text else ())
    subjects = {name.decode() for name in names} - _SHELL_VARIABLES
    return subjects if len(subjects) <= MAX_VARIABLE_COUNT else {"*", *filter(is_session_variable, subjects)}


def is_text(data: bytes | bytearray) -> bool:
    return b"\0" not in data[:_HEAD_SIZE]


def read_text_blocks(path: str) -> Iterator[bytes]:
    """Yield the file `path` in blocks that end with a line, or nothing if it is not a regular text file."""
    with contextlib.suppress(OSError):
        if not os.path.isfile(path):
            return
        with open_preserving_locks(path) as stream:
            if is_text(block := stream.read(_HEAD_SIZE)):
                while block := block + stream.read(_BLOCK_SIZE) + stream.readline(_BLOCK_SIZE):
                    yield block
                    block = b""


def _read_script(path: str, is_script: bool = False) -> str:
    """Return the text of `path` if `is_script`, or if its name or first line shows a script, or else ""."""
    try:
        with open_preserving_locks(path) as stream:
            is_script = is_script or path.endswith(_SCRIPT_SUFFIXES) or stream.read(2) == b"#!"
            return stream.read().decode(errors="replace") if is_script else ""
    except OSError:
        return ""
