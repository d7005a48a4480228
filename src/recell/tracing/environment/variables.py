"""Which environment variables are inputs, and their observed states."""

import functools
import os
import re
import sys
from collections.abc import Mapping

from recell.formats.digest import compute_short_id, hash_parts
from recell.formats.trace import View

_HOST_VARIABLE = re.compile(
    r"(RECELL|SLURM|SLURMD|PBS|LD|DYLD|CONDA|MAMBA|XDG|MALLOC|KMP|OMP|PYENV)_\w*|_?PYTHON\w*"
    r"|\w*_(NUM|MAX|MAXIMUM)_THREADS|TMPDIR|TEMP|TMP|HOSTNAME|VIRTUAL_ENV|CUDA_VISIBLE_DEVICES"
    r"|(OPENBLAS|GOTOBLAS)_\w*|NUMPY_MADVISE_HUGEPAGE|sys\.argv"
)
_SESSION_VARIABLE = re.compile(
    r"(JUPYTER|JPY|IPYTHON|SSH|LC|TERM|VSCODE|PYTEST|PYDEVD|AWS|BOTO|FSSPEC|SSL|REQUESTS|CURL|TTY|LESS)(_\w*)?"
    r"|IPYTHONDIR|JUPYTER(HUB|LAB)_\w*|TERMINFO\w*|TERMCAP|TERMINAL_EMULATOR|LESS(OPEN|CLOSE|CHARSET|HISTFILE)"
    r"|(?i:(https?|ftp|all|no|rsync|socks)_proxy)|(FORCE_|NO_|CLI|TRUE)COLOR\w*|COLOR(TERM|FGBG)|\w*COLORS"
    r"|HOME|USER|USERNAME|LOGNAME|LNAME|PATH|PWD|OLDPWD|SHELL|SHLVL|_"
    r"|LANG|LANGUAGE|COLUMNS|LINES|DISPLAY|WAYLAND_DISPLAY|MPLBACKEND|MPLCONFIGDIR|\w*PAGER|EDITOR"
    r"|HIST(FILE|SIZE|FILESIZE|CONTROL|IGNORE|TIMEFORMAT|CMD)|GREP_COLOR"
    r"|MAIL|PS\d|PROMPT_\w*|BASH_\S*|ENV|INPUTRC|MANPATH|VISUAL|HOST|RUST_BACKTRACE"
    # These do not affect results. Those of Dask decide where work runs, or name configuration files.
    r"|HDF5_USE_FILE_LOCKING|SOURCE_DATE_EPOCH"
    r"|DASK_(CONFIG|ROOT_CONFIG|INTERNAL_INHERIT_CONFIG|NUM_WORKERS|PARENT|TEMPORARY_DIRECTORY|SCHEDULER\w*)"
    r"|DASK_(ADMIN|CLOUDPROVIDER|COILED|DISTRIBUTED|GATEWAY|JOBQUEUE|KUBERNETES|LABEXTENSION|LOGGING|RECELL"
    r"|VISUALIZATION|YARN)__\w*"
)

# Texts that are no secrets, such as the constants of library and notebook code that has set a variable.
public_values: set[str] = set()
# The state of each variable that a restored cell set, and whose value this process does not know.
withheld_variables: dict[str, bytes] = {}


def copy_environ() -> dict[str, str]:
    """Return the environment variables, without calling the hooks of `os.environ` for each."""
    encoding = sys.getfilesystemencoding()
    return {
        name.decode(encoding, "surrogateescape"): value.decode(encoding, "surrogateescape")
        for name, value in vars(os.environb)["_data"].copy().items()
    }


def is_host_variable(name: str) -> bool:
    """Return whether `name` describes a machine or installation, so that a worker keeps its own value."""
    return _HOST_VARIABLE.fullmatch(name) is not None


@functools.lru_cache(maxsize=4096)
def is_session_variable(name: str) -> bool:
    """Return whether `name` differs between logins. It is an input only if user code reads it by name."""
    return is_host_variable(name) or _SESSION_VARIABLE.fullmatch(name) is not None


def select_library_variables(view: View) -> dict[str, str]:
    """Return the variables that count if a library reads them, as they were before any library set them.

    A path into the Python environment, such as conda's GDAL_DATA, is covered by the packages' versions.
    """
    installations = tuple(filter(None, map(view.environ.get, ("CONDA_PREFIX", "VIRTUAL_ENV"))))
    return {
        name: value
        for name, value in {**view.environ, **view.replaced_variables}.items()
        if value is not None
        and not (is_session_variable(name) or value.startswith(installations) or "/site-packages/" in value)
    }


def hash_library_variables(view: View) -> str:
    return compute_short_id(repr(sorted(select_library_variables(view).items())))


def select_variable_names(subject: str, environ: Mapping[str, str]) -> list[str]:
    """The subject "PREFIX*" covers all variables with that prefix, except session variables."""
    if not subject.endswith("*"):
        return [subject] if subject in environ else []
    names = sorted(name for name in environ if name.startswith(subject[:-1]))
    return [name for name in names if not is_session_variable(name)]


def get_variable_state(subject: str, environ: Mapping[str, str]) -> bytes:
    """Return a digest of the variables that `subject` covers, or b"" if none is set."""
    names = select_variable_names(subject, environ)
    return hash_parts(*(f"{name}={environ[name]}".encode() for name in names)) if names else b""
