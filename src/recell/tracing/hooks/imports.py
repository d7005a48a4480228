"""Replaces the import system's listings and probes by the few facts that an import depends on.

Unfiltered, every import would depend on the listing of the notebook's directory.
"""

import contextlib
import functools
import os
import posix
import sys
import threading
from typing import Any

from recell.fingerprint.modules import replace_modules
from recell.formats.errors import InvalidInputError
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_untraced, stat_untraced
from recell.libraries.packages import ENGINE_PACKAGES
from recell.tracing.environment.preimported_modules import repeated_imports
from recell.tracing.hooks.audit_events import use_audit_handler
from recell.tracing.hooks.callers import get_library_prefixes, is_user_call
from recell.tracing.hooks.import_files import record_task_import
from recell.tracing.hooks.patching import Function, call_untraced, wrap_function, wrap_permanently
from recell.tracing.locations.paths import NOTEBOOK_ROOT
from recell.tracing.observations.url_sources import record_import_read
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import add_note, add_path_note, is_recording, record_read, resume_tracing, state

_IMPORT_MODULES = frozenset(
    {
        *("importlib", "importlib.util", "importlib._bootstrap", "importlib._bootstrap_external"),
        *("_frozen_importlib", "_frozen_importlib_external", "recell.libraries.import_hooks"),
    }
)

# The packages that a fork server has loaded for any task, and those that the present group's code names.
preloaded_packages: set[str] = set()
group_packages: set[str] = set()
# The installed packages that are being imported, each with the id of the importing thread.
_importing_packages: set[tuple[str, int]] = set()
_UNRECORDED_PACKAGES = sys.stdlib_module_names | ENGINE_PACKAGES


def install_import_hooks() -> None:
    wrap_function("importlib.machinery", "FileFinder.find_spec", _find_module)
    wrap_function("importlib.machinery", "SourceFileLoader.get_code", _load_code)
    wrap_function("importlib.machinery", "SourceFileLoader.exec_module", _execute_module)
    wrap_function("pkgutil", "get_importer", _get_importer)
    wrap_function("zipimport", "zipimporter.__init__", call_untraced)
    for module_name in ("importlib.metadata", "importlib_metadata"):
        wrap_function(module_name, "FastPath.search", call_untraced)
        wrap_permanently(module_name, "PathDistribution.read_text", _read_metadata)
    # Warnings and tracebacks look up source lines.
    wrap_function("linecache", "updatecache", call_untraced)
    wrap_function("linecache", "checkcache", call_untraced)
    wrap_function("linecache", "getlines", _read_cached_lines)
    wrap_function("inspect", "getsourcefile", call_untraced)
    wrap_function("inspect", "getmodule", call_untraced)
    sys.path_hooks[-1] = functools.partial(call_untraced, sys.path_hooks[-1])
    install_module_readers()


@functools.cache
def install_module_readers() -> None:
    """Make the import system reach the files of libraries through `untraced_files`."""
    wrap_permanently("importlib.machinery", "SourceFileLoader.get_data", _read_module_file)
    vars(sys.modules["_frozen_importlib_external"])["_path_stat"] = _get_module_status


def _get_module_status(path: str) -> object:
    """A local module may be a staged file, which only the supervisor finds."""
    return posix.stat(path) if _is_local(path) else stat_untraced(path)


def _read_module_file(original: Function, loader: Any, path: str) -> Any:
    """A library's bytecode is never an input, so reading it need not wait for the supervisor."""
    if not str(path).endswith(".pyc") or _is_local(path):
        return original(loader, path)
    return read_untraced(path)


def _read_metadata(original: Function, distribution: Any, filename: Any) -> Any:
    """Every search for plugins reads files of each distribution."""
    directory: Any = distribution._path
    if not hasattr(directory, "__fspath__") or _is_local(str(directory)):
        return original(distribution, filename)
    try:
        return read_untraced(os.fspath(directory.joinpath(filename))).decode().replace("\r\n", "\n")
    except OSError:
        return None


def _read_cached_lines(original: Function, filename: Any, module_globals: Any = None) -> Any:
    """Make a file that user code reads through `linecache` an input, and read it once in each observation."""
    if is_recording() and isinstance(filename, str) and filename and is_user_call(("linecache",)):
        marker = Note(NoteKind.READ, filename, "linecache")
        cache = sys.modules["linecache"].cache
        # An entry without a modification time, such as a cell's source, was not read from a file.
        if marker not in state.sent_notes and cache.get(filename, ())[1:2] != (None,):
            state.sent_notes.add(marker)
            cache.pop(filename, None)
            record_read(filename)
    return original(filename, module_globals)


def _find_module(original: Function, finder: Any, name: str, target: Any = None) -> Any:
    spec = call_untraced(original, finder, name, target)
    if spec is None and _is_local(finder.path) and is_recording() and is_user_call(_IMPORT_MODULES):
        _add_module_probes(finder.path, name.rpartition(".")[2])
    return spec


