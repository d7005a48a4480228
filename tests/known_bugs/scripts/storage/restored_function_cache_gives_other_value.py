"""A restored cell loses the entries of a `functools.cache`, so a seeded notebook gives a wrong answer.

Trigger: a cached function draws from the seeded `random` or `numpy.random` module and returns a number. One cell
calls it, and a later cell calls it with the same argument. After an edit of the later cell, the earlier one is
restored with an empty cache, so the later call draws again. No fault and no GC is involved.
Cause: `list_stateful_entries` (fingerprint/function_caches.py) drops immutable entries unless `_reads_outer_data`,
which treats any imported library as stateless.
Control: the edited notebook runs without an earlier run.
"""

from harness import IS_CONTROL, get_last_line, run_case

SOURCES = [
    "import functools\nimport numpy as np\nnp.random.seed(0)",
    "@functools.cache\ndef draw_perturbation(member):\n    return np.random.normal()",
    "baseline = [15 + draw_perturbation(member) for member in range(3)]",
]
LAST_SOURCE = "print([round(%d + draw_perturbation(member) - baseline[member], 3) for member in range(3)])"


def compare_outcomes(workspace):
    edited_sources = [*SOURCES, LAST_SOURCE % 17]
    if not IS_CONTROL:
        workspace.require_notebook("analysis", [*SOURCES, LAST_SOURCE % 16])
    run = workspace.require_notebook("analysis", edited_sources)
    print(run.stderr, end="")
    return get_last_line(workspace.run_script("\n".join(edited_sources))), get_last_line(run)


run_case(compare_outcomes)
