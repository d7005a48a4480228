# Deep arguments from several threads aborted the interpreter

**Found by** the independent test of large inputs.

**Trigger.** Eight threads submitted linked lists of 1,500 objects.

**Effect.** Python ended with SIGABRT.

**Cause.** Each encoding raised the process-wide recursion limit and restored it while another thread was deep.

**Fix.** The last running encoding restores the limit.

**Test.** `tests/execution/regressions/threads_with_deep_arguments_abort.py`.

**Cost.** All threads see the raised limit until the last encoding ends.
