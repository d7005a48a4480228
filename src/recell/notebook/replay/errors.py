"""The error with which a replay gives way to a real execution."""

import contextlib
from collections.abc import Iterator, Sequence

from recell.formats.errors import ContentMissingError
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.state import Origin
from recell.tracing.hooks.faults import record_fault
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import send_instruction, state


class ReplayError(ContentMissingError):
    """The saved executions `origins` cannot be brought back, so their cells have to execute.

    `reason` completes the sentence "The cell cannot be replayed, because ...".
    """

    def __init__(self, reason: str, origins: Sequence[Origin] = ()) -> None:
        subject = (
            f"Cell {origins[0].index} cannot be replayed"
            if origins
            else "The cell may differ from a fresh run"
        )
        super().__init__(f"{subject}, because {reason}")
        self.reason, self.origins = reason, list(origins)


class UnavailableInputError(ReplayError):
    """This site lacks an input of the cell, so executing it would not help either."""


class DatasetVersionError(ReplayError):
    """The saved values of `origins` would read another version of a file than their originals."""


class RepeatedImportError(ReplayError):
    """The local modules of `origin` are not as it left them. `module_names` are those that were imported."""

    def __init__(self, reason: str, origin: Origin, module_names: list[str]) -> None:
        super().__init__(reason, [origin])
        self.module_names = module_names


def set_removal_protection(*, is_enabled: bool) -> None:
    """While it `is_enabled`, the supervisor renames the files that the running cell removes (cleanup.py)."""
    if state.view is not None and not state.staging_directory:
        send_instruction(Note(NoteKind.KEEP_REMOVED_FILES if is_enabled else NoteKind.ALLOW_REMOVALS))


@contextlib.contextmanager
def record_engine_errors() -> Iterator[None]:
    """Record an error of restoration as a fault, because the cell whose read caused it may catch it."""
    try:
        yield
    except ReplayError:  # `Replayer.failure` keeps those that matter.
        set_removal_protection(is_enabled=True)
        raise
    except Exception as error:
        record_fault(VolatileReason(type(error).__name__, VolatileKind.RESTORATION_ERROR))
        raise
