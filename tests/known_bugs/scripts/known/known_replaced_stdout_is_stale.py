"""Text that an expensive cell prints into a replaced `sys.stdout` is lost or stale.

Trigger: `sys.stdout = io.StringIO()`; a cell of over 1 s prints a number, which is then edited; a later cell reads it.
Cause: notebook/libraries/internal_writes.py `InternalWrites.end_cell` only suspects the change, and
  notebook/libraries/cell_libraries.py `_find_usage` drops suspicions unless the cell is cheap.
--control makes the cell cheap.
"""

from harness import IS_CONTROL, SLEEP, Run, compare_with_reference

CELLS = ["import io, sys, time", "original = sys.stdout\nsys.stdout = io.StringIO()"]
READERS = ["text = sys.stdout.getvalue()\nsys.stdout = original", "print('captured', text.strip())"]
compare_with_reference(
    *(Run([*CELLS, f"print({value})" + ("" if IS_CONTROL else SLEEP), *READERS]) for value in (1, 2))
)
