"""The environment variables that the prologue of a notebook's batch jobs sets (journal/job-prologue.md)."""

import json
import os

from msgspec.structs import replace

from recell.formats.errors import RecellError
from recell.formats.trace import View
from recell.tracing.environment.variables import select_library_variables
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind

# In a client: the arguments of `recell workers`, as a JSON list.
REQUEST_VARIABLE = "RECELL_BATCH_WORKERS"
# In a client: a JSON object with the values that the prologue assigns for tasks. null unsets a variable.
ASSIGNMENTS_VARIABLE = "RECELL_JOB_ASSIGNMENTS"
# In a job: an id of the prologue and the names of the variables that it exported, separated by whitespace.
EXPORTS_VARIABLE = "RECELL_JOB_EXPORTS"

# A task process replaces its environment with the client's, so these are read first.
_prologue_id, *_exported_names = os.environ.get(EXPORTS_VARIABLE, "").split() or [""]
_job_values = select_library_variables(View("/", "/", environ=dict(os.environ))) if _exported_names else {}


def apply_job_assignments(view: View) -> View:
    """Return the view of the tasks that are submitted under `view`."""
    if not (assignments := view.environ.get(ASSIGNMENTS_VARIABLE)):
        return view
    environ = view.environ | json.loads(assignments)
    return replace(view, environ={name: value for name, value in environ.items() if value is not None})


def check_job_exports(log: AccessLog, view: View) -> None:
    """Raise RecellError if the task of `log` read a variable that this job has and `view` lacks."""
    if not (_exported_names and _prologue_id in view.environ.get(REQUEST_VARIABLE, "")):
        return  # The job also runs the tasks of notebooks that have another prologue.
    for name in _job_values.keys() & _exported_names:
        if Note(NoteKind.VARIABLE, name) in log.notes and _job_values[name] != view.environ.get(name):
            raise RecellError(
                f"The task read the environment variable {name}, which a command of job_script_prologue "
                f"computes inside the job. Tasks get only plain assignments: write `export {name}=VALUE` "
                "there, or set the variable in the task"
            )
