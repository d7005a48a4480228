"""Items that are added to a restored set iterate in another order than in a fresh run.

Trigger: a cell removes most years from a set. An edited cell adds one and takes the first three.
Cause: fingerprint/set_order.py `_build_set` keeps the order of the items, but not the size of the hash table.
--control sorts the set.
"""

from harness import IS_CONTROL, Run, compare_with_reference

FIRST_CELL = "years = set(range(1950, 2020))\nfor year in range(1950, 2016):\n    years.discard(year)"
FUNCTION = "sorted" if IS_CONTROL else "list"
compare_with_reference(
    *(Run([FIRST_CELL, f"years.add({year})\nprint({FUNCTION}(years)[:3])"]) for year in (1940, 1941))
)
