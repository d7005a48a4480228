"""A task gets only part of a library change, so it applies the change twice or fails.

Promise: BRIEF-3, TASK-3. The README advises to apply settings inside the task.
--repeated-setup: a cell and the task call an idempotent setup function, and the task's list gets its item twice.
--repeated-patch: that function wraps another once, and the task fails with RecursionError.
  The control calls it only in the task.
--saved-original: a cell keeps `pd.read_csv` as `pd._read_csv` for its wrapper. The task fails with AttributeError.
  The control keeps it in a global.
Cause: `_is_setting` in tracing/library_state/assignments.py sends the list or wrapper, but not the private flag or
the saved original that belongs to it.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library, select_case

LIBRARY = """
offsets, _has_offset, _original_convert = [], False, None
def convert(value): return value + sum(offsets)
def convert_rounded(value): return round(_original_convert(value))

def enable_kelvin():
    global _has_offset
    if not _has_offset:
        _has_offset = True
        offsets.append(273)

def enable_rounding():
    global _original_convert, convert
    if _original_convert is None:
        _original_convert, convert = convert, convert_rounded
"""


def build_setup_steps(call):
    task = f"@recell.task\ndef convert(value):\n    {call}\n    return units.convert(value)"
    cells = ["import recell, units", "pass" if IS_CONTROL else call, task, "print(convert.submit(1.5).result())"]
    return [install_library("units", LIBRARY), Run(cells)]


ORIGINAL = "read_csv" if IS_CONTROL else "pd._read_csv"
PANDAS_CELLS = [
    "import io, pandas as pd, recell",
    f"{ORIGINAL} = pd.read_csv\npd.read_csv = lambda source: {ORIGINAL}(source, low_memory=False)",
    "print(recell.task(lambda: pd.read_csv(io.StringIO('a')).shape).submit().result())",
]
CASES = {
    "--repeated-setup": build_setup_steps("units.enable_kelvin()"),
    "--repeated-patch": build_setup_steps("units.enable_rounding()"),
    "--saved-original": [Run(PANDAS_CELLS)],
}
compare_with_reference(*select_case(CASES))
