# Checkpointing lazy collections

## Problem

A cell's variables are serialized several times: to detect mutation, to find aliases and to store them. A lazy
xarray variable is its whole Dask graph. For the `anomaly` workload of `benchmarks/xarray_anomaly.py` as a
notebook, a threshold edit took 11.1 s, and a profile put half of that in the canonical serializer.

Computing a collection also fills caches inside it (`_cached_dict`, `has_legacy_tasks`, cached properties of
dataframe expressions). That looked like a mutation, and later cells executed again.

## Options

Single runs on a shared machine at load 20 to 28. The variable has about 20,000 tasks.

| Serialization | The variable | Whole edit |
| --- | --- | --- |
| Canonical serializer on every task | 0.83 s | 11.1 s |
| Plain pickle (not usable: its bytes depend on object identity and on absolute paths) | 0.06 s | |
| Array layers pickled once without a memo, and cached; other objects canonical | 0.17 s | 5.8 s |

The last is in `client/dask/packed_tasks.py`. It assumes that nothing mutates a layer that Dask built from
library functions. A layer that calls user code is not packed, because the user may hold its arguments. A
restored layer stays packed until a computation needs it.

Of the remaining 0.17 s, 0.09 s is the 120 lazily opened files, which grows with the number of files.

## Left as it is

Dask's own blockwise fusion can add an entry to a layer of the collection that it optimizes. After
`compute(scheduler="sync")` on a rolling window, the variable's digest therefore changes. That costs a rerun of
later cells, with their tasks reused. recell's scheduler does not run that fusion.
