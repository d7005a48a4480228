"""After a long loop, a lookup by name misses a notebook variable, and the wrong result is saved.

Trigger: a helper from an earlier cell looks a variable up in `get_ipython().user_ns`, in
`function.__globals__` or in a saved `globals()`, inside a statement that has already made over 2,000 global
accesses (about 700 iterations of a plain loop). The variable is then no dependency of the cell, so editing
it reruns nothing. If its own cell was restored, `get` silently returns the default.
Cause: notebook/variables/access_tracker.py `_stop_observing` makes the namespace a plain dict once
STATEMENT_ACCESS_BUDGET is spent. `handle_code` looks for `_INTROSPECTION_ATTRIBUTES` only in the running
cell's code, and `_load_variables` checks neither the attributes that a loaded function names nor whether a
loaded value is the namespace itself.
Control: the loop has 100 iterations instead of 5,000.
"""

from harness import IS_CONTROL, run_case

ITERATION_COUNT = 100 if IS_CONTROL else 5000
HELPERS = {
    "user_ns": "def get_setting(name, default):\n    return get_ipython().user_ns.get(name, default)",
    "saved_globals": "settings = globals()\ndef get_setting(name, default):\n    return settings.get(name, default)",
}
LOOP = f"""
results = {{}}
for region in ("north", "south"):
    total = 0
    for index in range({ITERATION_COUNT}):
        total += 1
    results[region] = total / {ITERATION_COUNT} * get_setting(f"scale_{{region}}", 1)
print(results)
"""


def run_scenario(workspace):
    expected, actual = [], []
    for name, helper in HELPERS.items():
        for scale in (2, 3):
            workspace.write_notebook(f"{name}.ipynb", [helper, f"scale_south = {scale}", LOOP])
            outcome = workspace.require_success("recell", "run", f"{name}.ipynb")
            print(name, scale, outcome.stderr.splitlines()[2])
            expected.append(str({"north": 1.0, "south": float(scale)}))
            actual.append(outcome.get_summary())
    return expected, actual


run_case(run_scenario)
