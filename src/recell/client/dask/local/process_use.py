"""Observes, in a task, how a call uses the process that Dask's threads would share with the caller.

The task records what the call changed, so that any client that reuses its result can decide whether to make
the call itself. If the submitting client would, the task fails instead, which saves nothing and stops its
dependants. None of this is part of the task's identity, so a seed or a `Client` reruns no other call.
"""

import builtins
import contextlib
import enum
import io
import os
import random
import resource
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

from recell.client.dask.local.mutation import MUTATION_REASON, MutationError
from recell.client.dask.local.process_resources import observe_resources
from recell.client.task_records import list_records, write_record
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.locations import locate_output
from recell.tracing.scope import is_recording, make_absolute, state, suspend_tracing

_KEY_LENGTH = 624
SEEDED_DRAW_REASON = (
    "a function draws random numbers after the notebook seeded a global generator "
    "(open a Client() if it may ignore the seed)"
)
_RESOURCE_REASON = "a function takes a lock or uses memory:// files, which tasks do not share"
_FILE_UPDATE_REASON = (
    "a function that could mutate an argument or a variable also modifies a file in place, so it cannot be "
    "tried on a copy first (open a Client() if it may mutate a copy)"
)


class ProcessPart(enum.IntFlag):
    SETTINGS = 1  # The environment, the working directory and the open figures.
    GENERATORS = 2  # The global generators of `random` and `numpy.random`.
    RESOURCES = 4  # Locks and `memory://` files.


class SharedProcess(NamedTuple):
    """What a client without a `Client` shares with its calls: some `parts`, and the levels of its loggers."""

    parts: int
    log_levels: tuple[tuple[str, int], ...]

    def explain_conflict(self, changed_parts: int) -> str:
        """Return why a call that changed `changed_parts` must run in the client, or ""."""
        conflicts = changed_parts & self.parts
        if conflicts & ProcessPart.RESOURCES:
            return _RESOURCE_REASON
        return (
            MUTATION_REASON if conflicts & ProcessPart.SETTINGS else SEEDED_DRAW_REASON if conflicts else ""
        )


def read_changed_parts(stderr: str) -> int:
    """Return the parts of its process that the task with this `stderr` changed."""
    return next((int(parts) for (parts,) in list_records("process", stderr)), 0)


@contextlib.contextmanager
def observe_process(shared: SharedProcess | None) -> Iterator[None]:
    """Record which parts the body changes. Raise MutationError if one is `shared`, even if it raises."""
    settings, environment, generators = _read_settings(), _read_environment(), _read_generators()
    child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    parts = 0

    def record_resource_use() -> None:
        nonlocal parts
        parts |= ProcessPart.RESOURCES.value
        if shared and (reason := shared.explain_conflict(parts)):
            raise MutationError(reason)  # Before the body changes what the lock protects.

    try:
        with observe_resources(record_resource_use):
            yield
    finally:
        if child_usage != resource.getrusage(resource.RUSAGE_CHILDREN):
            write_record("subprocess", [])
        present = _read_environment()
        changes = environment.items() ^ present.items() if environment != present else ()
        variables = {os.fsdecode(name) for name, _ in changes}
        # The client sets the variables that a library sets on import when it imports that library.
        is_changed = settings != _read_settings() or not variables <= state.replaced_variables.keys()
        parts |= ProcessPart.SETTINGS * is_changed
        parts |= ProcessPart.GENERATORS * _have_generators_changed(generators)
        if shared and (reason := shared.explain_conflict(parts)):
            raise MutationError(reason)
        if parts:
            write_record("process", [parts])


@contextlib.contextmanager
def forbid_file_updates() -> Iterator[None]:
    """Fail before the body opens a file to modify it in place, which would remain if the call is repeated."""
    original, refusals = io.open, []

    def open_file(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if ("a" in mode or {"r", "+"} <= set(mode)) and not isinstance(file, int) and _is_shared_file(file):
            refusals.append(file)
            raise MutationError(_FILE_UPDATE_REASON)
        return original(file, mode, *arguments, **options)

    previous = builtins.open
    builtins.open = io.open = open_file
    try:
        yield
    finally:
        builtins.open, io.open = previous, original
        if refusals:  # The body may have caught the first error.
            raise MutationError(_FILE_UPDATE_REASON)


def _is_shared_file(file: Any) -> bool:
    path = make_absolute(file)
    if state.view is None or not is_recording() or is_covered(path, {"/dev", *state.view.ignored_paths}):
        return False
    return locate_output(path) == path


def _read_settings() -> list[object]:
    pyplot = sys.modules.get("matplotlib.pyplot")
    with suspend_tracing():
        return [os.getcwd(), pyplot.get_fignums() if pyplot else []]


def _read_environment() -> dict[bytes, bytes]:
    return dict(vars(os.environ)["_data"])


def _have_generators_changed(initial_states: list[Any]) -> bool:
    states = _read_generators()
    # If the body imported `numpy.random`, its generator is at the end of its key until the first draw.
    new_positions = [position for _, (position, *_) in states[len(initial_states) :]]
    return states[: len(initial_states)] != initial_states or new_positions not in ([], [_KEY_LENGTH])


def _read_generators() -> list[Any]:
    states: list[Any] = [random.getstate()]
    if module := sys.modules.get("numpy.random"):
        _, key, *position = module.get_state()
        states.append((key.tobytes(), position))
    return states
