# `force` and `invalidate` kept the tasks of a forked process

**Found by** the independent test of the core.

**Symptom.** A forked pool's function submitted a task. After either command, the cell still printed the old value.

**Cause.** The child has its own session, whose calls were neither forced nor in the cell's task tree.

**Fix.** The child sends its fingerprints to the tracer, and the cell or parent task adds them to its tree as unfinished calls.
The running cell's `force_id` is in shared memory, so a pool of an earlier cell sees it too.

**Failed attempt.** The same notes through `add_note`, which only buffers them on the child's untraced I/O thread.
A cell without calls of its own also stored no tree.

**Still open.** A new interpreter, such as a subprocess or a `spawn` pool, has neither the tracer's state nor the shared memory.

**Attempt for a new interpreter, not kept.** The process that runs cells exported its id and the `force_id` as environment variables,
which `is_forked_process` and `get_shared_force_id` read. The subprocess still printed the old value after `invalidate`: its
`state.send_note` does nothing. Once `report_forked_calls` also called `os.access(encode_note_path(note), os.F_OK)`, that test passed,
as did six cases for forked processes. `force` of a subprocess, `spawn` pools and a task's subprocess were not run.
The change adds variables to the environment of every cell and program, and a nested `recell run` would count as a forked process.
Their effect on reuse was not tested. A variable also cannot carry a later `force_id` to the pool of an earlier cell.
The approach remains worth finishing for `invalidate`.

**Test.** `test_tasks_of_a_forked_process_are_discarded`. `test_tasks_of_a_subprocess_are_discarded` is expected to fail.

**Cost.** One traced system call per 24 calls of a forked process. Their results for other inputs are discarded too,
and the count that `invalidate` prints omits them.
