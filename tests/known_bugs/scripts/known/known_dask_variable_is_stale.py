"""A DASK_* variable that changes a result is no input.

Trigger: DASK_SPLIT_EVERY, which sets the order of a floating-point sum, and DASK_ANALYSIS__THRESHOLD, which a cell
reads with   `dask.config.get`, change between runs.
Cause: tracing/environment/variables.py `_SESSION_VARIABLE` exempts them, and libraries/option_stores.py counts
  `dask.config.collect()` among the defaults.
--control sets the same options with `dask.config.set`.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELLS = [
    "print(float(da.from_array(np.array([1e8, 1, -1e8, 1], 'float32'), chunks=1).sum().compute()))",
    "print((np.arange(10) > dask.config.get('analysis.threshold')).sum())",
]
IMPORTS = "import dask, dask.array as da, numpy as np"
compare_with_reference(
    *(
        Run([IMPORTS, f"dask.config.set(split_every={value}, analysis__threshold={value});", *CELLS])
        if IS_CONTROL
        else Run([IMPORTS, *CELLS], dict.fromkeys(("DASK_SPLIT_EVERY", "DASK_ANALYSIS__THRESHOLD"), value))
        for value in "24"
    )
)
