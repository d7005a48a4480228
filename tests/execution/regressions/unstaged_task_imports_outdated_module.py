"""A task that appended to a log, and then wrote a module and imported it, got the module's previous version.

The append ends staging, and the task repeated the client's import only if a staged file had other content.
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
