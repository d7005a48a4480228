# What tracing cannot observe

The open stale answers of tracing were each checked for a visible trigger. Where there is one, the work now gets a coarser input or is volatile.
The rest are limits in the manual. Those with only a failed attempt, or an untried option, have expected failures again (`test_unobserved_changes.py`, `hidden_state.tsv`).
Three other deleted ones now pass: a listing of `~/.config` at import, a descriptor's flags, and a cached font behind an alias.

## A trigger was visible

| Case | Earlier view | Trigger |
| --- | --- | --- |
| [A killed program behind `tee`](bugs/shell-hides-killed-program.md) | The kernel has no exit status | A tracer receives it on every kernel. |
| [Today's date](date-inputs.md) | A timer and a cutoff are the same call | Their uses differ in the source. |
| [A signal's EINTR](bugs/signal-from-process-hides-file.md) | The supervisor never sees the call | The handler runs. |
| [`DirEntry.is_symlink`](bugs/non-link-is-no-input.md) | It needs a link type in every listing | The method can be hooked. |
| [A path from `__file__`](bugs/derived-path-above-notebook.md) | It looks like a literal | The module's source shows the derivation. |
| [The mode of `gzip`'s output](bugs/reused-copy-kept-first-mode.md) | Every data file's mode would be an input | Only a program that calls `fchmod` copies a mode. |

## No trigger is visible

| Case | Argument | The only covering rule, and its cost |
| --- | --- | --- |
| An ignored ENOSPC, quota or read error that passes | A seccomp filter sees a call before it runs, never its result. `/proc/PID/io` counts bytes and calls, not errors. A short file is a valid file. | Stop at the return of each `read` and `write`, with ptrace, on all data. One stop costs 115 µs. |
| Another writer of a cell's output | A file's status does not say who changed it, and the cell's own writes are not intercepted. inotify is local, and merges equal events. | The same interception, or staging every cell's files, which hides them from other programs while the cell runs. |
| A variable whose name a program assembles | `getenv` reads the process's memory, and a shell copies all variables at its start. `eval` is no sign: `conda` and `module` use it in most job scripts. | All variables are inputs of work that runs a program. That was [tried](bugs/assembled-variable-is-missed.md), and colleagues share none of it. |
| File times that compiled or audited code compares | `stat` returns all fields, and HDF5, GDAL and Zarr call it for every file. | Times are inputs of every file read, so touching or copying data reruns everything. |
| A literal path in a binary file, beside the same derived path | The two calls have equal arguments, and the literal may be compressed. | Search all bytes of all inputs, which still misses those. |
| Another host at an immutable server's address | The name is in the bytes sent, under TLS in the handshake. | End the exemption for programs and compiled code, which are its only purpose. |
| `stat` on a native thread older than the tracer | It has no filter, and `stat` moves no counter but CPU time. | Any CPU time counts. That was [tried](bugs/native-thread-stat-is-missed.md), and an idle Arrow pool made cells volatile. |
| FUSE's entry cache, an unflushed map, clocks that disagree | The file system gives every program the same outdated status. | Read all content at each check, or list all chunks at each commit. |

## Failures and modes of reused writes

A hit reproduces content. It creates a missing parent, does not raise `SameFileError`, and below a default ACL keeps the mode of a file that it
replaces. Each of these would need the state of an output as an input. For parents that was [tried](bugs/reused-write-created-its-parent.md), and deleting the
outputs then reran the tasks that made them. No content is wrong in these cases, so they are defined as the meaning of a hit.

## State and identity

Two changes to native state [had a visible trigger](bugs/native-state-change-is-missed.md). These have none that ordinary notebooks lack.

| Case | Argument | The only covering rule, and its cost |
| --- | --- | --- |
| An expensive cell changes a C global, or a descriptor's offset | The first is a write to memory without any call. The second is the effect of every `read`. | Every expensive use is a change. That was [tried](bugs/native-state-change-is-missed.md), and unrelated edits executed expensive cells. |
| A library finds another through an alias of `sys.modules` | It is a lookup in a plain dictionary, by code whose source does not show which dictionary. | Every cell uses every imported library, so each edit replays all their changes. |
| A default `fill_value` that masked arrays share | numpy stores the default at its first read, and shares it with the arrays derived afterwards. In plain Python, a read thus changes what a later assignment does. The assignment is visible, but by then the arrays were saved apart. | Each first read is a mutation. That was [tried](bugs/restored-masked-array-loses-shared-fill-value.md), and adding `values.filled()` executed all later readers. |
| A write to an index's array, and an earlier slice of the index | pandas defines an index as immutable. When the slice is saved, nothing shows that a later cell will write. | All slices of an index are saved as one group, so an edit of one selection executes the others. |
| Identity and locks in a Dask graph | Tasks run in other processes, possibly on another day. | The graph runs in the kernel, without reuse. |

The last three are defined as semantics: content is reproduced, and sharing only where the manual says so.
