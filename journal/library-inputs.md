# What libraries import, search for and read

## Problem

The environment was the closure of declared requirements, plus loaded extras. Installing `bottleneck`, upgrading an
undeclared plugin or changing `GDAL_*` gave stale answers. A library asks once, often while a fork server preloads it,
and keeps the answer, so observing only the running work misses it.

## Design

Hooks that stay active between observations build a graph from each library to the modules, entry point groups and
variables that it asked for. Work depends on what is reachable from its modules.

The first version had one node per package. It was sound, but too wide:

| Work | One node per package | Final |
| --- | --- | --- |
| numpy only, in a process that also loaded scipy | scipy, charset-normalizer and 4 absent modules | numpy |
| An xarray read of netCDF | 37 distributions and 29 absent modules | 12 and 5 |

- Lazily imported subpackages (`numpy.f2py`, `dask.distributed`) passed their imports on to the whole package. For eight
  common packages they are now separate nodes.
- numpy's `add_newdoc` imports its caller's module, which made numpy depend on scipy.
- xarray imports every backend to list them, and Dask, pint and sparse for `isinstance`. Installing cfgrib would have rerun
  all netCDF work.

Any other library keeps the wide rule. A task carries the set as one observation of about 600 bytes, so that a client
validates it once per map. Wider observations would have made mixed clusters fail, because a client rejects the result of a
worker with other optional packages. The rejected task is now resubmitted with those versions as requirements.

## Variables that compiled code reads

| Option | Verdict |
| --- | --- |
| The whole environment | No two logins would share a result. |
| Interpose `getenv` | Needs C code, or a Python callback in threads that must not take the GIL. Not built. |
| A table of prefixes | Misses a group's own model. Kept for common wheels, where it costs nothing. |
| Search the constants of the binary and its shared libraries for the names that are set | Chosen. |

The observation names the binary, not the variables, so one that is set later is found too. It carries a digest of all the
variables as a hint, and an unchanged environment needs no search. A variable that a library sets during its import counts
with its earlier value; otherwise a fresh kernel would never match.

## Absolute paths in tasks

With `DATA = Path.cwd() / "data"`, or a data root at another mount, every task had other arguments for a colleague.

| Option | Verdict |
| --- | --- |
| Make every path under a root relative | Stale for `crc32(path)` as a seed, or `len(path)`. |
| Also search the result for the directory | Still stale for both. |
| Prove from bytecode that the path only reaches calls that open it | Chosen, together with that search. |

Capturing 40,000 such arguments takes 155 ms, against 28 ms as plain strings. A notebook that spells out its own directory
keeps literal arguments: its copy passes the same strings, and making them relative would turn its hits into misses. The
submitting cell always reruns in another directory, because its paths may be literals from a configuration file.
