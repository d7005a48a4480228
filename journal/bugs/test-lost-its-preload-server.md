# A test of forked runs lost its preload server to other tests

**Found by** CI, which refused a submission: `test_corrupt_transient_values_in_a_forked_run` counted no forked run. The promise rules had passed in that run, so the corrupt transient values were handled.

**Cause.** A preload server belongs to a session, and all test processes and stages shared one. The test's first run starts a server with the test's own variables, and its second run must be a fork of it. Two things end that server in between:

- A stage that finishes stopped all servers of its environment, which four stages share. Three of them finished in the last four minutes of the refused run.
- A server exits once six others have started since its last use, and many tests start one.

The second run then uses a new interpreter, as it should. The log cannot say which of the two it was.

| Beside the test, in its session, on a loaded machine | Failures before | After |
| --- | --- | --- |
| Nothing | 0 of 1 | |
| Another process stops the servers, as a finishing stage did | 4 of 4 | 0 of 3 |
| Six runs with other variables start every 2.5 s | 1 of 3 | 0 of 3 |

Each failure had CI's assertion. I had first suspected the product's handling of corrupt copies, which has an open bug, but that bug fails the run and not this count.

**Fix.** The test runs its commands in a session of its own, as those of `test_preloading.py` did; its faults and assertions are unchanged. Stages no longer stop servers.
With `RECELL_PRELOAD=libraries`, each test process has a session, because the same displacement made such runs use new interpreters without notice.
