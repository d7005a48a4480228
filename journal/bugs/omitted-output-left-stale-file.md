# A write that the bundle omitted left another version in place

**Found by** the independent test of bundles.

**How it showed.** A partner undid an edit and kept its answer, because an intermediate file was in `../scratch`.

**Cause.** The export removed the write, but left the entry reusable on the same terms.

**Fix.** The write becomes an observation: the file must be absent or have the recorded digest. An excluded file must be
absent, because its digest could reveal its content.

**Test.** `test_outputs_follow_the_partners_edits`.

**Cost.** The writer executes once at a partner who has an excluded file, or a directory outside the roots that the writer
empties.
