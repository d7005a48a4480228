"""A task does not see a setting of an unlisted library, and an edit of the setting reruns no task.

Trigger: `pendulum.set_locale("de")`, then an edit to "fr".
Cause: tracing/options/tasks.py `capture_options` sends only OPTION_STORES; client/library_notices.py only notifies.
--control makes the call in the task.
"""

# requires: pendulum

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

SETTING = "pendulum.set_locale(LOCALE)"
TASK = f"""
@recell.task
def format_month(month):
    {SETTING if IS_CONTROL else "pass"}
    return pendulum.datetime(2020, month, 1).format("MMMM")
print(format_month.submit(5).result())
"""
compare_with_reference(
    *(
        Run(["import pendulum, recell", f"LOCALE = {value!r}\n{'' if IS_CONTROL else SETTING}", TASK])
        for value in ("de", "fr")
    ),
    refusal_pattern="pendulum",
)
