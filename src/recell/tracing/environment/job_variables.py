"""The environment variables that the prologue of a notebook's batch jobs sets (journal/job-prologue.md)."""

import json
import os
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from recell.formats.errors import RecellError
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.programs import find_command_variables
from recell.tracing.environment.variables import (
    get_variable_state,
    is_host_variable,
    is_session_variable,
    select_library_variables,
)
from recell.tracing.recording.access_log import AccessLog, NoteKind

# In a client: the arguments of `recell workers`, as a JSON list.
REQUEST_VARIABLE = "RECELL_BATCH_WORKERS"
# In a client: a JSON object with the values that the prologue assigns for tasks. null unsets a variable.
ASSIGNMENTS_VARIABLE = "RECELL_JOB_ASSIGNMENTS"
# As ASSIGNMENTS_VARIABLE, for session variables. `export PATH=/opt/bin:$PATH` differs between users.
SESSION_ASSIGNMENTS_VARIABLE = "RECELL_JOB_SESSION_ASSIGNMENTS"
# In a client: the id of the prologue, if it may export variables that are not among those assignments.
PROLOGUE_VARIABLE = "RECELL_JOB_PROLOGUE"
CLIENT_VARIABLES = (REQUEST_VARIABLE, ASSIGNMENTS_VARIABLE, SESSION_ASSIGNMENTS_VARIABLE, PROLOGUE_VARIABLE)
# In a job: an id of the prologue and the names of the variables that it exported, separated by whitespace.
EXPORTS_VARIABLE = "RECELL_JOB_EXPORTS"
# The detail of a VARIABLE note if user code found the variable unset.
UNSET_DETAIL = "unset"

# A task process replaces its environment with the client's, so these are read first.
_prologue_id, *_exported_names = os.environ.get(EXPORTS_VARIABLE, "").split() or [""]
_job_values = select_library_variables(View("/", "/", environ=dict(os.environ))) if _exported_names else {}


def encode_job_assignments(assignments: Mapping[str, str | None]) -> dict[str, str]:
    """Return the values of the two variables that hold `assignments`, or "" for one that holds none."""
    groups: dict[str, dict[str, str | None]] = {ASSIGNMENTS_VARIABLE: {}, SESSION_ASSIGNMENTS_VARIABLE: {}}
    for name, value in assignments.items():
        groups[SESSION_ASSIGNMENTS_VARIABLE if is_session_variable(name) else ASSIGNMENTS_VARIABLE][name] = (
            value
        )
    return {name: json.dumps(group, sort_keys=True) if group else "" for name, group in groups.items()}


def _decode_job_assignments(view: View) -> dict[str, str | None]:
    texts = filter(None, map(view.environ.get, (ASSIGNMENTS_VARIABLE, SESSION_ASSIGNMENTS_VARIABLE)))
    return {name: value for text in texts for name, value in json.loads(text).items()}


def observe_job_assignments(task_observations: Iterable[Observation], view: View) -> list[Observation]:
    """Return the dependence on the assignments of work that ran under `view` and used tasks."""
    variable_kind, program_kind = ObservationKind.ENVIRONMENT_VARIABLE, ObservationKind.PROGRAM
    uses_session = any(
        item.kind is program_kind
        or (
            item.kind is variable_kind
            and is_session_variable(item.subject)
            and not is_host_variable(item.subject)
        )
        for item in task_observations
    )
    names = [ASSIGNMENTS_VARIABLE, *([SESSION_ASSIGNMENTS_VARIABLE] if uses_session else [])]
    return [Observation(variable_kind, name, get_variable_state(name, view.environ)) for name in names]


def apply_job_assignments(view: View) -> View:
    """Return the view of the tasks that are submitted under `view`."""
    if not (assignments := _decode_job_assignments(view)):
        return view
    environ = view.environ | assignments
    return replace(view, environ={name: value for name, value in environ.items() if value is not None})


def observe_job_variables(log: AccessLog, view: View) -> list[Observation]:
    """Return the dependence of the task of `log` on the prologue, which may set a variable that it lacked.

    Raise RecellError if the task would have read another value in a job that has run the prologue.
    """
    unset_names = {
        note.subject for note in log.notes if note.kind is NoteKind.VARIABLE and note.detail == UNSET_DETAIL
    }
    unset_names -= _decode_job_assignments(view).keys()
    if prologue_id := view.environ.get(PROLOGUE_VARIABLE):
        # A job also runs the tasks of notebooks that have another prologue.
        if prologue_id == _prologue_id:
            _check_job_exports(log, view)
        elif unset_names:
            name = min(unset_names)
            raise RecellError(
                f"The task read the unset environment variable {name} on a worker that has not run this "
                "job_script_prologue, whose commands may export it. End the prologue with "
                f"`export {name}=VALUE` or `unset {name}`"
            )
    state = get_variable_state(PROLOGUE_VARIABLE, view.environ)
    return (
        [Observation(ObservationKind.ENVIRONMENT_VARIABLE, PROLOGUE_VARIABLE, state)] if unset_names else []
    )


def _check_job_exports(log: AccessLog, view: View) -> None:
    """Raise RecellError if the task of `log` read a variable that this job has and `view` lacks."""
    names = find_command_variables(" ".join(item[1:]).encode(errors="replace") for item in log.commands)
    names.update(note.subject for note in log.notes if note.kind is NoteKind.VARIABLE)
    for name in sorted(names.intersection(_job_values, _exported_names)):
        if _job_values[name] != view.environ.get(name):
            raise RecellError(
                f"The task read the environment variable {name}, which a command of job_script_prologue "
                f"computes inside the job. Tasks get only plain assignments: write `export {name}=VALUE` "
                "there, or set the variable in the task"
            )
