# Leads that suggested lost results

The independent tests of the cluster, storage, bundles and the operator's tools left leads without a script.
[file-loss-leads.md](file-loss-leads.md) has those about users' files.

## Tried on real processes

Each ran once, on one machine, unless the row says otherwise.

| Lead | Trial | Outcome |
| --- | --- | --- |
| Clock steps | Six steps, to offsets of up to 60 days either way, on one or all store nodes, a worker and the client, through a preloaded `clock_gettime`. After each: commit, `prune`, `gc` with both retentions, edit, `fsck`. | No loss, and no task executed again. etcd's clock was not stepped. By the code, a forward step shortens the retention of unreferenced results and of kernels' pins. |
| `cluster restart` during `gc` | Three restarts, each during a cycle that reclaimed 20,004 entries | Each cycle finished, and 10,000 live results were reused |
| `export` after an index loss | One copy, a compacted log, the index deleted | The values load. The export has 0 tasks, warns that two cells will execute again, and verifies. |
| etcd faults during an import | All members killed; a member and a store node killed | Both imports finished, and were intact after `gc` |
| A network partition during an import | One store node cut off for 12 s | The import finished, and was intact after `gc` |
| An interrupted drain onto a nearly full disk | 2 MiB free, twice, and 200 MiB | The drain waits, and the node is `draining`. Nothing was lost. With 2 MiB, one of two reads did not succeed within its 20 s; the cause was not recorded. |
| `--from-cell` on a damaged checkpoint | A bit flipped in a variable's only copy | The commit is refused |
| The embedded store's index is corrupt | A bit flipped in each page while it was stopped | The next run reused every task |
| A worker's GC epoch between a lease and its report | Twice: the worker paused with a lease, its client interrupted, `gc`, then a new run beside a `gc` loop. | The checkpoint loads after another `gc`, and `fsck` is clean. The code no longer resets the epoch to 0. |
| An attached bundle on a failing S3 server | 168 MB on SeaweedFS. The server was paused during the copy, then its connections were reset. `gc` ran in each state. | The run stayed pending. `import --wait` finished after the server returned, and the values were intact without it. |
| An index near 1 GiB | 300,000 entries grew the index to 1.25 GB, past LMDB's first map size. Then SIGKILL and a restart. | Every entry was returned unchanged |
| The scheduled 6-hour cycle | Three store nodes restarted with their clocks 20 days ahead | One cycle ran by itself. It kept a checkpoint and a script's reused results, and reclaimed unused ones. |
| Kernels' pins are not in the backup | An idle kernel, a restore, `gc --keep-unused 0s` | **Lost a value.** [Fixed](bugs/restore-drops-kernel-pins.md). |

## Fixed as bugs

| Lead | Bug |
| --- | --- |
| A flipped version in the newest pack | [flipped-pack-version](bugs/flipped-pack-version.md) |
| A backup that precedes a prune, or the end of an import | [restore-adds-collected-runs](bugs/restore-adds-collected-runs.md), [restore-attaches-finished-import](bugs/restore-attaches-finished-import.md) |
| A Ref that an object pickles | [ref-in-nested-pickle](bugs/ref-in-nested-pickle.md) |
| A deleted import, or base of one, that is still in use | [notebook-of-absent-import](bugs/notebook-of-absent-import.md), [gc-cancelled-needed-import](bugs/gc-cancelled-needed-import.md), [gc-removed-import-of-running-notebook](bugs/gc-removed-import-of-running-notebook.md) |
| `invalidate` and `gc` during an export | [invalidate-empties-unfinished-export](bugs/invalidate-empties-unfinished-export.md) |
| A delayed commit of a deleted name | [delayed-catalog-requests](bugs/delayed-catalog-requests.md) |
| An expired registration that never resets | [expired-kernel-stops-committing](bugs/expired-kernel-stops-committing.md) |
| Unmounted disks that form an empty cluster | [remounted-disks-erased](bugs/remounted-disks-erased.md) |
| Use times at an idle exit | [uses-were-not-durable](bugs/uses-were-not-durable.md) |
