# `force` and `invalidate` kept the tasks of a forked process

**Found by** the independent test of the core.

**Symptom.** A forked pool's function submitted a task. After either command, the cell still printed the old value.

**Cause.** The child has its own session, whose calls were neither forced nor in the cell's task tree.

**Fix.** The child sends its fingerprints to the tracer, and the cell or parent task adds them to its tree as unfinished calls.
The running cell's `force_id` is in shared memory, so a pool of an earlier cell sees it too.

**Failed attempt.** The same notes through `add_note`, which only buffers them on the child's untraced I/O thread.
A cell without calls of its own also stored no tree.

**Still open.** A new interpreter, such as a subprocess or a `spawn` pool, has neither the tracer's state nor the shared memory.
No fix was attempted.

**Test.** `test_tasks_of_a_forked_process_are_discarded`. `test_tasks_of_a_subprocess_are_discarded` is expected to fail.

**Cost.** One traced system call per 24 calls of a forked process. Their results for other inputs are discarded too,
and the count that `invalidate` prints omits them.
