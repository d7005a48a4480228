# Checking a checkpoint's lazy values by what they read

## Problem

An independent test found 18 ways in which a value from `load_checkpoint` gave other numbers than its run, or could not be loaded. The guards
were denylists over a graph's objects: a bare user function was traced, a string that named a file was checked, and a created directory was
taken to be complete. `numpy.vectorize`, a callable object or `delayed(np.load)` passed them all. The same guards refused valid values after
any unrelated change, because they compared every file that any Dask cell had read.

## The rule

An input that the run observed must have that state, and any other must be provably older than the commit (`client/recorded_files.py`). Three
mechanisms apply it, and an allowlist (`client/dask/graph_data.py`) chooses among them. Whatever is not listed is traced.

| Source | Mechanism | Why not a tracer |
| --- | --- | --- |
| Local Zarr, xarray's netCDF, h5py | The object checks each read, and carries its check in pickles | They are the main job's sources, and must keep any scheduler and need no worker |
| `read_csv`, `read_parquet` | Their files are checked before and after | Dask's planner reads Parquet footers in the client, and answers `len` without a task |
| Everything else | The observations of its tasks: files, probes, listings, links, URLs, variables | |

## Telling the loaded steps from the caller's

Tasks fuse both, and a caller may compare a checkpoint with newer files.

| Option | Outcome |
| --- | --- |
| Exempt the paths that only the caller's part names | The earlier guess. Removed. |
| Compute the loaded part first, and give its blocks to the caller's scheduler | Not built. It saves every block of a large array, and loses a dataframe's column pushdown. |
| After a mismatch, compute the needed loaded blocks alone, and see whether they read that input | Chosen. An unchanged computation pays nothing. The outputs go to a sink, so none is fetched. It asks whether the input is read at all, so a file that was written back in between is still refused. |

## Conversions

The checks are found through the identity of a layer or expression, which hooks pass on at each conversion. A test of 30 conversions showed
that this fails open: `dd.from_dask_array`, `to_dask_dataframe`, `clone`, `dask.optimize` of an xarray object and every use of a bare graph gave new values.
More hooks fixed the first four. For the rest, and for conversions that nobody has thought of, each traced task is wrapped in a mark that raises.
Only recell's translation removes it, and only inside a checked computation. A missing hook is now an error.

The matrix of sources, wrappers and changes found one more fault, which was as old as the Zarr check: an optimized graph under `recell.dask_get` sent the
stored frames of a source to its tasks, without the binding.

## Ages

- **The clock.** The reader measures a network mount's offset with one temporary file. Assuming 5 minutes, as the digest cache does, was rejected because
  a server in the wrong time zone is hours off. Refusing read-only mounts was rejected because that is where archives are. They get a margin of a day.
- **The path.** Each entry must have an old change time, or lie in a directory with one. Otherwise a directory may have been swapped. The earlier test, a change
  time that differs from the modification time, is defeated by one `touch` inside. It remains only for the notebook's directory and those above it, which
  always change. Any other directory needs a file that still has the signature that the run recorded.
- **A wrong guess** was to require such a file always. A restored cell keeps the signatures of its first execution, so a copied or rewritten store would
  have been refused even after another run. It is required only under a root that is not the run's, which `Run.root_ids` now shows.
- **Absence.** A chunk is absent only if the run saw that, or its directory is old. Completeness of a created directory cannot be proved, because
  a batch job may fill it between two cells. So an earlier checkpoint's chunks of fill values are refused once the store is overwritten.

## Left open

A `numpy.memmap` or a netCDF4 handle outside Dask is checked only when it loads, so a later overwrite in place shows through. Their reads call no Python code.
The only fix would be a private copy of each file, which may be hundreds of gigabytes; it was not built. An opened `ZipStore`, which was suspected too, is never saved.
