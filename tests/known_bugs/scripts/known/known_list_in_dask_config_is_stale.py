"""A write through a variable to a list that `dask.config` also holds is lost.

Trigger: a cell of over 1 s calls `dask.config.set(years=years)`. A later, edited cell appends to `years`.
Cause: libraries/option_stores.py `OptionStore.set_options` restores a copy, and a variable that an option holds is
  replayed only for a cheap cell (notebook/variables/cell_variables.py, `_list_held_objects`).
--control makes the cells cheap.
"""

from harness import IS_CONTROL, SLEEP, Run, compare_with_reference

DELAY = "" if IS_CONTROL else SLEEP
CELLS = ["import dask, time", "years = [1990]\ndask.config.set(years=years);" + DELAY]
compare_with_reference(
    *(Run([*CELLS, f"years.append({year})" + DELAY, "print(sum(dask.config.get('years')))"]) for year in (1, 2))
)
