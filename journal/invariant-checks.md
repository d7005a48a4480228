# Checks of invariants that held only by convention

A design review listed invariants that no code checked.

| Invariant | Check | Cost |
| --- | --- | --- |
| A checkpoint's references are saved. | The store node confirms the manifest before the transaction, unless the commit carries it or an import may hold it. | None for an edit, whose commit carries its manifest. Otherwise one request between store nodes, and none of the client. |
| A change of a run also writes its ref or the merge key. | `CatalogCache` refuses any other transaction. | A pass over the written keys |
| Each lost task entry is in a change log. | None. | |

The first check also stops the race that `test_race_loses_data_without_its_guard[commit_needs_session]` provokes, so that test now disables both guards.
Confirming the manifest's links too would make each commit wait for every store node that holds one, so I left it to the client.

## Confirming one task of each proof

The review proposed to look up one random task whenever a proof is accepted. Choosing it needs the cell's task tree, which is what a proof spares.

| Tasks | Tree | Decoding, three runs on a shared machine | Chance to find one lost entry |
| --- | --- | --- | --- |
| 1,000 | 79 kB | 0.1 to 0.4 ms | 0.1% |
| 1,000,000 | 79 MB | 195 to 284 ms | 0.0001% |

Each edit would also take two more sequential round trips, for the tree and the lookup. A sample inside the proof would need one, but would always be the same task.
The cell's values do not depend on those entries, so a missed loss shows only when a later call executes the task again.

`fsck` visits every task of every checkpoint, and would be the place for a complete check. It cannot yet tell a lost entry from one that is in another namespace, since it marks
each task under both, and it reports neither.
