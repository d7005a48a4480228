# A caught `SameFileError` had no inputs

**Found by** the independent test of the core.

**Symptom.** The task was reused after the link was deleted, and made no copy.

**Cause.** The probes of `shutil.copyfile` were ignored even if no copy followed.

**Fix.** After that error, the destination and the symbolic links of both paths are inputs.

**Test.** `test_caught_same_file_error_depends_on_the_link`.

**Cost.** Work that gets the error for a hard link is volatile.

**Left.** A saved successful copy is reused, without the error, after its destination has become a link to its source. That is [a limit](../limits-of-observation.md).
