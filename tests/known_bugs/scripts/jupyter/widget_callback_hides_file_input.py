"""A file that a widget callback read into a `functools.cache` is no input of the cell that later hits the cache.

Trigger: browse years with `interact` over a cached loader, then run a cell that loads one of those years. After that
file changes, a new kernel and `recell run` restore the old answer.
Cause: notebook/executor.py, `Executor.capture_idle_changes`. File accesses between cells are not traced, and the
reason "ran between cells" is added after `ModuleState.inherit_cached_inputs`, so the cache entry has no inputs and
is not volatile.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import functools\n@functools.cache\ndef load_year(year):\n    return float(open(f'{year}.txt').read())",
    "import ipywidgets\nipywidgets.interact(lambda year: print(load_year(year)), year=(2001, 2002));",
    "print(load_year(2002))",
]


def get_results(site):
    site.write_file("2001.txt", "14.0")
    site.write_file("2002.txt", "14.5")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    reply = kernel.execute_cells(SOURCES[:2])
    if not IS_CONTROL:
        kernel.move_slider(reply, 2002)
    kernel.execute_cells(SOURCES[2:], 3)
    kernel.stop_kernel()
    site.write_file("2002.txt", "17.0")
    actual = {"recell run": site.run_notebook()[0].splitlines()[-1]}
    actual["new kernel"] = site.start_kernel().execute_cells(SOURCES).output
    return dict.fromkeys(actual, "17.0"), actual


run_scenario(get_results)
