# The S3 test server completed an abandoned upload

**Found by** CI, once: `test_concurrent_s3_reads_finish_and_are_saved_after_a_change` overwrote one of 64 objects with `2`,
and the next run restored the sum 64 instead of computing 65.

**Wrong guess.** It looked like a stale answer from a lost observation: 64 threads send their notes at once, and the first
object was the one that was missed. Reading the path of a note through the supervisor showed no way to lose one.

**Cause.** The answer was right: the object held `1` again. The failed run's server directory has SeaweedFS's LevelDB log,
with three writes of `parts/0`:

| Time | Content | Request |
|---|---|---|
| 17:36:00.912 | `1` | The test's first upload, as repeated by the client |
| 17:36:04.489 | `2` | The test's change |
| 17:36:05.075 | `1` | The first attempt of the first upload, sent at about 17:35:45 |

The second run's cell took 1.4 s and ended at 17:36:06.3. Four other objects were also written twice.
The fixture returned as soon as the S3 port accepted connections. The master then logged "wait for volume servers to join
back" until 17:36:00.9, so the uploads stalled. s3fs gave them up after its read timeout of 15 s and repeated them, and
the server completed the abandoned requests 5 s later.

**Fix.** `run_s3_server` raises the read timeout of the test process's clients above the timeout of a test, so none abandons
an upload. It also makes the bucket's first upload itself, so that traced processes, which keep the default timeout, do not
meet the stall. The failing test is unchanged.

**Test.** `tests/tracing/test_network_inputs.py::test_client_of_the_s3_fixture_does_not_repeat_a_slow_request` delays
a reply for 16 s. Without the fix, the server receives the request twice. The stall of the master was not reproduced.
