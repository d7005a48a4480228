"""Records the libraries that a task's arguments need, and those that its code imports at run time."""

import builtins
import importlib
import sys
from collections.abc import Mapping, Sequence
from types import ModuleType

from recell.fingerprint import environment
from recell.fingerprint.modules import is_user_module
from recell.tracing.hooks.patching import Function, wrap_function

_SERIALIZER_PREFIX = "recell.fingerprint."
_ADAPTER_PREFIX = "recell.fingerprint.adapters."

# The names of the importing and the imported module, and whether the importer was itself being imported.
_imports: set[tuple[object, str, bool]] = set()


def install_import_recorder() -> None:
    """Record every import, also of a module that is already loaded. Unpickling a class counts as one."""
    original_import, original_import_module = builtins.__import__, importlib.import_module

    def record_import(
        name: str,
        globals: Mapping[str, object] | None = None,
        locals: Mapping[str, object] | None = None,
        fromlist: Sequence[str] | None = (),
        level: int = 0,
    ) -> ModuleType:
        if not level:
            frame = sys._getframe(1)
            _imports.add((frame.f_globals.get("__name__"), name, frame.f_code.co_name == "<module>"))
        return original_import(name, globals, locals, fromlist, level)

    def import_module(name: str, package: str | None = None) -> ModuleType:
        _imports.add((sys._getframe(1).f_globals.get("__name__"), package or name, False))
        return original_import_module(name, package)

    # The serializer finds a library function by its module and name.
    import_module.__module__, import_module.__qualname__ = "importlib", "import_module"
    builtins.__import__, importlib.import_module = record_import, import_module
    wrap_function("xarray.backends.plugins", "get_backend", _record_backend)


def _record_backend(original: Function, engine: object) -> object:
    """A task uses the plugin that opens its dataset, such as cfgrib, without importing it."""
    backend = original(engine)
    _imports.add(("__main__", type(backend).__module__, False))
    return backend


def take_used_packages() -> set[str]:
    """Return the libraries that user code or the serializer imported since the last call.

    An optional dependency counts if a function of the library that declares it imported it.
    """
    packages = set()
    while _imports:
        importer, name, is_module_body = _imports.pop()
        package = name.removeprefix(_ADAPTER_PREFIX).partition(".")[0]
        is_serializer = str(importer).startswith(_SERIALIZER_PREFIX) and importer != environment.__name__
        if is_user_module(importer) or (is_serializer and not is_module_body):
            packages.add(package)
        elif not is_module_body and package not in sys.stdlib_module_names:
            library = str(importer).partition(".")[0]
            if library not in (package, "recell"):
                packages |= {package} & environment.find_optional_packages(environment.get_providers(library))
    return {package for package in packages if package in sys.modules and not is_user_module(package)}


def discard_imports() -> None:
    _imports.clear()
