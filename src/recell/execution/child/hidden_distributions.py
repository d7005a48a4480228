"""Makes a fork server's imports and metadata searches skip the distributions that its clients lack.

A library then takes the same branch of `try: import bottleneck` in a task as in the client, so a worker with
a larger environment gives the client's result.
"""

import os
from collections.abc import Iterable
from typing import Any

from recell.fingerprint import environment
from recell.formats.trace import Observation, ObservationKind, View
from recell.libraries.patching import Function, patch_function
from recell.tracing.environment.library_graph import resolve_providers
from recell.tracing.environment.library_inputs import LibraryInputs
from recell.tracing.recording.access_log import AccessLog, NoteKind

_SEARCH_KINDS = (ObservationKind.DISTRIBUTION.name, ObservationKind.MODULE.name, ObservationKind.PLUGINS.name)


def hide_distributions(names: Iterable[str]) -> None:
    """Call this before any library is imported. A distribution that cannot be hidden stays visible."""
    metadata_directories = environment.exclude_distributions(names)
    if not metadata_directories:
        return

    def search_metadata(original: Function, *args: Any, **kwargs: Any) -> Any:
        return (path for path in original(*args, **kwargs) if str(path) not in metadata_directories)

    patch_function("importlib.machinery", "FileFinder.find_spec", _find_module)
    patch_function("pkgutil", "iter_importer_modules", _list_modules)
    for module_name in ("importlib.metadata", "importlib_metadata"):
        patch_function(module_name, "FastPath.search", search_metadata)


def _is_hidden(finder: object, name: str) -> bool:
    """A local module may have the name of a hidden package."""
    return name in environment.hidden_packages and (
        os.path.abspath(getattr(finder, "path", "")) in environment.get_library_directories()
    )


def _find_module(original: Function, finder: object, name: str, target: object = None) -> Any:
    return None if _is_hidden(finder, name) else original(finder, name, target)


def _list_modules(original: Function, finder: object, prefix: str = "") -> Any:
    return (item for item in original(finder, prefix) if not _is_hidden(finder, item[0].removeprefix(prefix)))


def observe_hidden_searches(log: AccessLog, view: View) -> list[Observation]:
    """Remove the task's own searches for packages from `log`, and return their observations.

    The worker would resolve them against its whole environment. That is right for the imports of a
    subprocess, from which nothing is hidden.
    """
    if not environment.hidden_packages:
        return []
    notes = {
        note for note in log.notes if note.kind == NoteKind.LIBRARY_INPUT and note.detail in _SEARCH_KINDS
    }
    log.notes -= notes
    subjects = resolve_providers((ObservationKind[note.detail], note.subject) for note in notes)
    return LibraryInputs(view).observe_subjects(subjects)
