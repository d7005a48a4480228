"""A task iterates a set of integers in another order than the client, so `zip` pairs the wrong values.

Promise: BRIEF-3, TASK-3.
Trigger: the task tests membership in a global set, and iterates the same set through a dictionary.
The control tests membership through the dictionary too.
Cause: `find_unordered_globals` does not see the alias, and `reduce_ordered_set` then drops a reproducible order.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

TASK = f"""
@recell.task
def list_ages():
    assert 2000 in {"config['years']" if IS_CONTROL else "years"}
    return [2020 - year for year in config["years"]]
"""
SETUP = "import recell\nyears = set([2016, 2008, 2000])\nconfig = {'years': years}"
compare_with_reference(Run([SETUP, TASK, "print(sorted(zip(years, list_ages.submit().result())))"]))
