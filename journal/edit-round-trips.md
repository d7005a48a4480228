# The round trips of an edit

## Problem

Each restored cell looked itself up twice, fetched its observations, walked its blobs, read its task list, looked its tasks up and loaded its record, in sequence.
Each executed cell took about ten more requests. On one machine that hides behind imports; a client 30 ms away paid 4 s more for the heatwave edit.

`unshare -rn python -m benchmarks.round_trips` puts a delaying proxy between the client and the store nodes, since this kernel has no netem. Its count is the time that a delay of 200 ms adds, divided by 200 ms.
It includes 4 round trips to connect (TCP, TLS, the hello, the routes) and one to close the session. The machine was shared, at loads of 30 to 100, which moves a count by several round trips.

| Edit | Before | After |
| --- | --- | --- |
| `recell run`, 6 cells, 2 executed | 55 | 27 |
| `recell run`, heatwave example, 15 cells, 7 executed | 158 | 70 |
| A new kernel, 6 cells | 53 | 37 |
| A live kernel, 2 executed cells | 19 | 17 |

"Before" is one edit at each delay, and "After" the faster of two. At 30 ms the heatwave edit took 11.0 s against 7.0 s without a delay before, and 6.9-7.8 s against 4.4-6.7 s afterwards.
The versions were not timed alternately, so only the counts are comparable.

**The target of 12 for one map is missed.** Restoring is now a constant number of round trips; executing and saving a cell is not.

## Each change

These are counted from a log of the client's requests, not timed separately.

| Change | Round trips that it removes |
| --- | --- |
| [Proofs](cell-proofs.md) | A restored cell's confirmation: from up to 5 to 1 |
| A cell's second lookup, its proof, its record and its observations go together | A restored cell in a kernel takes 3, where it took 5 to 7 |
| `recell run` does that for all cells at once | The heatwave edit's 8 restored cells, with their read sets: 8, where all of restoring took 63 |
| The notebook's invalidated positions join the cell's lookup | 1 for each executed cell |
| A cell's upload, the confirmation of its links and the listing of its read sets go together. The client knows its own nodes' children. | 2 to 3 for each executed cell with stored contents |
| A new execution proposes its verdict without reading it first | 1 for each executed cell with several read sets |
| The commit knows its own manifest, and confirms the new tasks during the upload | 6 to 2 |
| The name's permission is checked beside the read of its head | 1 |

## The hint

The plan was to take the last checkpoint as the hint, but a colleague's first edit has none. Each `CELL_READS` entry already holds the dependencies of the first execution with that read set, and those give its
fingerprint with no chain through earlier cells. The checkpoint adds the executions that are not the first. A wrong guess falls back to the cell's own lookup.

The batch is looked up twice in sequence, which is [the race rule](cell-races.md) for all cells at once. It only ever answers with a hit: a miss, a marker or an archived entry is asked again.
It is dropped at the first miss or execution, because a forced cell can replace the task of a cell below it. A kernel does not batch across cells, since a user may invalidate between two of them.

## What remained

[Exchanges](exchanges.md) have removed most of this since. An executed cell took its lookup, the upload, the publication and a second listing of its read sets, and 3 more if its source has several read sets. A map added 5: its lookup, the function's upload, the submission,
the question whether a missed task was invalidated, and the upload of its task list.

| Option, not built | Why not |
| --- | --- |
| Saving cells behind the later ones | It would remove 3 to 6 for each executed cell. But a cell that then loses its race has been used by later cells, whose files and output cannot be taken back. It needs a rule for which cells may run ahead, such as those that write no file. |
| One request that a store node expands into the publication and both listings | Sound, and 2 fewer for each cell, but the nodes would have to know the layout of cell keys. |
| Sending the first requests with the TLS hello | 2 fewer for each process. |

## Independent test

The [scenarios of the proofs](cell-proofs.md#independent-test) and those of [record checks](record-checks.md#independent-test), except the faults of workers, passed again with the batches.
So did a restored cell that removes or replaces an input of a later cell whose check had started early, and a store that 0.3.0 wrote.

The read sets are now listed before a long upload ends, so the check before a publication can miss a rival with a new read set. By reading the code, the listing after the
publication and the rival's verdict still give one winner. That order was not run with a slow upload.
