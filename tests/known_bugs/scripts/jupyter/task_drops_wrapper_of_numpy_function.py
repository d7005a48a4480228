"""A task silently ignores the notebook's wrapper of a numpy function, although it adopts one of a pandas function.

Promise: BRIEF-3. docs/identity.md: tasks adopt a substituted function that can be serialized. No notice is given here.
Trigger: `numpy.nanstd = functools.partial(numpy.nanstd, ddof=1)`. The control wraps `numpy.std` instead.
Cause: the wrapper holds the original dispatcher, which is no longer importable under its name. `pack_settings`
suppresses that SerializationError, so the setting is neither sent nor part of the task's identity.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import functools, numpy, recell\n"
    f"numpy.nanstd = functools.partial(numpy.{'std' if IS_CONTROL else 'nanstd'}, ddof=1)",
    "@recell.task\ndef compute_spread(values):\n    return float(numpy.nanstd(values))",
]


def get_results(site):
    expected = site.start_kernel("python3").execute_cells([*SOURCES, "print(compute_spread([1, 2, 3]))"]).output
    site.write_notebook([*SOURCES, "print(compute_spread.submit([1, 2, 3]).result())"])
    return expected, site.run_notebook()[0]


run_scenario(get_results)
