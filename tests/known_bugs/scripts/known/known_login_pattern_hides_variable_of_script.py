"""A script's variable is no input if its name matches a pattern for login variables.

Trigger: each job of a SLURM array runs a notebook whose own script reads SLURM_ARRAY_TASK_ID, so all get the first
member's   number. Scientific names match too: TEMP, TEMPERATURE_PROXY, OCEAN_COLOR_BAND, TERMINAL_VELOCITY and
HISTORICAL.   docs/inputs.md says that these count if "user code reads them by name".
Cause: tracing/environment/programs.py `find_variable_subjects` drops the names that `is_session_variable` matches.
--control uses MEMBER_INDEX.
"""

from harness import IS_CONTROL, Run, compare_with_reference

NAMES = [
    "SLURM_ARRAY_TASK_ID",
    "TEMP",
    "TEMPERATURE_PROXY",
    "OCEAN_COLOR_BAND",
    "TERMINAL_VELOCITY",
    "HISTORICAL",
]
NAMES = ["MEMBER_INDEX"] if IS_CONTROL else NAMES
compare_with_reference(
    *(f"echo 'echo $((10 * ${name}))' > member-{index}.sh" for index, name in enumerate(NAMES)),
    *(Run([f"!bash member-{index}.sh" for index in range(len(NAMES))], dict.fromkeys(NAMES, value)) for value in "12"),
)
