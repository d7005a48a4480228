# Identifying local modules, and recording imports

## Local modules

A read of a local module is its name and a search path. The path was that of the cell's end, so the check could reach another file.

| Option | Outcome |
| --- | --- |
| Record the loaded file's path | Rejected: a new file earlier on the temporary path would be missed, and an absolute path checks the original from a copy. |
| Record the search path at each load, and resolve it without `sys.modules` | Chosen. If it does not lead to the loaded file, the file's own directory is recorded. A temporary absolute entry, as `%run` adds, becomes relative unless the cell spells it out. |
| Put the path in the pickle of a module | Rejected: an editable install is elsewhere for each colleague, so all its users would rerun. |

A later `import config` gets whatever an earlier cell loaded. It therefore reads the setting `module config`, the digest of the loaded source.

## Imports

| Option | Outcome |
| --- | --- |
| A setting with a digest of each library's import inputs | Rejected for libraries: which cell first imports one depends on the process, so the setting would vary and rerun everything below. Chosen for local modules with an unserializable global, whose imports are always traced. |
| Later users inherit the observations | Chosen for libraries. An extra observation that still holds reruns nothing. The record has only subjects; the states come from the cell's own observations, which an export already redacts. |
| Attribute an access to every import in progress | Tried. With the optional libraries installed, xarray and cf_xarray then depended on `.numba_config.yaml`, and colorcet on `matplotlibrc`. It now counts for the innermost package, and the graph of imports does the rest. |
| Make all of matplotlib's user styles inputs of its import | Rejected: a colleague with one personal style would share no cell that uses matplotlib. |
| Preload no library that touches a relative path | Rejected: numba tests for `.numba_config.yaml`. A worker instead repeats the test in the task's directory, and stops preloading only if the answer differs. |

Importing the audited libraries, intake and icechunk in one cell gave a few probes, of absent paths, and no listing: those of astropy, bokeh, intake,
matplotlib, numba, panel (`./cache`), pyogrio and Zarr. `pkg_resources` is exempt, because it lists every entry of `sys.path`, and each new output file would rerun its users.
That exemption is reasoned: the package was not installed here.

The aim was one record, made by the tracer. There are still three makers, because a fork server and a preload server run no tracer. They share the rule,
not the code. A wrong guess: intake's catalog directory is listed on first use, not at import, so the listing of a library's own directory now counts at any time.

## Not covered

- A worker does not see what native code reads during a preloaded import, nor the imports of xarray's backend plugins that it makes while listing them.
- For audited packages, a worker records only relative paths and the home directory. Other paths are the worker's hardware and system libraries, which the client could not confirm.
- A deferred import that happens after an executed cell has changed the import's file finds the new file.
- A library that lists the notebook's directory at import, as `pkgutil.iter_modules()` does, reruns its users when a file appears there.
