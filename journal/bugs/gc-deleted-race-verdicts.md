# `gc` deleted race verdicts

**Found by** the independent test of storage, by reading which keys a lookup uses.

**How it showed.** After `gc`, an unchanged, committed notebook restored a colleague's result of a random cell. On a nearly full store, an unchanged
run failed, because it had to publish the verdict again.

**Cause.** A verdict had a key that no checkpoint lists, so only its last use kept it.

**Fix.** The key follows from the cell's entry alone, and the namespace is the variant. GC marks it wherever it marks from a cell entry.

| Option, by reasoning | Why not |
| --- | --- |
| List the verdict in the checkpoint | It misses the verdict against a rival that only its own use keeps. A later lookup could then let that rival win. |
| Derive the old key from the cell's key | That key hashes the namespace, and an archived entry has another one. |
| Keep the kind CELL | An entry that survives by its last use marks its references during the sweep that would delete the verdict. Task entries are swept later. |

I first dropped the verdicts under the old key, expecting every cell to execute again after this release. The independent test of this fix showed the
changed winner on an upgraded store. A lookup now reads both keys in one request, and a checkpoint keeps the old one.

**Tests.** `gc_changes_winner_of_committed_cell.py`, `unchanged_run_fails_on_nearly_full_store.py`, `tests/compatibility/test_race_verdicts.py`, and
`tests/gc/test_rerun_notebooks.py`, which requires that an unchanged run adds no index key after `gc --keep-unused 0s`. Its first version counted all
entries and failed in 4 of 82 cases. The new entries were digests of files, a cache whose failed writes are ignored.

**Cost.** Up to four more marks for each cell entry.

**Not changed.** The markers of `invalidate` last only for the retention. Marking them from checkpoints would also keep each discarded marker,
and with it the invalidated variables, for as long as any notebook has that source. Without its marker, the cell and its listed tasks still execute again.
