# Open: a cluster's only store node serves from an empty disk

**Found by** a developer, from a tester's lead.

**Symptom.** With `--stores 1` and the disk unmounted, a saved task executed again and returned another value. The first value
returned with the disk.

**Cause.** `can_replace_disk` accepts any disk if the cluster keeps one copy.

**Attempt, undone.** Accepting only the same disk or a salvaged one made the test pass. But an embedded cluster whose store directory was
deleted then did not serve again, and `drain --force` refuses the only store node. The wait needs a command that gives up that disk,
or an exception for the embedded cluster. Neither was tried.

**Test.** `history/single_store_serves_from_empty_disk.py` in `tests/known_bugs/scripts/` is expected to fail.

**Cost.** There is no fix yet. The one attempt cost an embedded cluster its availability.
