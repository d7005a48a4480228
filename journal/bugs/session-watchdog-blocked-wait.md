# The session's watchdog blocked `os.wait`

**Found by** the independent test of the fixes to references.

**How it showed.** A script that submitted a task, forked, and called `os.wait()` until `ChildProcessError` never ended. It ended with 0.2.0.

**Cause.** The process that renews a busy client's session was the client's child, and lived as long as the client.

**Fix.** A shell starts that process in the background and exits. The process ends when its pipe closes or the client is gone.

**Test.** `test_session_leaves_no_child_process_to_wait_for` in `tests/gc/test_session_guards.py`.

**Cost.** One start of `/bin/sh` per client (not measured). A client that is process 1 or a subreaper still adopts the process.
