# A cell that terminated its own program sometimes ran again

**Found by** the test suite on a loaded machine: `test_signals_that_are_part_of_the_work_do_not_prevent_reuse` failed once.

**Symptom.** A cell that calls `Popen.terminate` was not saved, because it "made a system call that could not be observed".
In notebooks of 100 such cells, that happened in 21 of 32 runs.

**Cause.** The program died while the supervisor decoded one of its calls, so reading its memory failed with ESRCH.
Every decoding error made the work volatile.

**Fix.** The kernel never runs the call of a killed thread, so there is nothing to record. ESRCH and ENOENT are ignored if the caller has exited.
No cell then ran again in 264 such runs, nor in 64 under ptrace. A kill that the work did not send is still seen in the exit status.

**Test.** `test_program_that_is_terminated_during_a_system_call_does_not_prevent_reuse`.

**Cost.** None: the check follows only an error.
