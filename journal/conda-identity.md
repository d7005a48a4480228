# conda's native packages in the identity of work

## Problem

Under conda, replacing netlib's BLAS by OpenBLAS leaves numpy's version unchanged. A cell that averages 20 million
`float32` values of 288.15 with `@` printed 313.95 under the first and 288.00 under the second, and recell restored the first.
Before that, no cell ran at all: conda-forge builds Python against glibc 2.17, so `os.memfd_create` is missing. So is
`os.RWF_NOWAIT`, whose absence had silently disabled the stores' reads from the page cache.

## Options

| Option | Outcome |
| --- | --- |
| A digest of all of `conda-meta` | Not built. Installing any package would rerun everything |
| The libraries in `/proc/self/maps` | Not built. They depend on what ran earlier, a restore loads none, and they omit data such as PROJ's grids |
| Hash the libraries that each extension links to | Not built as the rule. conda writes the installation's path into binaries, so equal environments would differ. Links are used only to find the packages behind ctypes and pip's own builds |
| The dependency closure in `conda-meta`, for each distribution | Chosen. It needs no import, and it is what a lock file needs |

Each native package is an entry named `conda:NAME` beside the distributions, so task fingerprints, worker matching,
explanations and bundles needed no change. Environments without conda keep their fingerprints.

- Entries alone miss additions: a record made with a wheel, or before `proj-data` was installed, names no entry that differs.
  The distribution's version therefore carries a digest of its closure.
- The build string counts whole. Its variant (`openblas`, `nompi`) has no fixed position, and a rebuild can carry a patch.
  The price is a rerun after a rebuild that changed nothing.
- Runtimes and network libraries are left out, like the system's C library. conda updates OpenSSL and the certificates on
  every installation, and libnetcdf depends on both. A package that the list does not know counts.

## Cost

An environment with xarray, Dask and matplotlib has 18 MB of records. Only those in a closure are read. CPU time of one run,
with the reading of Python's metadata: 8 ms for numpy (5 conda packages), and 39 ms more for xarray and netCDF4 (22 in all).
