# A late interrupt left a request without a reply

**Found by** the independent test of bundles.

**Symptom.** 3 of 24 interrupted `%recell restore` requests got no reply.

**Cause.** ipykernel sends none if KeyboardInterrupt is raised between the end of `do_execute` and the reply. The test shows that; that it caused those three is inferred.

**Fix.** The kernel ignores SIGINT from the end of `do_execute`, as it does between requests.

**Test.** `test_interrupt_after_the_execution_does_not_drop_the_reply` in `tests/notebook/test_jupyter_kernel.py`.

**Cost.** An interrupt that arrives between the end of an execution and its reply has no effect.

**Recheck.** With ipykernel 7.4, all of 60 `%recell restore` requests that were interrupted after 0 to 118 ms got a reply.
