"""Source files of local modules: finding and hashing them without importing them."""

import ast
import functools
import importlib.machinery
import importlib.util
import os
import sys
import traceback
import warnings
from collections.abc import Callable, Iterable
from typing import Any

from recell.fingerprint.binaries import hash_local_libraries
from recell.fingerprint.environment import is_library_path
from recell.fingerprint.files import get_logical_path
from recell.fingerprint.modules import is_local_module, source_digests
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.notebook.libraries.module_lookups import has_foreign_lookup
from recell.notebook.process.settings import SearchBase, use_search_path
from recell.tracing.scope import record_read, suspend_tracing

# Path -> the bytes that this process executed, which a later edit on disk does not change.
_executed_sources: dict[str, bytes] = {}


def install_source_loader(
    on_load: Callable[[str, bytes, bool], None], on_import: Callable[[str, str], None]
) -> None:
    """Compile local modules from source, and call `on_load(name, source, is_reload)` for each.

    `on_import(name, path)` precedes it if the import system has found the file.
    The bytecode cache is keyed by size and whole seconds, so it can hide an edit.
    """

    original = importlib.machinery.SourceFileLoader.get_code

    def load_code(loader: Any, name: str) -> Any:
        if is_library_path(loader.path) or get_package(name) == "recell":
            return original(loader, name)
        with suspend_tracing():
            is_importable = _is_called_by_import()
            relative_path = os.path.relpath(loader.path)
        if not is_importable:
            record_read(loader.path if relative_path.startswith("..") else relative_path)
        with suspend_tracing():
            source = loader.get_data(loader.path)
            if is_importable:
                on_import(name, loader.path)
            on_load(name, source, loader.path in _executed_sources)
            _executed_sources[loader.path], source_digests[loader.path] = source, hash_parts(source)
            return loader.source_to_code(source, loader.path)

    importlib.machinery.SourceFileLoader.get_code = load_code  # type: ignore[method-assign,assignment]


def adopt_edited_sources() -> list[str]:
    """Return the imported modules whose files were edited, and treat those files as being in effect."""
    names = []
    for name, module in list(sys.modules.items()):
        path = getattr(module, "__file__", "") if is_local_module(name) else ""
        if (executed_source := _executed_sources.pop(path, None)) is not None:
            _executed_sources[path] = read_source(path)
            names += [name] * (_executed_sources[path] != executed_source)
    return names


def list_executed_sources() -> list[str]:
    return [source.decode(errors="replace") for source in _executed_sources.values()]


def forget_source(path: str) -> None:
    """Let the file at `path` be in effect again, after its module was unloaded."""
    _executed_sources.pop(path, None)


def read_source(path: str) -> bytes:
    """Return the source of the module file at `path` that is or will be in effect."""
    if path in _executed_sources:
        return _executed_sources[path]
    try:
        with open(path, "rb") as file:
            return file.read()
    except OSError:
        return b""


def find_source_path(name: str) -> str | None:
    """Return the file of the local module `name`, or None if there is none."""
    spec = _find_spec(name) if is_local_module(name) else None
    return spec.origin if spec is not None and spec.has_location else None


def search_source_path(name: str, search_path: str, base: SearchBase | None = None) -> str | None:
    """Return the local file that a first import of `name` loads under `use_search_path`."""
    with use_search_path(search_path, base):
        spec = _find_spec(name, ignores_loaded=True)
    path = spec.origin if spec is not None and spec.has_location else None
    return path if path and not is_library_path(path) else None


def find_read_path(read_name: str, base: SearchBase | None = None) -> str | None:
    """Return the file that the LOCAL_MODULE read `read_name` refers to."""
    name, _, search_path = read_name.partition(" ")
    return (search_path and search_source_path(name, search_path, base)) or find_source_path(name)


def hash_local_module(read_name: str, base: SearchBase | None = None) -> bytes:
    """Return a digest of the source of `find_read_path` without comments, or b"" if there is none."""
    path = find_read_path(read_name, base)
    if not path:
        return b""
    source = read_source(path)
    digest = _analyze_source(source)[0]
    if not path.endswith(".py") and (library_digests := hash_local_libraries(path)):
        digest = hash_parts(digest, *library_digests)
    # A module that locates files through its own path reads other files if it is elsewhere.
    return hash_parts(digest, os.fsencode(get_logical_path(path))) if b"__file__" in source else digest


