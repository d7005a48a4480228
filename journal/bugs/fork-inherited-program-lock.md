# A fork inherited the lock of another thread's program start

**Found by** the design review, and reproduced by the independent test of its leads.

**Symptom.** A cell forked while another thread's library import started a program. The child hung when an import of its own started one.

**Cause.** It inherited `_program_mode_lock` without its owner.

**Fix.** The child reinitializes the lock.

**Test.** `fork_during_library_import_hangs.py`.
