# A returning primary deleted blobs that had been used during its absence

**Found by** the independent test of the replicated stamps, from a lead in their author's notes. The bug is older than that change.

**Symptom.** A script pickled 200 `put` values. On day 13 of the stores' clock one of three nodes was down, and another script read them. On day 16 the node returned, and a plain `gc` ran during its
backfill of 200 MB at 100 Mbit/s. It deleted 57 of the values (55 before the replicated stamps), although it keeps what was used within 14 days. A `gc` after the backfill deleted none.

**Cause.** A sweep needs only the partition's records to be complete. The last-use times of blobs arrive later, with the backfill of blobs, and the sweep read only the primary's own.

**Fix.** A primary that has not been a replica ever since the partition was clean asks its backups for the times of each row of candidates, and takes the latest. It stores none of them: a substitute's copy has
the time of the copying, which would renew the retention of garbage. Postponing the sweep until the partition is clean was rejected, because a full disk blocks the backfill.

**Not covered, and not run.** A use that only former replicas saw, because both present replicas were absent at that time.

**Test.** `test_returning_primary_keeps_blobs_whose_use_times_it_has_yet_to_receive` in tests/gc/test_collection.py.
