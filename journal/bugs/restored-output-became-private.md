# A restored cell made a shared file private

**Found by** an independent test of users' files.

**How it showed.** An output that had mode 0600 when its cell was saved went from 0644 back to 0600.

**Cause.** The saved mode was applied to an existing file, although the work had not set it.

**Fix.** The flag `KEEPS_MODE` says so. Work that changed any attribute through a descriptor does not get it, because that call's mode is not decoded.

**Test.** `tests/outputs/regressions/restored_output_makes_shared_file_private.py`.
