# Variables that scripts and subprocesses read were no inputs

**Found by** the independent tests of cells, tasks, large inputs and the known limits.

**Trigger.** A variable was read by `%%bash`, a Makefile, a script without a known suffix, a script over 256 KiB, an argument after the
256th, a function in a joblib pool, or after `mock.patch.dict(os.environ)`. Or its name had two letters, or matched a pattern for logins
(`SLURM_ARRAY_TASK_ID`, `HISTORICAL`), or it was `HOME` behind `~/`.

**Effect.** The work was restored after the variable changed, or for a colleague with the author's file.

**Cause.** Only the beginnings of arguments and of files with listed suffixes were searched, and the names that they contained were filtered
like those that a library reads. Any assignment hid later reads.

**Fix.** All arguments, every text file that work with a subprocess read, and the text that it sends to one are searched whole, and the
names count unfiltered. A pickled function that uses `os.environ` depends on all variables. An assignment hides reads only while the value
differs from the view's. The login patterns no longer end in wildcards. A name that a script assembles at run time is still not seen.

**Test.** `tests/tracing/test_environment_inputs.py`, and `bash_cell_reads_a_variable` in `tests/reruns/cases/settings.toml`.

**Cost.** Work with a subprocess reads its text inputs once more. A script that names `$HOME`, `~/`, `$USER` or `$PATH` is not shared
between users.

**Regression.** At first, `~/` in a comment or a data file made `HOME` an input, as the independent test of files found. Login variables now count
only in the code of a script. `test_comments_and_data_make_no_session_variable_or_time_an_input` shows it.