def record_module_test(name: str, spec: Any) -> None:
    """Make the path of a local module or namespace package an input of user code that only tests for it."""
    if not (state.view and is_recording()):
        return
    if spec is None:
        paths = [os.path.join(state.view.directory, *name.split("."))]
    else:
        paths = [spec.origin] if spec.has_location else list(spec.submodule_search_locations or ())
    for path in filter(_is_local, paths):
        _mark_as_derived(path)
        add_note(NoteKind.PROBE, path)


def _is_package_directory(path: str) -> bool:
    """Return whether `path` is in the `__path__` of a loaded package."""
    name = os.path.basename(path)
    modules = (module for key, module in list(sys.modules.items()) if key.rpartition(".")[2] == name)
    return any(path in call_untraced(list, getattr(module, "__path__", ())) for module in modules)


def _get_importer(original: Function, path_item: Any) -> Any:
    """`pkgutil.iter_modules` lists the absolute path of an importer, and nothing if there is none."""
    importer = original(path_item)
    if is_recording() and is_user_call(("pkgutil",)) and _is_local(path := os.fsdecode(path_item)):
        is_derived = not os.path.isabs(path) or _is_package_directory(path)
        if is_derived and isinstance(getattr(importer, "path", None), str):
            _mark_as_derived(importer.path)
        add_path_note(NoteKind.PROBE, path)
    return importer


def check_shadowed_library(package: str) -> None:
    """In a task, search the notebook's directory for the `package` that user code imports by name.

    The import system skips that search if it cannot reach the directory, or has loaded a library of that
    name. A local module replaces a library that was merely preloaded. If recell or the task's code uses that
    library, it raises InvalidInputError, because the client might get either.
    """
    if not (state.staging_directory and state.view and is_recording()):
        return
    spec = getattr(sys.modules.get(package), "__spec__", None)
    if package not in sys.modules:
        _add_module_probes(state.view.directory, package)
    elif spec and spec.has_location and not _is_local(spec.origin):
        for path in _add_module_probes(state.view.directory, package):
            if call_untraced(os.path.exists, path):
                if package in preloaded_packages and package not in group_packages:
                    replace_modules(
                        {name: None for name in list(sys.modules) if get_package(name) == package}
                    )
                    repeated_imports.add(package)
                    return
                raise InvalidInputError(
                    f"A task imports {package!r} by name, which is both {path} and a library that its worker "
                    "has already loaded. Rename the local module, or use an import statement"
                )


def _add_module_probes(directory: str, name: str) -> list[str]:
    paths = [os.path.join(directory, name + suffix) for suffix in (".py", "/__init__.py")]
    for path in paths:
        _mark_as_derived(path)
        add_note(NoteKind.PROBE, path)
    return paths


def _load_code(original: Function, loader: Any, name: str) -> Any:
    is_local = _is_local(loader.path)
    directory = state.view.directory if state.view else os.devnull
    if (
        is_local
        and loader.path.startswith(directory)
        and b"__file__" in call_untraced(loader.get_data, loader.path)
    ):
        state.has_module_location = True
    if not (state.staging_directory and is_local and is_recording()):
        return call_untraced(original, loader, name)
    _mark_as_derived(loader.path)
    # The bytecode cache is keyed by size and whole seconds, so it can be stale. The read is observed.
    return loader.source_to_code(loader.get_data(loader.path), loader.path)


def _execute_module(original: Function, loader: Any, module: Any) -> None:
    """The engine imports local modules too, to ship them with a task. What they read is an input."""
    key = (package := get_package(loader.name)), threading.get_ident()
    with contextlib.ExitStack() as stack:
        if _is_local(loader.path):
            stack.enter_context(resume_tracing())
            if state.view is not None and not state.staging_directory:
                state.send_note(Note(NoteKind.BEGIN_IMPORT, loader.name))
                stack.callback(state.send_note, Note(NoteKind.END_IMPORT, loader.name))
                stack.enter_context(use_audit_handler("open", record_import_read))
        elif package not in _UNRECORDED_PACKAGES and key not in _importing_packages and is_recording():
            _importing_packages.add(key)
            stack.callback(_importing_packages.discard, key)
            if state.staging_directory:
                stack.enter_context(record_task_import())
            else:
                state.send_note(Note(NoteKind.BEGIN_IMPORT, package, str(key[1])))
                stack.callback(state.send_note, Note(NoteKind.END_IMPORT, package, str(key[1])))
        original(loader, module)


def _mark_as_derived(path: str) -> None:
    if state.view and path.startswith(state.view.directory + "/"):
        state.path_origins[path] = NOTEBOOK_ROOT


def _is_local(path: str) -> bool:
    return not f"{path}/".startswith(get_library_prefixes())
