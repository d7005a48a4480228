# GC deleted values that settings and library objects referenced

**Found by** the independent test of storage.

**Symptom.** After `gc`, a checkpoint raised ContentMissingError, and `fsck` found nothing.

**Cause.** A cell record linked only its variables and outputs.

**Fix.** A setting carries its links, and the record links library objects. Records of earlier releases are immutable, so GC and export
decode each one and keep every content that it may name. An export keeps a library object only if a variable holds it and none is excluded.

**Test.** `tests/compatibility/test_unlinked_contents.py`, on a store that 0.2.0 wrote.

**Cost.** GC reads the cell records of every checkpoint. Not measured.
