"""The host, the account and the notebook's directories, as inputs."""

import os
import posix
from collections.abc import Iterable

from msgspec.structs import replace

from recell.formats.digest import hash_parts
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.locations.module_paths import derived_module_paths
from recell.tracing.locations.paths import NOTEBOOK_ROOT, is_utf8, name_working_directory
from recell.tracing.scope import suspend_tracing

HOST_NAME = "host name"
USER_ID = "user id"
WORKING_DIRECTORY = "working directory"
# Is followed by a path that is relative to the notebook's directory.
DIRECTORY_NAME = "name of the directory "
# Is followed by an absolute path, `_PATH_SEPARATOR`, and the same path relative to the notebook's directory.
COPIED_PATH = "copy of "
# The kind and subject of a task's dependency on the entries of its globals that its identity omits.
WHOLE_GLOBALS = (ObservationKind.IDENTITY, "an unselected entry of a global")

_PATH_SEPARATOR = " at ./"
# Ends a COPIED_PATH subject whose path is known to be no literal.
_DERIVED_SUFFIX = "/, derived from __file__"


def observe_identity(subject: str, view: View) -> Observation:
    if subject == WORKING_DIRECTORY:
        value = name_working_directory(view)
    elif subject.startswith(DIRECTORY_NAME):
        value = os.path.basename(os.path.normpath(f"{view.directory}/{subject.removeprefix(DIRECTORY_NAME)}"))
    elif subject.startswith(COPIED_PATH):
        path, relative_path = split_copied_path(subject)
        with suspend_tracing():
            copy = os.path.realpath(os.path.normpath(f"{view.directory}/{relative_path}"))
            # Under an import, the author's path stands for the inputs that this site lacks.
            is_derived = subject.endswith(_DERIVED_SUFFIX) and not view.namespace
            value = str((is_derived or os.path.exists(copy)) and copy != os.path.realpath(path))
    else:
        value = posix.uname().nodename if subject == HOST_NAME else str(posix.getuid())
    return Observation(ObservationKind.IDENTITY, subject, hash_parts(os.fsencode(value)))


def observe_whole_globals(globals_digest: bytes) -> Observation:
    return Observation(*WHOLE_GLOBALS, globals_digest)


def split_copied_path(subject: str) -> tuple[str, str]:
    """Return the absolute and the relative path in a COPIED_PATH `subject`."""
    path, _, relative_path = (
        subject.removeprefix(COPIED_PATH).removesuffix(_DERIVED_SUFFIX).partition(_PATH_SEPARATOR + "../")
    )
    return path, f"../{relative_path}"


def observe_outer_paths(paths: Iterable[str], view: View) -> list[Observation]:
    """Observe that the absolute `paths` beside the notebook's directory or its ancestors have no own copy.

    Each may be a literal, or derived from a module's `__file__`. A copy of the project that has its own entry
    at the same relative path may therefore use that one. If a module evidently derives it, every copy does.
    """
    derived_entries = _find_outer_entries(derived_module_paths, view)
    subjects = (
        f"{COPIED_PATH}{path}{_PATH_SEPARATOR}{os.path.relpath(path, view.directory)}"
        + _DERIVED_SUFFIX * (path in derived_entries)
        for path in _find_outer_entries(paths, view)
        if path.count("/") > 1
    )
    return [
        replace(observe_identity(subject, view), signature=os.fsencode(view.directory))
        for subject in filter(is_utf8, subjects)
    ]


def _find_outer_entries(paths: Iterable[str], view: View) -> set[str]:
    """Return the shortest prefix of each absolute path that leaves the way to the notebook's directory."""
    parts, entries = view.directory.split("/"), set[str]()
    for path in paths:
        if path.startswith("/"):
            names = path.split("/")
            pairs = enumerate(zip(parts, names, strict=False))
            if count := next((index + 1 for index, (part, name) in pairs if part != name), 0):
                entries.add("/".join(names[:count]))
    return entries


def hash_location(view: View, root: str) -> bytes:
    """Return the state of a LOCATION observation of the root named `root`."""
    return hash_parts(os.fsencode(view.directory if root == NOTEBOOK_ROOT else view.roots.get(root, "")))
