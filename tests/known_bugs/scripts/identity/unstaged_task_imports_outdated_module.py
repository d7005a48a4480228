"""A task that has appended to a log, and then writes a module and imports it, gets the module's previous version.

Symptom: the task writes `parameters.py` with THRESHOLD = 32 and imports it. It returns 30, the value of the previous run, and the
  exit status is 0. ipykernel with plain calls gives 32, and so does recell without the append.
Trigger: any unstaged change, such as a line in a log file, before the task rewrites a local module that it imports.
Cause (read from that journal entry; the control confirms the trigger): the client imports a task's local modules before the task
  starts, and the task repeats an import only if a *staged* file has other content.
--control omits the append.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

APPEND = "pass" if IS_CONTROL else "with open('progress.log', 'a') as log: log.write('started')"
TASK = f"""
import recell
from pathlib import Path

@recell.task
def run_model(threshold):
    {APPEND}
    Path("parameters.py").write_text(f"THRESHOLD = {{threshold}}")
    from parameters import THRESHOLD
    return THRESHOLD
"""

compare_with_reference(
    *(Run([TASK, f"print(run_model.submit({threshold}).result())"]) for threshold in (30, 320)),
    refusal_pattern="parameters",
)
