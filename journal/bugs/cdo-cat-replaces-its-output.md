# A reused `cdo cat` replaced the file that it would have extended

**Found by.** The independent test of tasks.

**Symptom.** Of two tasks that each appended a year, the reused one erased the other's year.

**Cause.** Every `cdo` command counted as overwriting, so the probe that found the output absent was dropped.

**Fix.** `cdo` has no exemption. `strace` shows that `cdo copy` never probes its output, so it needed none. The remaining
commands are exempt only for a path that the same process then changes, and, apart from NCO, only with listed options.

**Test.** `test_output_of_cdo_is_an_input_if_it_would_append` in `tests/tracing/test_output_probes.py`.

**Cost.** Operators that examine their output run again once it exists, also with `-O`. The time was not measured.
