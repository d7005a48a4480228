"""The rule that paths from a bundle stay inside their roots."""

import os
from collections.abc import Iterable

from recell.bundle.errors import InvalidBundleError
from recell.formats.trace import EffectKind, FileEffect
from recell.notebook.records import NotebookSource
from recell.tracing.locations.paths import is_inside_root


def is_confined(effect: FileEffect) -> bool:
    """Return whether `effect` is strictly below the notebook's directory or a data root.

    A link's target may not contain "..": other links could make it resolve outside.
    """
    if effect.kind == EffectKind.SYMLINK and not _is_descendant(os.fsdecode(effect.content[1:])):
        return False
    return is_inside_root(effect.path) and _is_descendant(effect.path.partition("/")[2])


def check_effects(effects: Iterable[FileEffect]) -> None:
    for effect in effects:
        if not is_confined(effect):
            raise InvalidBundleError(f"The bundle is unsafe: the path {effect.path!r} escapes its root")


def check_source(source: NotebookSource) -> None:
    for path in [source.file_name, *source.modules] if source.notebook else source.modules:
        if not _is_descendant(path):
            raise InvalidBundleError(f"The bundle is unsafe: the path {path!r} escapes its root")


def _is_descendant(relative_path: str) -> bool:
    parts = relative_path.split("/")
    return bool(parts[0] and set(parts) - {"", "."}) and ".." not in parts and "\0" not in relative_path
