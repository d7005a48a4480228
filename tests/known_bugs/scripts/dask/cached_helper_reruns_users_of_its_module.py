"""An edit of a call of a cached helper reruns later cells that use any other function of its local module.

Promise: BRIEF-2. Commit 3f4243d reused them.
Trigger: a function with `functools.lru_cache` names a library, here numpy, and returns a float.
Cause: fingerprint/function_caches.py `list_stateful_entries` makes all entries of such a function module state, so
each call with new arguments changes the module.
Control: the function uses `math`.
"""

from harness import run_case

MODULE = """import functools, math, numpy

@functools.lru_cache
def compute_root(value):
    return float({}.sqrt(value))

def increment(value):
    return value + 1
"""


def run_scenario(project, is_control):
    (project.recell_directory / "helpers.py").write_text(MODULE.format("math" if is_control else "numpy"))
    results = []
    for value in (1, 2):
        cells = [
            "import helpers, time",
            f"root = helpers.compute_root({value})",
            "time.sleep(2)\ntotal = helpers.increment(7)\nprint('RESULT', time.time())",
        ]
        results += project.run_notebook(cells)
    return "the last cell is reused", "the last cell is reused" if len(set(results)) == 1 else results


if __name__ == "__main__":
    run_case(run_scenario)
