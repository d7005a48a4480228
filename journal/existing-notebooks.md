# Comparing with nbclient on notebooks that others wrote

## Problem

The tests and the fuzzer contain only code that we thought of.

## Method

`python -m benchmarks.existing_notebooks` runs each notebook cold, unchanged, and after inserting `pass` into random cells. It
compares text and PNG outputs with nbclient's. Cells that differ between two nbclient runs are left out, which still lets a
random cell with few possible outputs through (one spectral clustering plot).

The notebooks were those of the xarray developers' [xarray tutorial](https://github.com/xarray-contrib/xarray-tutorial) (eb0d5d0)
that need no network, and some from Jake VanderPlas's
[Python Data Science Handbook](https://github.com/jakevdp/PythonDataScienceHandbook) (d662314), on Python 3.12.

## Findings, all fixed

| Finding | Cause |
| --- | --- |
| `da.rio` raised `AttributeError` after a restore | Only xarray's plugin scan in a restored cell had imported rioxarray. |
| `import hvplot.xarray` raised `KeyError` | Watching a library's state imported further modules. |
| A cell tagged `raises-exception` ended the run | Its error was a `SyntaxError`. |
| A `guvectorize` function cost 4 s per Dask block | Each task compiled it again. |
| A module from another directory reran its cell every time; `%timeit` depended on unrelated variables | Not recorded. |

## Last run (e2077f5)

Of 2,600 outputs of 40 xarray notebooks, 4 differed. All are one cell, where recell shows what tasks print and
`dask.distributed` does not. Ten executions had no edit as their cause: five help requests, one cell that lists the directory
that it fills, and four readers of a rebuilt Dask array.

In total nbclient took 455 s, and recell 481 s cold and 87 s unchanged. That is one run on a loaded machine.
