# `gc` deleted the value behind `pickle.dumps(ref)` in a checkpoint of 0.2.0

**Found by** the independent test of the operator's tools, as a lead.

**Symptom.** After an upgrade and `gc`, the Ref from `pickle.loads` of an old checkpoint's variable had no content.

**Cause.** [Links for such bytes](ref-in-pickled-bytes.md) are added when a value is saved, and saved values are immutable.

**Fix.** For a cell record without `cell_version`, `gc` and `export` stream each group of variables, and keep whatever has the form of a pickled
stored content. Each match is scanned in turn, which covers task results and `put` values: the entries of those releases are never reused, so a variable is the
only way to them. A false match names no blob, so it keeps nothing.

| Option | Outcome |
| --- | --- |
| Scan only groups of up to 2 MiB | The first fix. It lost the Refs in larger groups and in stored task results. |
| Scan once and save the links | Not built. It needs a new kind of entry with its own collection, for data that only shrinks. |
| Scan everything in each cycle | Chosen. Starting the pattern with a literal byte took it from 130–136 to 1,096–1,216 MB per CPU second on 64 MiB of random bytes (three runs each, shared machine). |

Pickle protocols below 3 encode the bytes as text. The scan decodes both forms (`test_scan_finds_the_contents_of_a_ref_and_a_list_under_every_protocol`).

**Nested tasks.** Those releases saved nothing that relates a parent to its tasks, so GC cannot tell them from a script's. This release never looks them up, and a value
that a parent returned is linked.

**Limit.** Old bytes that a new cell saves again get no link.

**Test.** `tests/compatibility/test_pickled_refs.py`, on a store that 0.2.0 wrote.

**Cost.** Each cycle reads all values of those runs until they are pruned. A whole cycle was not measured.

**Independent test.** Against an in-memory store, the scan found a Ref at each of 47 offsets around a chunk boundary and a batch boundary. Eight values of 64 MiB had a peak of 320 MiB
of Python allocations (one run). A missing chunk ended the scan of its value without an error, so the Refs in the rest of that value were not kept.
The scan now skips missing blobs (`test_scan_finds_the_refs_beside_a_missing_chunk`). Aborting the cycle was rejected: one lost chunk of an old run would stop
the collection of the whole store, and the values of a thin import are missing by design.
