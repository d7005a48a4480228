# `map` dropped items beyond `len`

**Found by** the independent test of tasks.

**Trigger.** `task.map(frame)` over a DataFrame with 2 rows and 5 columns.

**Effect.** It gave 2 results instead of 5.

**Cause.** The task count came from `len` for any sized iterable.

**Fix.** Only built-in containers, RefLists and exact NumPy arrays are measured. Everything else is zipped row by row.

**Cost.** Other iterables, such as a Series, are captured one item at a time, as generators are.

**Test.** `tests/execution/regressions/map_drops_items_beyond_len.py`.
