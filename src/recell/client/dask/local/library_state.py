"""Without a `Client`, Dask's tasks share the caller's libraries, with all that the caller changed in them."""

import logging
from collections.abc import Set

from recell.client.dask.local.semantics import has_client
from recell.fingerprint.library_objects import find_changed_packages
from recell.formats.errors import SerializationError


def check_library_state(packages: Set[str]) -> None:
    """Raise SerializationError if a function that uses `packages` would miss such a change on a worker."""
    if not has_client() and (changed := find_changed_packages(packages)):
        raise SerializationError(
            f"the notebook changed the state of {', '.join(sorted(changed))}, which workers do not have "
            "(open a Client() if the function does not need it)"
        )


def check_log_handlers(encoding: bytes) -> None:
    """Raise SerializationError if the root logger, or one named in a function's `encoding`, has a handler."""
    loggers = [
        logger for name, logger in logging.root.manager.loggerDict.items() if name.encode() in encoding
    ]
    handlers = [handler for logger in (logging.root, *loggers) for handler in getattr(logger, "handlers", ())]
    if not all(isinstance(handler, logging.NullHandler) for handler in handlers):
        raise SerializationError(
            "a function uses logging, and workers do not have this process's handlers "
            "(open a Client() if the function does not need them)"
        )
