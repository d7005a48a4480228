# A native call that held the GIL expired the session

**Found by** the independent test of the cluster under faults.

**Symptom.** `gc` deleted the results of a script that computed for over 65 s.

**Cause.** A Python thread renewed the session.

**Fix.** A child process renews it when the client's heartbeats stop, unless the client is dead or suspended.

**Test.** `test_session_is_renewed_while_a_native_call_holds_the_gil` in `tests/gc/test_session_guards.py`.

**Cost.** One idle Python process per client. Not measured.
