# Saving lazy arrays by layer

## Problem

A lazy xarray variable is its whole Dask graph, and a cell's variables are serialized several times: to detect mutation, to find
aliases and to store them. Over 2,500 files, `celsius = dataset.tas - 273.15` took 2.5 s, against 0.01 s in plain Python, and an
edit waited 12 s for its first task. The limit for such a cell is Dask's own time, plus one pass over the tasks that it adds, plus
one durable write of about 5 ms.

## Options

| Serialization | Outcome |
| --- | --- |
| The canonical serializer on every task | 0.83 s for a variable of 20,000 tasks. |
| Plain pickle | 0.06 s, but its bytes depend on object identity and absolute paths. |
| Materialized layers pickled once, inside the variable | 0.17 s. This was release 0.1. Each lazily opened file still cost 0.75 ms in every serialization, and a regular expression erased the tokens of layer names from the pickle, also where a name was data. |
| recell's own translated form of each layer | Not built. Translation copies the dictionaries of legacy tasks, so a later change to the `kwargs` of `map_blocks` would be lost, and other schedulers would need the tasks rebuilt. |
| One index of all layers in each variable | Not built: about 3 MB per variable at 10,000 files. |
| Packs of layers in the store, and a list of segments in the variable | Chosen. |

## Results

`python -m benchmarks.lazy_variables --workers 8`, on a machine at load 30 to 55. Seconds; first runs are single runs.

| | Release, 2,500 files | Now, 2,500 files | Now, 10,000 files | Plain Python, 10,000 files |
| --- | --- | --- | --- | --- |
| An elementwise cell | 2.5–3.6 | 0.04–0.09 | 0.10–0.14 | 0.01–0.03 |
| A cell that adds a reduction | 2.3–3.7 | 0.16–0.19 | 0.58–0.71 | 0.19–0.27 |
| Edit, until its first task | 12.7, 11.9 | 3.3, 3.0 | 3.6, 3.4, 3.6 | |
| Whole edit | 16.9, 16.1 | 6.7, 6.4 | 16.7, 16.5, 16.5 | |

Saving an elementwise layer takes 7 ms of that cell; the rest is not profiled. Saving a reduction of 40,000 blocks takes 0.18 s.
The cells therefore miss twice the plain time plus 50 ms, by 0.02 to 0.26 s. A separate path for block keys gained nothing, and was removed.

### Against ipykernel

Plain Python was the wrong reference for a kernel. Both kernels opened the 10,000 files, and then ran each cell of the benchmark
alternately, seven times, at load 50 to 160. Seconds, as the median and range. The allowance is twice ipykernel's median plus 50 ms.

| Cell | ipykernel | recell | Allowance |
| --- | --- | --- | --- |
| `celsius` | 0.037 (0.032–0.044) | 0.120 (0.096–0.172) | 0.124 |
| `mean` | 0.416 (0.332–1.124) | 0.622 (0.552–0.743) | 0.882 |
| `anomaly` | 0.076 (0.061–0.085) | 0.172 (0.149–0.196) | 0.202 |
| `score` | 0.409 (0.372–1.032) | 0.667 (0.608–0.704) | 0.868 |
| `is_hot` | 0.036 (0.027–0.046) | 0.122 (0.110–0.149) | 0.122 |
| `hot_days` | 0.442 (0.309–1.387) | 0.628 (0.560–0.685) | 0.934 |

Reductions meet it. Two elementwise cells are at the limit, and their slower runs miss it. Before the change below, the kernel's
samples were 54% the cells' own code, 19% writing layers, and 16% waiting for the store.

| Writing the layers of a reduction of 40,000 blocks | CPU time, s |
| --- | --- |
| Several calls for each key | 0.17 (0.14–0.18) |
| Packing a key's indices with one `struct` call. Rejected. | 0.17 (0.17–0.18) |
| One loop for each list of keys, with cached index codes. Chosen; the bytes are the same. | 0.14 (0.10–0.16) |
| The limit: C's `pickle`, which cannot replace the names | 0.02 |

An elementwise cell waits for the store three times: for its packs, its variables and its index entry. Uploading the first two
together was not built.

## Decisions

- **What may be cached.** A packed layer is wrong if the notebook later changes an object in it. Exposing every container would
  cost four objects per block of xarray's `map_blocks`, and exposing none loses `weights[0] = 7`. Reference counts tell the two apart. An
  extra reference can only expose an object needlessly. The first version exposed every file, because the serializer's own temporary
  state held a second reference.
- **Names.** The writer knows which strings are keys, and replaces only those. A layer's name still counts if it calls an unlisted
  function or exposes an object, because `(a + 1) - (b + 2)` and `(a + 1) - (a + 2)` would otherwise be equal for random `a` and `b`.
- **One entry for inner layers.** Dask copies its table of layers in each operation, so a stub for each of 80,000 layers would make
  every operation of an edit pay for all files. Graphs of up to 256 new layers keep their table as it was.
- **`Dataset._close`** led to every file by a second path. A chunked dataset now closes xarray's read-only files instead.
- **Stored arrays are task arguments as they are.** Not loading and serializing them again saves 1.6 s of CPU time at 2,400 files.

Dask's 5,600 array tests were run with every compared array saved and loaded, and with tiny limits for inner layers and windows.
5,415 passed. Four fail because of that harness, which replaces the scheduler and copies closures. Two expect a warning to be raised as
an error, and one fails in its set-up; those three were not compared with a run without recell.
