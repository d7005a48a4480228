"""A task does not see the notebook's change to a core library, and no notice says so.

Trigger: `netCDF4.default_fillvals["f4"] = -999`, then an edit to -1. The task's mean includes the missing value.
Cause: tracing/options/tasks.py `capture_options` sends only OPTION_STORES, and client/library_notices.py
  `LibraryNotices.check_modules` leaves out the core.
--control makes the assignment in the task.
"""

from harness import IS_CONTROL, Run, compare_with_reference

SETTING = 'netCDF4.default_fillvals["f4"] = FILL_VALUE'
TASK = f"""
@recell.task
def compute_mean(values):
    {SETTING if IS_CONTROL else "pass"}
    return float(np.ma.masked_equal(values, netCDF4.default_fillvals["f4"]).mean())
print(compute_mean.submit([10.0, 21.0, -1.0, -999.0]).result())
"""
compare_with_reference(
    *(
        Run(
            [
                "import netCDF4, numpy as np, recell",
                f"FILL_VALUE = {value}\n{'' if IS_CONTROL else SETTING}",
                TASK,
            ]
        )
        for value in (-999, -1)
    ),
    refusal_pattern="netCDF4",
)
