"""A task cannot pass `os.path.exists` or `os.path.isfile` to a process pool or to Dask.

Promise: a run gives the results of a fresh run (docs/reruns.md#what-reruns-and-why). All cases passed at e14c2808.
Trigger: a task that uses a library calls `Pool.map(os.path.exists, ...)`, or filters a bag with it (--dask).
Cause: since cd094b24, `import_files._install_hooks` leaves wrappers in `posixpath` whose `__module__` is `genericpath`,
so pickling by name fails.
--class-attribute: `os.remove` as a class attribute receives `self`. Since 1acff789, it is a Python function.
The control uses functions that have no such wrapper.
"""

import sys

from harness import IS_CONTROL, run_scenario

PREDICATE = "os.path.isdir" if IS_CONTROL else "os.path.exists"
POOL_CALL = f"with multiprocessing.Pool(2) as pool: return numpy.sum(pool.map({PREDICATE}, paths))"
DASK_CALL = f"return dask.bag.from_sequence(paths).filter({PREDICATE}).count().compute()"
TASK_CELL = f"""@recell.task
def count_paths(paths):
    {DASK_CALL if "--dask" in sys.argv else POOL_CALL}
print(count_paths.submit(['.', 'absent']).result())"""
CLASS_CELL = f"""class Storage:
    remove_file = {"posix" if IS_CONTROL else "os"}.remove
open('old.txt', 'w').close()
Storage().remove_file('old.txt')
print(1)"""


def get_results(site):
    source = CLASS_CELL if "--class-attribute" in sys.argv else TASK_CELL
    site.write_notebook(["import multiprocessing, os, posix, dask.bag, numpy, recell", source])
    return "1", site.run_notebook()[0]


run_scenario(get_results)
