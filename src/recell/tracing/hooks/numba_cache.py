"""Passes numba's machine code from one task process to the later ones of its fork server.

A task that uses a library with unreadable state ends its process, and the next task would compile everything
again. numba's own disk cache is opt-in, and ignores the globals that a compilation freezes. Here the key
covers the user's globals. Those of libraries are equal, because a process that changed one takes no part.
"""

import contextlib
import itertools
import os
import pickle
import sys
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any

from recell.libraries.import_hooks import call_after_import
from recell.tracing.scope import state, suspend_tracing

# The compiled `with objmode` blocks. They run in the interpreter, with the globals of their own function.
object_mode_blocks = weakref.WeakSet[object]()

# Returns whether this process has changed the data of a library. None disables the cache.
_has_changed_libraries: Callable[[], bool] | None = None


def enable_compilation_cache(has_changed_libraries: Callable[[], bool]) -> None:
    global _has_changed_libraries
    _has_changed_libraries = has_changed_libraries
    call_after_import("numba.core.bytecode", _randomize_symbols)


def load_or_compile(key: bytes, target_context: Any, compile_function: Callable[[], Any]) -> Any:
    """Return the compilation that an earlier process saved under `key`, or else make and save it."""
    global _has_changed_libraries
    with suspend_tracing():
        if _has_changed_libraries and _has_changed_libraries():
            _has_changed_libraries = None  # Later compilations may link to this one.
    if not _has_changed_libraries:
        return compile_function()
    # The parent of the staging directories is private to the fork server, and is removed with it.
    path = Path(state.staging_directory).with_name(f"{key.hex()}.numba")
    target_context.refresh()  # Until a compilation does this, the context has no implementations.
    with suspend_tracing(), contextlib.suppress(FileNotFoundError):
        result_class = sys.modules["numba.core.compiler"].CompileResult
        return result_class._rebuild(target_context, *pickle.loads(path.read_bytes()))._replace(metadata={})
    result = compile_function()
    if not (object_mode_blocks or result.objectmode or result.lifted or result.library.has_dynamic_globals):
        # The disk may be full, and a constant of the function may be unpicklable.
        with suspend_tracing(), contextlib.suppress(Exception):
            _save_compilation(result, path)
    return result


def _save_compilation(result: Any, path: Path) -> None:
    description = result.fndesc
    types = description.typemap, description.calltypes  # `_reduce` discards them.
    try:
        data = sys.modules["numba.core.serialize"].dumps(result._reduce())
    finally:
        description.typemap, description.calltypes = types
    temporary_path = path.with_suffix(f".{os.getpid()}")
    temporary_path.write_bytes(data)
    temporary_path.replace(path)


def _randomize_symbols(bytecode: Any) -> None:
    """Symbols hold a serial number. Equal ones from two processes would link to the wrong function."""
    bytecode.FunctionIdentity._unique_ids = itertools.count(int.from_bytes(os.urandom(8)))
