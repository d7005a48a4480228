# Work that caught a failed system call was saved

**Found by** the independent tests of cells and of the operator's tools.

**Trigger.** Work skips a directory that it may not list, a script that it may not execute, or files that it cannot open because of EMFILE.

**Effect.** The partial result was restored after the cause was gone, and for colleagues. Under a service account, a task omitted
directories and local modules that only its user could read.

**Cause.** The supervisor records a call before the kernel runs it, and never sees its result.

**Fix.** It predicts the failure. A denial or a full descriptor table makes the work volatile. Under a service account, the physical path is
checked for both accounts, and a denial fails the call and moves the task to the private worker. `find_spec` probes the notebook's
directory.

**Test.** `tests/tracing/regressions/caught_emfile_is_saved.py`, `tests/tracing/regressions/chmod_of_script_reruns_nothing.py`, `tests/accounts/regressions/denied_directory_is_not_an_input.py`, the
two `operator/service_worker_*.py` scripts and `tests/outputs/test_service_account.py`.

**Cost.** Two more system calls in the supervisor for each open, and an access check for each directory. Not measured.
