"""Gives tasks what a prologue computed in this worker's batch job (journal/job-prologue.md).

A client cannot know those values, so a task's observations have the states of the client's view.
"""

import os
from collections.abc import Iterable

from msgspec.structs import replace

from recell.formats.trace import Observation, ObservationKind, View
from recell.formats.volatility import VolatileReason
from recell.tracing.environment.job_variables import (
    EXPORTS_VARIABLE,
    JOB_PROLOGUE_VARIABLE,
    PROLOGUE_VARIABLE,
    USER_READ_DETAIL,
    decode_job_assignments,
    get_required_prologue,
)
from recell.tracing.environment.library_inputs import VARIABLE_KINDS, LibraryInputs, unpack_observations
from recell.tracing.environment.variables import (
    get_variable_state,
    is_host_variable,
    is_session_variable,
    select_library_variables,
)
from recell.tracing.recording.access_log import AccessLog, NoteKind

# A task process replaces its environment with the client's, so these are read first.
job_prologue_id = os.environ.get(JOB_PROLOGUE_VARIABLE, "")
_exports = {
    name: os.environ.get(name)
    for name in os.environ.get(EXPORTS_VARIABLE, "").split()
    if not is_host_variable(name)
}
_job_view = View("/", "/", environ=dict(os.environ))
# Login variables and paths into the activated environment are no inputs.
_input_names = {name for name, value in _exports.items() if value is None and not is_session_variable(name)}
_input_names |= _exports.keys() & select_library_variables(_job_view).keys() if _exports else set()
# Whether a packed library observation covers any of a set of variable names.
_library_reads: dict[tuple[Observation, frozenset[str]], bool] = {}


def apply_job_exports(view: View) -> View:
    """Return the view whose environment variables the tasks of `view` get on this worker."""
    if not _has_run_prologue(view):
        return view
    return replace(
        view,
        environ={name: value for name, value in (view.environ | _exports).items() if value is not None},
        replaced_variables={
            name: value for name, value in view.replaced_variables.items() if name not in _exports
        },
    )


def select_changed_names(view: View) -> frozenset[str]:
    """Return the variables that are inputs, and that have other values in this job than in `view`."""
    return frozenset(name for name in _input_names if _exports[name] != view.environ.get(name))


def observe_job_exports(
    log: AccessLog | None, observations: Iterable[Observation], view: View
) -> tuple[list[Observation], list[VolatileReason]]:
    """Return the dependence on the prologue, and the volatile reasons, of a task with `observations`."""
    is_dependent, reasons = bool(log and _may_read_export(log, view)), []
    changed_names = select_changed_names(view)
    for item in observations if changed_names and _has_run_prologue(view) else ():
        if item.kind is not ObservationKind.ENVIRONMENT_VARIABLE:
            is_dependent = is_dependent or _has_library_read(item, changed_names, view)
        elif item.subject.endswith("*"):
            is_dependent |= any(name.startswith(item.subject[:-1]) for name in changed_names)
        elif item.subject in changed_names:
            description = f"read the variable {item.subject}, which job_script_prologue computes in the job"
            reasons.append(VolatileReason(description))
    if not is_dependent:
        return [], reasons
    state = get_variable_state(PROLOGUE_VARIABLE, view.environ)
    return [Observation(ObservationKind.ENVIRONMENT_VARIABLE, PROLOGUE_VARIABLE, state)], reasons


def _has_run_prologue(view: View) -> bool:
    """A job also runs the tasks of notebooks that require no prologue."""
    return bool(job_prologue_id) and get_required_prologue(view) == job_prologue_id


def _may_read_export(log: AccessLog, view: View) -> bool:
    """Return whether another prologue could change a program of `log`, or a variable that user code read."""
    names = {
        note.subject
        for note in log.notes
        if note.kind is NoteKind.VARIABLE and note.detail == USER_READ_DETAIL
    }
    return bool(log.commands or (names and names - decode_job_assignments(view).keys()))


def _has_library_read(item: Observation, names: frozenset[str], view: View) -> bool:
    if item.kind in VARIABLE_KINDS:
        return bool(LibraryInputs(view).select_read_variables(item.kind, item.subject, names))
    if item.kind is ObservationKind.LIBRARIES and (item, names) not in _library_reads:
        members = unpack_observations(item)
        _library_reads[item, names] = any(_has_library_read(member, names, view) for member in members)
    return _library_reads.get((item, names), False)
