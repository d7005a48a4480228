# A guard on a directory was restored over the user's files

**Found by.** The independent tests of cells and of tasks.

**Symptom.** A cell behind `if not os.path.exists("results")` was restored although the directory existed, and reset a table
of earlier runs. A loop that took the first free `run<N>` by catching FileExistsError overwrote `run1`. A reused
`shutil.copy` replaced a directory that had taken its destination's place.

**Cause.** The recorder inferred from later writes that a probe was irrelevant. An absent directory that the work then
created became a listing without the work's own names, which also holds when the directory exists. A probe that found a
directory was dropped if anything was written below it. `mkdir` recorded no probe.

**Fix.** Every probe and every `mkdir` is an input. Only callers whose outcome is the same either way are exempt: hooked
library calls such as `makedirs(exist_ok=True)`, and a few commands with listed options (`tracing/recording/tolerance.py`).
Where the type still matters, their probe is weakened to "absent or a file" or "absent or a directory" instead of being
dropped, and only if no other caller has probed the path.

**Attempts and alternatives.** With `makedirs` as the only exempt call, unpacking an archive and
`copytree(dirs_exist_ok=True)` ran twice, because the standard library tests for each path; they are hooked too. A task
creates a directory for real when it enters it, which would invalidate its own probe before the client checks it. Such a task
is volatile, unless it removes the directory again, in which case the real one is removed too.

**Test.** `tests/tracing/test_output_probes.py`, `tests/outputs/test_repeated_runs.py`. `tests/outputs/test_writer_reuse.py`
shows that the usual writers are reused from the second run on.

**Cost.** Work with a directory guard other than a cell's [plain one](../plain-directory-guards.md), a plain `mkdir` or `cp -r` runs once more after the directory first appears. Work that
tested for its output directory runs again if that is deleted. The time was not measured.
