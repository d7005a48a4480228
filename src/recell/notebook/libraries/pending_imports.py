"""What importing a library will import in turn.

A library's body can patch another one that it does not declare as a requirement. The cells that used the
other one have to be replayed before that.
"""

import contextlib
import importlib.util
import sys
from collections.abc import Iterable
from typing import Any

from recell.fingerprint.modules import is_local_module
from recell.formats.instructions import iterate_instructions
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.scope import suspend_tracing


def expand_library_imports(module_names: Iterable[str]) -> set[str]:
    """Return `module_names`, and the loaded packages that the bodies of their unloaded packages import."""
    names = set(module_names)
    for package in set(map(get_package, names)) - sys.modules.keys():
        with suspend_tracing(), contextlib.suppress(Exception):  # The import itself reports any error.
            spec: Any = None if is_audited(package) else importlib.util.find_spec(package)
            instructions = iterate_instructions(_read_code(spec.loader, package)) if spec else ()
            imported = (get_package(item.argval) for item in instructions if item.opname == "IMPORT_NAME")
            names.update(name for name in imported if name in sys.modules and not is_audited(name))
    return names


def _read_code(loader: Any, package: str) -> Any:
    """For a local module, `loader.get_code` counts as an execution."""
    if is_local_module(package):
        return compile(loader.get_source(package), loader.get_filename(package), "exec", dont_inherit=True)
    return loader.get_code(package)
