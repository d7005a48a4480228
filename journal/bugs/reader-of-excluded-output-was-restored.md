# The reader of an excluded output was restored after its writer changed

**Found by** the tester of the partner's checks.

**How it showed.** A partner's threshold edit rewrote an excluded store with fewer chunks. The next cell was restored with the
author's sum, 28 for 22.

**Cause.** An absent excluded file was assumed at its recorded digest, whatever the writer did. That assumption ended with the
writer only for outputs outside the roots.

**Fix.** `omitted_output_writers` lists every withheld output. The reader executes, and fails if it misses one of them.

**Test.** `threshold_edit_restores_reader_of_excluded_output.py`.
