# Some lookups on a worker without the mount were never compared

**Found by** the independent test of sick workers.

**How it showed.** One of three workers lacked a mount, and the fallback values of its tasks stood.

| The task | Cause | Fix |
| --- | --- | --- |
| Named an ignored file by its absolute path | The supervisor started no handler for an untracked path | Reverted; see below |
| Ran an ignored program | Only probes and opens were noted | `execve`, `chdir` and `readlink` are too |
| Was uncached, and its nested task found a file absent | The parent's process, on the same worker, validated the nested result | The parent's origin has the absent inputs of nested results |
| Found nothing in a directory, and wrote below it | The client attributed every change of that listing to sibling tasks | Not if the listing was empty and the client has an entry that is older than the call |

**Tests.** `missing_mount_is_not_noticed.py` in `tests/execution/regressions/`. `absolute_ignored_path_hides_missing_mount.py` is an expected failure.

**A failed attempt.** The supervisor started a handler for an absent absolute path below `RECELL_IGNORE_PATHS` (393d6796). Every such task then needed a comparison of workers before it could report.
With that, the promise check no longer detected its seeded defect `skip_fence`, in 5 of 5 runs: I infer that the report waited for the paused store nodes, and so missed the former primary. Reverting that part restored the detection.

**Still open, and not attempted.** A mount that returns before the task ends: an old change time does not show that the path existed,
because another task may have renamed a parent directory into place. Witnesses that do not answer in time. A listing of an output's
ancestor that lacks only some entries: its digest does not tell an entry that a sibling removed from one that was hidden.
