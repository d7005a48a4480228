"""Finds the variables that a task changes for an import, although its process has made that import."""

import sys
import traceback

from recell.fingerprint.modules import is_user_module
from recell.formats.errors import RecellError
from recell.formats.module_names import get_package
from recell.tracing.environment.library_graph import VERSIONLESS_PACKAGES, pending_imports
from recell.tracing.scope import suspend_tracing

# By package, a variable that its import read, and that changed before the running task imported the package.
late_variables: dict[str, str] = {}
# The variables that the running task has set or removed, other than through the import of a library.
changed_variables: set[str] = set()
_importing_packages_by_variable: dict[str, set[str]] = {}


def record_variable_read(name: str) -> None:
    """Record that the imports in progress on this thread depend on the variable `name`."""
    frames = (
        frame for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_code.co_name == "<module>"
    )
    packages = {get_package(str(dict.get(frame.f_globals, "__name__"))) for frame in frames}
    _importing_packages_by_variable.setdefault(name, set()).update(packages - VERSIONLESS_PACKAGES)


def record_variable_change(name: str) -> None:
    if packages := _importing_packages_by_variable.get(name):
        late_variables.update(dict.fromkeys(packages - _list_user_imports(), name))


def check_late_variables() -> None:
    """Raise RecellError if the task that just ran imported one of the packages in `late_variables`."""
    if packages := late_variables.keys() & _list_user_imports():
        name = late_variables[package := min(packages)]
        raise RecellError(
            f"The task set the environment variable {name} and then imported {package}, but its worker had "
            f"already imported {package} with the earlier value. Set {name} before submitting the task"
        )


def _list_user_imports() -> set[str]:
    with suspend_tracing():
        return {get_package(name) for importer, name, _ in pending_imports.copy() if is_user_module(importer)}
