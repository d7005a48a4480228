# A file time read below `Series.map` was no input

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** The result of an unlisted library that compares file times was stale, if pandas had called it.

**Cause.** Every library below an audited one counted as part of it, so that pint's definition files would not depend on their times.

**Fix.** Only pint's callees have that exemption.

**Test.** `known/time_read_by_library_callback_is_stale.py` in `tests/known_bugs/scripts/`.

**Cost.** A project's copy reruns work in which another audited package's dependency reads file times.
