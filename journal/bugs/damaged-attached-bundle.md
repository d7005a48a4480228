# Work failed on a damaged result of an attached bundle instead of recomputing it

**Found by** the review of the known limits.

**Symptom.** One bit of a pack was flipped. Every run that needed the result failed, and the other packs were not copied either.

**Cause.** Ingestion stopped at the first corrupt pack, a corrupt record was an error and never a miss, and clients assumed that the
cells of an attached import were complete.

**Fix.** Ingestion stores every intact record, and then sets `ImportRecord.is_damaged`. From then on a corrupt record is a miss, and
clients confirm the import's cells like any others, so only the lost tasks and variables are recomputed. If they give the author's bytes,
the import finishes. An absent or truncated pack is still an outage, and recomputes nothing.

**Failed attempt.** A miss alone did not help, because a restored cell has no live task to recompute.

**Test.** `tests/bundle/test_pending_imports.py`.

**Cost.** A nondeterministic result gets a new value, and the import then stays pending until the bundle is repaired. Until the intact
records are copied, a read of the corrupt one still fails and names its pack. One optional catalog field and one request are new.