def list_imported_modules(name: str) -> list[str]:
    """Return the modules that the source of the local module `name` may import."""
    if not (path := find_source_path(name)):
        return []
    package = name if path.endswith("__init__.py") else name.rpartition(".")[0]
    return _resolve_imports(_analyze_source(read_source(path))[1], package)


def find_import_closure(names: Iterable[str]) -> set[str]:
    """Return the local modules that importing `names` may execute, and the packages that do not exist."""
    closure: set[str] = set()
    pending, visited = list(names), set()
    while pending:
        name = pending.pop()
        if name in visited or not all(part.isidentifier() for part in name.split(".")):
            continue
        visited.add(name)
        parent = name.rpartition(".")[0]
        pending.append(parent)
        if find_source_path(name):
            closure.add(name)
            pending += list_imported_modules(name)
        elif not parent and name not in sys.modules and _find_spec(name) is None:
            closure.add(name)
    return closure


def expand_local_imports(names: Iterable[str]) -> set[str]:
    """Return `names`, and all modules that the local ones among them may import."""
    names = set(names)
    with suspend_tracing():
        closure = find_import_closure(filter(is_local_module, names))
        return names.union(closure, *map(list_imported_modules, closure))


def can_look_up_modules(name: str) -> bool:
    """Return whether module `name`, or a local one that it imports, can get a module without importing it."""
    with suspend_tracing():
        if not is_local_module(name):
            return has_foreign_lookup(get_package(name))
        paths = filter(None, map(find_source_path, find_import_closure(filter(is_local_module, [name]))))
        return any(_has_module_lookup(read_source(path)) for path in paths)


@functools.lru_cache(maxsize=4096)
def _has_module_lookup(source: bytes) -> bool:
    """A test such as `name in sys.modules` yields no module."""
    nodes = list(ast.walk(tree)) if (tree := _parse_source(source)) else []
    operands = {item for node in nodes if isinstance(node, ast.Compare) for item in node.comparators}
    fields = (item for node in nodes if node not in operands for _, item in ast.iter_fields(node))
    names = {item for item in fields if type(item) is str}
    return "__import__" in names or {"sys", "modules"} <= names


def _is_called_by_import() -> bool:
    """Return False if user code executes the module itself, as after `spec_from_file_location`."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name in ("_load_unlocked", "_exec", "<module>"):
            return frame.f_code.co_name != "<module>"
    return False


def _find_spec(name: str, ignores_loaded: bool = False) -> importlib.machinery.ModuleSpec | None:
    if name in sys.modules and not ignores_loaded:
        spec: importlib.machinery.ModuleSpec | None = getattr(sys.modules[name], "__spec__", None)
        return spec
    parent, _, child = name.rpartition(".")
    if not parent and ignores_loaded:
        return next(filter(None, (finder.find_spec(name, None) for finder in list(sys.meta_path))), None)
    if not parent:
        return importlib.util.find_spec(name)
    parent_spec = _find_spec(parent, ignores_loaded)
    if parent_spec is None or parent_spec.submodule_search_locations is None:
        return None
    # A namespace package's path would recompute itself from `sys.path` when iterated.
    locations = parent_spec.submodule_search_locations
    return importlib.machinery.PathFinder.find_spec(child, getattr(locations, "_path", locations))


def _resolve_imports(imports: Iterable[str], package: str) -> list[str]:
    names = []
    for name in imports:
        try:
            names.append(importlib.util.resolve_name(name, package))
        except ImportError:
            continue
    return names


@functools.lru_cache(maxsize=4096)
def _analyze_source(source: bytes) -> tuple[bytes, list[str]]:
    """Return the digest of `source` and the possibly relative module names that it imports."""
    if (tree := _parse_source(source)) is None:
        return hash_parts(source), []
    imports = []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            imports += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            base = "." * node.level + (node.module or "")
            imports += [base, *(base + ("." if node.module else "") + alias.name for alias in node.names)]
    return hash_parts(ast.dump(tree).encode()), imports


def _parse_source(source: bytes) -> ast.Module | None:
    try:
        with warnings.catch_warnings(action="ignore"):
            return ast.parse(source)
    except (SyntaxError, ValueError):
        return None
