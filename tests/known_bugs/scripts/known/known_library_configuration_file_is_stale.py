"""An edit of a library's file under ~/.config reruns nothing.

Trigger: ~/.config/dask/dask.yaml gets another `array.chunk-size`, which changes the numbers of a seeded Dask
generator, and   ~/.config/matplotlib/matplotlibrc another `hist.bins`.
Cause: tracing/recording/policy.py `PathPolicy._is_application_state` ignores both files, and
libraries/option_stores.py takes   the values at import as the defaults.
--control leaves the files unchanged.
"""

from harness import IS_CONTROL, Run, compare_with_reference

RUN = Run(
    [
        "import dask.array as da\nfrom matplotlib.figure import Figure",
        "print(da.random.default_rng(1).integers(100, size=1000).sum().compute())",
        "print(Figure().subplots().hist(range(40))[0].max())",
    ]
)
WRITE = "cd ~/.config; echo 'array: {{chunk-size: {0}KiB}}' > dask/dask.yaml; echo 'hist.bins: {0}' > matplotlib/matplotlibrc"  # noqa: E501
compare_with_reference(
    "mkdir -p ~/.config/{dask,matplotlib}", WRITE.format(2), RUN, WRITE.format(2 if IS_CONTROL else 4), RUN
)
