"""The name under which a package's state is recorded, and whether all of that state is visible."""

import sys

from recell.fingerprint.environment import get_providers
from recell.libraries.core import is_core
from recell.notebook.replay.lineage import INTERPRETER

# Modules of the standard library that keep state where the watch does not look.
_UNWATCHED_MODULES = frozenset({"ctypes", "gettext", "mimetypes", "signal", "sqlite3", "tracemalloc"})


def get_library(package: str) -> str:
    """Return the distribution of `package`. The packages of one distribution share their state."""
    if (package in sys.stdlib_module_names and package not in _UNWATCHED_MODULES) or package == "IPython":
        return INTERPRETER
    return min(get_providers(package) or [package])


def is_trusted(package: str) -> bool:
    """Return whether using `package` changes nothing except what the watch sees."""
    return is_core(package) and package not in _UNWATCHED_MODULES
