"""Where absolute paths came from, which decides what file they name in a copy of the notebook.

The origin of a path is the root that it was derived from, or LITERAL.
"""

import fnmatch
import os
from collections.abc import Iterable, Mapping

from recell.fingerprint.modules import is_local_module
from recell.formats.trace import ObservationKind
from recell.tracing.environment.variables import copy_environ
from recell.tracing.locations.paths import HOME_ROOT, iterate_ancestors, strip_selector
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.scope import state

LITERAL = ""
# Ends the key of a directory whose origin does not extend to its entries.
DIRECTORY_ONLY = "/."


def find_origin(path: str) -> str | None:
    """Return the origin that the present observation or a file-backed value gives `path`, if any."""
    origin = match_origin(path, state.path_origins)
    return match_origin(path, state.value_origins) if origin is None else origin


def match_origin(path: str, origins: Mapping[str, str]) -> str | None:
    """Return the origin of the nearest tree in `origins` that has `path`, or of a pattern that matches it."""
    if not origins:
        return None
    for key in (path + DIRECTORY_ONLY, path, *iterate_ancestors(path)):
        if key in origins:
            return origins[key]
    if os.path.dirname(path) + DIRECTORY_ONLY not in origins:
        return None
    return next((origins[key] for key in origins if "*" in key and fnmatch.fnmatchcase(path, key)), None)


def anchor_home_paths(paths: Iterable[str]) -> None:
    """A library finds a hidden entry of the home directory through HOME, so a colleague checks their own."""
    home_directory = copy_environ().get("HOME")
    for path in paths:
        if path.startswith(f"{home_directory}/."):
            state.path_origins[path + DIRECTORY_ONLY] = HOME_ROOT


def apply_origins(log: AccessLog) -> None:
    """Anchor the paths in `log` that the hooks saw being derived, which the system calls show as literals."""
    if log.library_directories:
        anchor_home_paths(log.library_directories)
    for owner, import_paths in log.import_paths.items():
        if not is_local_module(owner):
            anchor_home_paths(import_paths)
    log.knows_location |= state.has_module_location
    log.derived_paths = {path: root for path, root in state.path_origins.items() if root}
    if log.derived_paths or state.value_origins:
        paths = {strip_selector(item.subject) for item in log.inputs} | {item.path for item in log.writes}
        paths.update(log.opened_for_update)
        # A library examines and creates the parents of the path that it made absolute.
        parents = {
            parent: root for path, root in log.derived_paths.items() for parent in iterate_ancestors(path)
        }
        for item in log.inputs:
            if item.kind == ObservationKind.LISTING and item.state:
                parents.pop(strip_selector(item.subject), None)
        for path in paths:
            if root := find_origin(path) or parents.get(path):
                log.literal_paths.discard(path)
                log.dual_paths.discard(path)
                log.anchors.setdefault(path, root)
