"""The libraries that a worker imports as soon as it starts, because its previous run needed them.

An embedded cluster starts with the notebook, so its imports then overlap with the kernel's.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from recell.formats.module_names import get_package
from recell.libraries.packages import SELF_CONTAINED_PACKAGES

_FILE_NAME = "import-order.txt"


def select_self_contained(names: Iterable[str]) -> list[str]:
    """Return the modules whose import cannot affect a task that does not use them."""
    return [name for name in names if get_package(name) in SELF_CONTAINED_PACKAGES]


def take_modules(data_directory: str) -> list[str]:
    """Return the saved module names and delete them, so that an import that crashes is not repeated."""
    path = Path(data_directory, _FILE_NAME)
    try:
        names = path.read_text(errors="replace").split()
        path.unlink()
    except OSError:
        return []
    return select_self_contained(names)


def save_modules(data_directory: str, names: Iterable[str]) -> None:
    """Keep the order of `names`: the result of a circular import depends on the module that starts it."""
    with contextlib.suppress(OSError):
        Path(data_directory, _FILE_NAME).write_text("\n".join(names))
