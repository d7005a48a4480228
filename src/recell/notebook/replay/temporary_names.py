"""Gives a replay the names that `tempfile` gave to the saved execution of its cell.

After `with TemporaryDirectory() as scratch`, the variable `scratch` holds a random name, and so may any
object that the cell made. Ignoring that difference would mix two executions. So the names are recorded, and
the replay draws the same ones. `tempfile` creates its files exclusively, and draws again if a name is taken.
If the cell kept a path in its `TMPDIR`, the replay also gets that directory, which a batch job may have lost.
"""

import contextlib
import os
import re
import sys
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from recell.formats.digest import Buffer
from recell.formats.errors import ContentMissingError
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES
from recell.notebook.records import CellRecord, ExclusiveDirectory
from recell.notebook.replay.cleanup import install_cleanup_hooks
from recell.notebook.temporary_directories import created_directories
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.scope import is_recording

MAX_NAME_COUNT = 1024

_FORWARDING_MODULE = re.compile(rf"tempfile|{__name__}|recell\.tracing\.hooks\..+")

# Names are kept by the module that asked for them, because a library may ask only on its first use.
_drawn_names: dict[str, list[str]] = {}
# The first result of `gettempdir` in the running cell, if any.
_used_roots: list[str] = []


@dataclass
class RepeatedNames:
    """The names of one replay. It `has_new_names` if a saved one was taken, so that `tempfile` drew again.

    `roots` maps the first result of `gettempdir` to its substitute. `cleanup` removes that if it is new.
    """

    record: CellRecord
    unused_names: dict[str, list[str]]
    has_new_names: bool = False
    roots: dict[str, str] = field(default_factory=dict)
    cleanup: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)


# The replays in progress, the innermost last.
_replays: list[RepeatedNames] = []


def install_name_hooks() -> None:
    install_cleanup_hooks()  # First, so that `_remove_tree` keeps a temporary directory under its own name.
    wrap_permanently("tempfile", "_RandomNameSequence.__next__", _draw_name)
    wrap_permanently("tempfile", "_gettempdir", _get_root)
    wrap_permanently("tempfile", "mkdtemp", _create_directory)
    wrap_permanently("tempfile", "TemporaryDirectory.__init__", _initialize_directory)
    wrap_permanently("tempfile", "TemporaryDirectory.cleanup", _clean_directory)
    wrap_permanently("shutil", "rmtree", _remove_tree)


def take_drawn_names() -> dict[str, list[str]]:
    """Return the `temporary_names` of the cell that has just executed."""
    return {module_name: _drawn_names.pop(module_name) for module_name in sorted(_drawn_names)}


def take_kept_root(outputs: Iterable[Buffer] = ()) -> str:
    """Return the `temporary_root` of the cell that has just executed and saved or printed `outputs`."""
    root = _used_roots.pop() if _used_roots else ""
    return root if root and any(map(re.compile(re.escape(os.fsencode(root))).search, outputs)) else ""


@contextlib.contextmanager
def repeat_drawn_names(record: CellRecord) -> Iterator[RepeatedNames]:
    names = {module_name: list(items) for module_name, items in record.temporary_names.items()}
    _replays.append(RepeatedNames(record, names))
    try:
        yield _replays[-1]
    finally:
        _replays.pop().cleanup.close()


def _get_root(original: Function) -> Any:
    root = original()
    if _replays:
        replay = _replays[-1]
        if (saved_root := replay.record.temporary_root) and _find_calling_module():
            if not replay.roots:
                is_usable = saved_root == root or _prepare_root(saved_root, replay.cleanup)
                replay.roots[root] = saved_root if is_usable else root
            return replay.roots.get(root, root)
    elif not _used_roots and is_recording() and _find_calling_module():
        _used_roots.append(os.fsdecode(root))
    return root


def _prepare_root(path: str, cleanup: contextlib.ExitStack) -> bool:
    """Return whether `path` is a writable directory. Create it, until `cleanup` closes, if it is absent."""
    for directory in map(str, [*reversed(Path(path).parents), path]):
        if not os.path.isdir(directory):
            try:
                os.mkdir(directory, 0o700)
            except OSError:
                return False
            cleanup.callback(_remove_empty_directory, directory)
    return os.access(path, os.W_OK | os.X_OK)


def _remove_empty_directory(path: str) -> None:
    with contextlib.suppress(OSError):
        os.rmdir(path)


def _draw_name(original: Function, sequence: object) -> str:
    if names := _get_unused_names():
        return names.pop(0)
    name: str = original(sequence)
    if _replays:
        saved_names = _replays[-1].record.temporary_names.get(_find_calling_module(), ())
        _replays[-1].has_new_names |= 0 < len(saved_names) < MAX_NAME_COUNT
    elif is_recording() and (module_name := _find_calling_module()):
        names = _drawn_names.setdefault(module_name, [])
        if len(names) < MAX_NAME_COUNT:
            names.append(name)
    return name


def _create_directory(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    """Restoring the cell has already created the directories that it kept. See temporary_directories.py."""
    if names := _get_unused_names():
        for path in _list_directory_names():
            if names[0] in os.path.basename(path) and os.path.isdir(path):
                del names[0]
                return path
    result = original(*arguments, **keywords)
    if not _replays and is_recording() and _find_calling_module():
        name = os.fsdecode(result)
        created_directories[os.path.basename(name)] = ExclusiveDirectory(name)
    return result


def _initialize_directory(
    original: Function, directory: tempfile.TemporaryDirectory[str], /, *arguments: Any, **keywords: Any
) -> None:
    original(directory, *arguments, **keywords)
    if _replays and directory.name in _list_directory_names():
        vars(directory)["_finalizer"].detach()  # Dropping the replay's objects must not remove it.
    elif item := created_directories.get(os.path.basename(os.fsdecode(directory.name))):
        item.is_removed = getattr(directory, "_delete", True)


def _clean_directory(original: Function, directory: tempfile.TemporaryDirectory[str]) -> None:
    if _keep_interrupted_directory(directory.name):
        vars(directory)["_finalizer"].detach()
    else:
        original(directory)


def _remove_tree(original: Function, /, path: Any, *arguments: Any, **keywords: Any) -> None:
    if not _keep_interrupted_directory(path):
        original(path, *arguments, **keywords)


def _keep_interrupted_directory(path: Any) -> bool:
    """Return whether `path` is a temporary directory of a block that recell has interrupted.

    The block may have been about to move the files out.
    """
    if isinstance(error := sys.exception(), ContentMissingError):
        with contextlib.suppress(OSError):
            if (item := created_directories.get(os.path.basename(os.fsdecode(path)))) and os.listdir(path):
                item.is_removed = False
                error.add_note(f"The files of a temporary directory were kept in {item.name}")
                return True
    return False


def _list_directory_names() -> list[str]:
    record = _replays[-1].record
    return [*record.temporary_directories, *(item.name for item in record.exclusive_directories)]


def _get_unused_names() -> list[str]:
    return _replays[-1].unused_names.get(_find_calling_module(), []) if _replays else []


def _find_calling_module() -> str:
    """Return the module that called `tempfile`, or "" if it belongs to recell or to the shell."""
    frame: Any = sys._getframe()
    while frame.f_back and _FORWARDING_MODULE.fullmatch(str(dict.get(frame.f_globals, "__name__"))):
        frame = frame.f_back
    name = str(dict.get(frame.f_globals, "__name__"))
    return name if name == "__main__" or get_package(name) not in ENGINE_PACKAGES else ""
