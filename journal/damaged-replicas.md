# Damage is not a miss

## Problem

A miss means "recompute", so a false one gives nondeterministic work a second result. Fault injection found three sources,
each with only one damaged or absent copy, and one needless error.

## A damaged index key

Rows have a CRC, but a flipped key bit hides its row, and can misdirect the search for others, without any CRC being read.
We flipped 3,000 random bits, one at a time, in the data pages of an index of 400 rows, and read every row each time.

| Check of a miss | Silent misses | Errors | Crashes | Harmless | CPU per miss, 200,000 rows, loaded machine |
| --- | --- | --- | --- | --- | --- |
| None (9b181f8) | 646 | 1,091 | 5 | 1,258 | 1.3–1.4 µs |
| CRC and order of both neighbors | 1 | 1,725 | 16 | 1,258 | 4.1–4.8 µs |

The first version accepted a next neighbor equal to the key. After a damaged branch key, LMDB's `get` misses while its
cursor steps into the next leaf and finds the row, so equality is damage too.

No local check sees a stale page, or a child pointer that leads to another intact leaf. The missed keys therefore also travel
with the epoch check that every lookup already sends to the backups, and the primary copies back what they hold. The
neighbor check stays, because it also covers blob rows and a store with one copy.

With the neighbor check on every lookup, `benchmarks.store_throughput` fell from 1.66–2.47 to 1.35–1.82 million misses a
second (three alternating runs). Publishing was within the noise: 231,000–349,000 against 230,000–306,000. A map's own lookup
therefore skips both checks. The queue looks each task up again before it runs, and makes them there.

A row that failed its CRC reached the client as a final error. It is now retried on the other replica. The node also stops
acknowledging writes at once, because the error can interrupt a batch that the backup has already counted as applied.

## A corrupt blob and an outage

The backfill read the last live copy, dropped it as corrupt and declared the partition clean, which removed the node with the
intact copy from the holders. A dropped blob now leaves a durable row. While such a row exists and a holder is down, the blob
is unavailable and the partition stays in recovery; its other blobs are still copied. Making every miss wait for absent
holders would have been simpler, but would stop all uploads during any outage.

## An absent attached bundle

An unreadable bundle was skipped, so that one import could not break other users' misses. Its results then read as lost.
Now a client that has seen a run under an import gets a retryable error, and others still get a miss. Workers do not know
the namespace, so the client confirms a worker's report before it recomputes. Copying the table of contents into the store
would be exact for every client, but would add to the time of attaching, and was not built.
