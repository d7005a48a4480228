"""A script's task iterates a set of strings in another order, so `zip` pairs the wrong values.

Trigger: a script with a hash seed other than 0, which is Python's default, zips a set with the task's list of results.
Cause: fingerprint/set_order.py `reduce_ordered_set` leaves the order out if `_has_reproducible_hashes` is false.
--control sets PYTHONHASHSEED=0.
"""

from harness import IS_CONTROL, Run, compare_with_reference

SCRIPT = """
import recell

@recell.task
def read_heights(stations):
    return [int(name[1:]) for name in stations]

stations = {f"s{height}" for height in range(1, 9)}
print(sorted(zip(stations, read_heights.submit(stations).result())))
"""
compare_with_reference(
    Run([SCRIPT], {"PYTHONHASHSEED": "0" if IS_CONTROL else "random"}, interface="script"),
    refusal_pattern="PYTHONHASHSEED|order",
)
