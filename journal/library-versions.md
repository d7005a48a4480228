# Supporting two years of scientific libraries

## Problem

Only the newest libraries were tested, while a cluster's environment is often a year or two old. With every library at a
release of 2024 or January 2025, 158 of 712 selected tests failed. Most had one of a few causes.

| Cause | Effect | Decision |
| --- | --- | --- |
| msgspec 0.19 decodes memoryviews with the wrong shape | Every run crashed | Require 0.20. Nothing in a notebook pins it |
| IPython before 9.8 advances `execution_count` after a cell | Cell numbers were off by one | Require 9.8. ipykernel 7, already required, is about as new |
| IPython 9.8 loads its completer at start-up, which adds an "error" warning filter | numpy's own filters then entered task fingerprints, but only if numpy was imported and not deferred. One rewritten file reran 120 of 120 tasks | Ignore the shell's filter |
| An extension type without `__mro__` | Task processes crashed | Fixed in the library watch |
| numpy 1.26 pickles a generator without its seed sequence | `spawn` gave a wrong answer after a restore | A reducer |
| matplotlib before 3.11 cannot reopen a figure | A cell after a restored one failed | Create the figure's manager |
| Zarr 2 has another store class, reads metadata again on loading, and holds an uninitialized array | Values could not be saved, or had unstable digests | Reducers of its own |
| Zarr 2 probes each file before replacing it | A cell that wrote a store executed again | Two adapters in the tracer |
| Dask 2025 ignores a scheduler's `persist` method | Every block was loaded into the kernel | Wrap `dask.persist` |
| xarray 2024.11 has no `backends.writers` | The guard against overwriting a lazy input was absent | Hook both modules |

## Dask before 2025.5

I expected optional imports to be enough for Dask 2025.1, and most graphs then ran. But a task's changes to its arguments were
lost, which is a wrong answer, and a notebook over Zarr computed 12 blocks instead of 4. These releases therefore keep
Dask's own schedulers, so only whole cells are reused.

## A false alarm

Two results differed from the reference in their last digit. IPython puts the packages of `VIRTUAL_ENV` on its path, so the
reference had run with another pandas and numpy. `.ci/run` unsets the variable.
