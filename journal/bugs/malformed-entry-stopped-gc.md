# A forged record stopped or misled GC

**Found by** the independent test of documented limits, which forged GC's marks. Checking that fix for every kind of record showed the rest.

**How it showed.** An entry with a short digest, a short link or an undecodable task tree failed `gc`, in a simulated cluster. A user could also write or discard retired entries.

**Cause.** GC trusted the contents of entries. Only marks and change logs were reserved for store nodes.

**Fix.** Retired entries are reserved too. GC passes over a malformed content, and takes an undecodable tree for an absent one, which stops the cycle only if a checkpoint has it.
It does so only if the full decoder agrees, so that a fault of its streaming decoder cannot delete results.

**Tests.** `user_writes_gc_marks.py`, `tests/gc/test_reserved_keys.py` and `tests/gc/test_malformed_entries.py`.

**Not covered.** A forged tree that is so large that GC reads it from a file, or whose blobs have no valid layout, still fails the cycle, which then deletes nothing.
