# A reused write skipped a link at its temporary name

**Found by** the differential runs against plain Python.

**Symptom.** With a link at `output.tmp`, a reused write-then-rename did not write the link's target.

**Cause.** The result had only a deletion of that name.

**Fix.** The deletion has the flag `WRITTEN_THROUGH`, and a link there makes the work execute. An observation would give each random temporary name its own variant.

**Test.** `tests/outputs/test_reused_attributes.py`.

**Cost.** One more bit of `FileEffect.mode`.
