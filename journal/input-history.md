# Input history

## Problem

A key listed every variant of its task or cell. With 5,200 tasks that read one daily file, the lookup response passed the
message limit at the 54th version, and every later run failed. Each publication rewrote the list, so the log grew
quadratically. GC marked keys, so one checkpoint kept every version alive.

The floor is what the first version costs: one round trip and one check of each input. An older version needs at least one
more round trip, because its key depends on that check.

## Options

Only the last was built. The others failed on the counterexample given, so they have no numbers.

| Option | Why not |
| --- | --- |
| Keep the newest N variants | An input that returns to an old state reruns, and nondeterministic work gets a second result. |
| BuildXL's scheme: list the sets of inputs, and store every entry under a hash of their states | Every task that reads a file pays a second row and a second round trip, although most have one version. Work that reads a growing directory has a new set each day, so the list still grows. |
| The primary moves old entries when it publishes | It cannot read the observations, which are blobs on other nodes. |
| Readers archive all but the newest entry, behind complete or partial selectors | Chosen. A key with one version is stored as before, and a list written by 0.1 is converted by its first reader. |

## Measurements

`python -m benchmarks.input_history --tasks 5`, alternating with 9b181f8, three runs each on an idle 32-core machine.

| Versions | Unchanged, ms: before | After | Back to version 1, ms: before | After | New version, ms: before | After | Log, MB: before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.2–2.5 | 2.3–3.3 | | | | | 0.1 | 0.1 |
| 10 | 2.1–3.2 | 2.2–3.8 | 2.1–3.0 | 4.1–6.5 | 13–16 | 26–40 | 0.4 | 1.0 |
| 100 | 4.0–5.0 | 2.0–3.1 | 3.5–3.8 | 3.7–5.5 | 19–22 | 26–33 | 9.5 | 9.5 |
| 1,000 | 16–23 | 2.6–3.0 | 14–16 | 3.6–4.8 | 57–84 | 27–39 | 760 | 95 |

The thousandth unchanged rerun took 1.30, 0.90 and 0.82 times the first. The price is two more replicated commits for each
new version: below about 100 versions, that is 10 to 20 ms more per map, and more log until compaction.

Single runs on a loaded machine: `recell run` of an unchanged notebook took 0.67 s at version 2, 0.65 s at 300 and 0.45 s at
600. The 5,200 tasks took 3.0 s at version 2 and 3.1 s at version 60. After five versions of a 20 MB result, `prune` and
`gc` left 20 MB.

## Errors in the design, found before it was built

- **Ordering by selector.** A later entry of an earlier selector would displace a result that is in use. Links carry the
  order of archiving instead, and only a prefix of the list is ever archived. A seeded test compares this with a plain list.
- **Moving an entry in one write.** Recovery reconciles each key separately, so the removal could survive a failover without
  the copy. The copy now commits first.
- **Partial selectors alone.** If a mode alternates and each mode reads its own daily file, all entries of a mode share one
  link key. An occupied link key now falls back to a complete selector.
- **Refusing a duplicate of an archived variant.** After its selector is evicted, that variant would execute on every run.
  The publication now puts the saved entry back in the list, from where it is archived again.

## An error found afterwards: GC missed a moving entry

On 24 machines, fsck found two task entries whose blobs GC had deleted. The design stamped an entry's new key, which keeps
the key, and assumed that this keeps the blobs. But a sweep only marks a surviving key, and the trace reads it again later. An
entry that was archived in between had left that key, and its new key did not exist during the sweep. Discarding an entry
moves it to a RETIRED key, and had the same race.

| Option | Outcome |
| --- | --- |
| Trace the records that the sweep scanned | Misses a move from a later page of the scan to an earlier one. Not built. |
| Mark the receiving key | A key is traced once, and a RETIRED key may have been traced already. Not built. |
| Have the client stamp the blobs | A request for each blob of every archived result. Not built. |
| A deletion barrier: mark the references of each entry that leaves a key | Chosen. It sits where lists are written, so it covers any later kind of move. |

| Other changes during a cycle | Why they are safe |
| --- | --- |
| An archived variant returns to its list | It is copied, and its variant key is stamped. |
| A selector is added | Its example belongs to another entry, which may have been replaced, so the client now confirms that record. |
| A layer summary is published | Its new blobs are stamped. Its old tables are reached from the previous summary, whose key the lookup stamped. |
| An export pins a run | The run was a root of the cycle, or was committed by a session. |
| An import publishes entries | Ingestion confirms every blob under a session. |

`tests/gc/test_moving_entries.py` makes each move before each phase. Without the barrier, 8 of its 12 cases lose blobs.

## Limits

A key keeps 16 selectors. A cell whose set of inputs both grows and is corrected in place can collect several complete
ones, and then checks up to 16 records per lookup.
