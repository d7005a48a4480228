"""The environment variables that the prologue of a notebook's batch jobs sets (journal/job-prologue.md)."""

import json
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.variables import get_variable_state, is_host_variable, is_session_variable

# In a client: the arguments of `recell workers`, as a JSON list.
REQUEST_VARIABLE = "RECELL_BATCH_WORKERS"
# In a client: a JSON object with the values that the prologue assigns for tasks. null unsets a variable.
ASSIGNMENTS_VARIABLE = "RECELL_JOB_ASSIGNMENTS"
# As ASSIGNMENTS_VARIABLE, for session variables. `export PATH=/opt/bin:$PATH` differs between users.
SESSION_ASSIGNMENTS_VARIABLE = "RECELL_JOB_SESSION_ASSIGNMENTS"
# In a client: the id of the prologue, if it may export variables that are not among those assignments.
PROLOGUE_VARIABLE = "RECELL_JOB_PROLOGUE"
# In a client: the names of those other variables that libraries may read, separated by spaces.
COMPUTED_NAMES_VARIABLE = "RECELL_JOB_COMPUTED_NAMES"
# In a client: an `InheritedVariables`, as JSON.
INHERITED_VARIABLE = "RECELL_JOB_INHERITED_VARIABLES"
CLIENT_VARIABLES = (
    REQUEST_VARIABLE,
    ASSIGNMENTS_VARIABLE,
    SESSION_ASSIGNMENTS_VARIABLE,
    PROLOGUE_VARIABLE,
    COMPUTED_NAMES_VARIABLE,
    INHERITED_VARIABLE,
)
# In a job: the id of its prologue, and the names of the variables that it changed, separated by whitespace.
JOB_PROLOGUE_VARIABLE = "RECELL_JOB_PROLOGUE_ID"
EXPORTS_VARIABLE = "RECELL_JOB_EXPORTS"
# In a job: the id of the `SLURMCluster` or `PBSCluster` that it belongs to.
JOB_CLUSTER_VARIABLE = "RECELL_JOB_CLUSTER_ID"
JOB_CLUSTER_OPTION = "--job-cluster-id="
# The detail of a VARIABLE note if user code read the variable.
USER_READ_DETAIL = "user"


class InheritedVariables(msgspec.Struct, array_like=True, frozen=True):
    """The `names` of the library variables in the shell whose job reported the exports of `commands_id`.

    That report lacks an export which changed nothing there. It `is_complete` for a shell with equal values.
    """

    commands_id: str
    names: list[str]
    is_complete: bool


def decode_inherited_variables(view: View) -> InheritedVariables | None:
    text = view.environ.get(INHERITED_VARIABLE)
    return msgspec.json.decode(text, type=InheritedVariables) if text else None


def encode_job_assignments(assignments: Mapping[str, str | None]) -> dict[str, str]:
    """Return the values of the two variables that hold `assignments`, or "" for one that holds none."""
    groups: dict[str, dict[str, str | None]] = {ASSIGNMENTS_VARIABLE: {}, SESSION_ASSIGNMENTS_VARIABLE: {}}
    for name, value in assignments.items():
        groups[SESSION_ASSIGNMENTS_VARIABLE if is_session_variable(name) else ASSIGNMENTS_VARIABLE][name] = (
            value
        )
    return {name: json.dumps(group, sort_keys=True) if group else "" for name, group in groups.items()}


def decode_job_assignments(view: View) -> dict[str, str | None]:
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
    if not (assignments := decode_job_assignments(view)):
        return view
    environ = view.environ | assignments
    return replace(view, environ={name: value for name, value in environ.items() if value is not None})


def get_job_cluster_id(request: str) -> str:
    """Return the id of the cluster whose value of REQUEST_VARIABLE is `request`, or ""."""
    options = (item for item in json.loads(request or "[]") if item.startswith(JOB_CLUSTER_OPTION))
    return next(options, "").removeprefix(JOB_CLUSTER_OPTION)


def get_required_prologue(view: View) -> str:
    """Return the id of the prologue that a worker must have run for the tasks of `view`, or ""."""
    return view.environ.get(PROLOGUE_VARIABLE, "")
