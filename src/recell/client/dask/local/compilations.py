"""Repeats in the client the lasting effect of a task's numba compilations.

numba turns a function's globals into constants when it compiles. Under Dask's threads that happens to the
caller's own function, whose later calls then ignore new values of those globals.
"""

import contextlib
import sys
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from recell.client.task_records import list_records, write_record

if TYPE_CHECKING:
    from recell.client.batch import Batch

# A process that has not imported it has neither compiled nor serialized a numba function.
_ADAPTER = "recell.fingerprint.adapters.numba"


@contextlib.contextmanager
def report_compilations() -> Iterator[None]:
    """In a task, record which user functions the body compiles, and for which argument types."""
    if adapter := sys.modules.get(_ADAPTER):
        adapter.new_compilations.clear()
    yield
    if adapter := sys.modules.get(_ADAPTER):
        for compilation in sorted(adapter.new_compilations):
            write_record("compilation", compilation)


def freeze_compiled_globals(batches: "Iterable[Batch]") -> None:
    """Freeze the globals of the functions that the executed or reused tasks of `batches` compiled."""
    if adapter := sys.modules.get(_ADAPTER):
        stderrs = {effects.stderr for batch in batches for effects in list(batch.effects.values())}
        adapter.freeze_globals(
            {tuple(item) for text in stderrs for item in list_records("compilation", text)}
        )
