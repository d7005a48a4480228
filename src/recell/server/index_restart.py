"""Restarts a store node whose index is damaged, because only a start verifies and rebuilds the index."""

import contextlib
import logging
import os
import sys
import time
from collections.abc import Callable, Iterator

from recell.storage.table import CorruptIndexError, UnreadableIndexError

# Damage that recurs sooner indicates failing hardware, so the node stays down.
MIN_RESTART_INTERVAL = 3600.0

_RESTART_TIME_VARIABLE = "_RECELL_INDEX_RESTART_TIME"

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def restart_on_index_damage(is_stop_requested: Callable[[], bool]) -> Iterator[None]:
    """Execute this process's command again, under the same pid, if the block raises CorruptIndexError."""
    last_restart_time = float(os.environ.pop(_RESTART_TIME_VARIABLE, "-inf"))
    try:
        yield
    except UnreadableIndexError:
        # The next start clears an index that is still unreadable, so an operator checks the disk first.
        raise
    except CorruptIndexError as error:
        if is_stop_requested() or time.time() - last_restart_time < MIN_RESTART_INTERVAL:
            raise
        _logger.error("restarting to verify and rebuild the index: %s", error)
        environment = {**os.environ, _RESTART_TIME_VARIABLE: str(time.time())}
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
