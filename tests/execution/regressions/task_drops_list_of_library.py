"""A task ignores an item that a cell added to a library's public list.

Promise: docs/identity.md#library-settings-in-tasks.
Trigger: the task can reach, but does not call, a function that appends to the list and resets a private cache.
The control's function resets no cache.
Cause: `is_repeated_by_task` takes that function for an idempotent setup, so the list is not sent.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL

LIBRARY = f"""
offsets, _total = [], None
def add_offset(offset):
    global _total
    offsets.append(offset)
    {"pass" if IS_CONTROL else "_total = None"}
def convert_value(value):
    if not offsets:
        add_offset(0)
    return value + sum(offsets)
"""
REPORT = "print(recell.task(lambda: units.convert_value(1)).submit().result())"
compare_with_reference(
    install_library("units", LIBRARY),
    *(Run(["import recell, units", f"units.add_offset({offset})", REPORT]) for offset in (3, 7)),
)
