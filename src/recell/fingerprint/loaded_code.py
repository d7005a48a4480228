"""Reports the code that a process unpickles, which no analysis before the task's start has seen."""

import importlib
import io
import pickle
import types
from collections.abc import Sequence
from typing import Any, Protocol

from recell.formats.digest import Buffer


class CodeListener(Protocol):
    def add_module(self, module_name: str) -> None: ...

    def add_code(self, code: types.CodeType) -> None: ...


code_listeners: list[CodeListener] = []


def load_pickle(frames: Sequence[Buffer]) -> Any:
    """As `pickle.loads`, but report module objects to `code_listeners`. Those raise no audit event."""
    if not code_listeners:
        return pickle.loads(frames[0], buffers=frames[1:])
    return _ReportingUnpickler(io.BytesIO(frames[0]), buffers=frames[1:]).load()


class _ReportingUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        if (module_name, name) == ("importlib", "import_module"):
            return import_reported_module
        return super().find_class(module_name, name)


def import_reported_module(name: str, package: str | None = None) -> types.ModuleType:
    module = importlib.import_module(name, package)
    for listener in code_listeners:
        listener.add_module(module.__name__)
    return module
