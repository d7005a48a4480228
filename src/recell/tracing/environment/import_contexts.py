"""Running code around each import, to separate the changes of an import from those of its caller."""

import importlib._bootstrap
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from importlib.machinery import ModuleSpec
from typing import Any


def observe_imports(create_context: Callable[[ModuleSpec], AbstractContextManager[None]]) -> None:
    """Load each module that the calling thread imports from now on inside `create_context(spec)`."""
    bootstrap: Any = importlib._bootstrap
    load_module, thread_id = bootstrap._load_unlocked, threading.get_ident()

    def load_observed_module(spec: ModuleSpec) -> Any:
        if threading.get_ident() != thread_id:
            return load_module(spec)
        with create_context(spec):
            return load_module(spec)

    # `warnings` skips frames of such a file, so a module's warnings still point at its importer.
    code = load_observed_module.__code__
    load_observed_module.__code__ = code.replace(co_filename="<frozen importlib._bootstrap>")
    bootstrap._load_unlocked = load_observed_module
