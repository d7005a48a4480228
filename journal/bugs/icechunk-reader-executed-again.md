# An edit below the reader of an Icechunk dataset executed that reader

**Trigger.** `xr.open_zarr(session.store)`, an expensive cell that computes from it, and an edit of a threshold in a cell that uses the dataset too.

**Cause.** The store has native state, so the dataset was not saved. Its replay gave other values, and every later reader executed.

| Option | Outcome |
| --- | --- |
| Trust every pickle of Icechunk | Not built. That of a repository in memory has no data, and a remote one may have credentials. |
| List Icechunk as a library without hidden state | Not built. A writable session and its store share native state, which only the library's lineage replays in order. |
| **A reducer for a read-only session on a local directory** | Chosen. Its bytes are a path, settings and the id of an immutable snapshot. Any other layout of those bytes keeps the earlier behaviour. |

The path is saved relative to its root. A repository in memory cannot be serialized at all now, so its Dask steps run in the kernel.

**Result.** A threshold edit of a five-cell notebook went from 3 executed cells and 1 replay, in 6.7 s, to 1 executed cell, in 2.4 s. One run each, on a shared machine.

**Found on the way.** The saved store names only recell's adapter, so its readers did not depend on Icechunk's version. The same held for a numpy scalar: `print(repr(total))`
stayed restored under another numpy. An adapter now counts as its library among a cell's versions.

**Tests.** `tests/reruns/cases/icechunk.toml`, with Icechunk 1.1 and 2.6, and `tests/identity/test_package_use.py`.

**Left.** Writable sessions, remote repositories and virtual chunks. The last have credentials for each container, in a layout that differs between releases.
