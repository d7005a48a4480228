# Python on a shared file system

## Problem

With site-packages on MooseFS, the xarray edit of a 20-file archive took 27 s instead of 3.5 s. Counted through FUSE, it
made 9,900 requests to the installation. A plain script that imports the same libraries and plots makes 7,400, so removing
recell's own would gain a quarter at most. The requests are serial: the roofline is their number times the round trip,
divided by those in flight.

The set-up is that of [shared-file-checks.md](shared-file-checks.md). The standard library and recell itself were on a
local disk.

## Design

A run saves the list of the files that it examined and read in the installation, under its first cell. The next run, by
anyone, fetches them on 24 threads. Warming the kernel's caches would not be enough, because MooseFS looks up a file again
at each `stat` and NFS at each `open`. The results are kept in memory, and the import system takes them from there.

| Change | Edit, s |
| --- | --- |
| None | 26.6, 27.1, 27.6 |
| Bytecode, the status of sources, shared libraries | 15.6, 15.6 |
| Also absent files, the status of directories, and all package metadata | 9.0, 8.9, 8.7 |

What remains above the local 3.5 s is mostly listings of package directories, the dynamic loader's searches, and the
imports that precede the connection to the cluster. Workers are not covered: each imports once, in its fork server.

A cell may run `pip install` or patch a library, and then import it. The results are therefore dropped when a cell starts
a process or writes into the installation, and after a minute.
