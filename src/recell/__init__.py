"""A replay engine for notebooks whose cells fan out large distributed computations."""

from recell.libraries.import_hooks import call_after_import as _call_after_import

# `recell run` imports this module twice, so it avoids even the import of `typing`.
TYPE_CHECKING = False

if TYPE_CHECKING:
    from typing import Any

    from recell.client.dask.scheduler import dask_get as dask_get
    from recell.client.executor import Executor as Executor
    from recell.client.failures import TaskError as TaskError
    from recell.client.file import File as File
    from recell.client.refs import Ref as Ref
    from recell.client.refs import RefList as RefList
    from recell.client.session import connect as connect
    from recell.client.task import Task as Task
    from recell.client.task import put as put
    from recell.client.task import task as task
    from recell.fingerprint.custom_serializers import register_serializer as register_serializer
    from recell.formats.errors import QuotaExceededError as QuotaExceededError
    from recell.formats.errors import RecellError as RecellError
    from recell.notebook.checkpoint_mapping import load_checkpoint as load_checkpoint

# Each name is imported on first use, because start-up is part of every wait.
_MODULES = {
    "Executor": "client.executor",
    "File": "client.file",
    "QuotaExceededError": "formats.errors",
    "RecellError": "formats.errors",
    "Ref": "client.refs",
    "RefList": "client.refs",
    "Task": "client.task",
    "TaskError": "client.failures",
    "connect": "client.session",
    "dask_get": "client.dask.scheduler",
    "load_checkpoint": "notebook.checkpoint_mapping",
    "put": "client.task",
    "register_serializer": "fingerprint.custom_serializers",
    "task": "client.task",
}
__all__ = list(_MODULES)


def __getattr__(name: str) -> "Any":
    if name not in _MODULES:
        raise AttributeError(f"module 'recell' has no attribute {name!r}")
    import importlib

    return getattr(importlib.import_module(f"recell.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return __all__


def _observe_numba(module: object) -> None:
    """A script may compile a function before its first task, which needs the globals of that time."""
    from recell.tracing.hooks.numba_compiler import install_numba_hooks

    install_numba_hooks()


_call_after_import("numba", _observe_numba)


def _observe_dataset_files(module: object) -> None:
    """A script may open a dataset and replace its file before its first task."""
    from recell.tracing.hooks.libraries import install_file_manager_hook

    install_file_manager_hook()


def _is_imported_by_name() -> bool:
    """Return whether the importer names this package itself. recell's own processes import a submodule."""
    import sys

    frame = sys._getframe(1).f_back
    while frame and frame.f_code.co_filename.startswith("<frozen importlib"):
        frame = frame.f_back
    return frame is not None and __name__ in frame.f_code.co_names


if _is_imported_by_name():
    from recell.formats import initial_directory as _initial_directory  # noqa: F401
    from recell.tracing.library_state.script_watch import start_script_watch as _start_script_watch

    _call_after_import("xarray.backends.file_manager", _observe_dataset_files)
    _start_script_watch()
