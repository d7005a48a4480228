# Some lookups on a worker without the mount were never compared

**Found by** the independent test of sick workers.

**How it showed.** One of three workers lacked a mount, and the fallback values of its tasks stood.

| The task | Cause | Fix |
| --- | --- | --- |
| Named an ignored file by its absolute path | The supervisor started no handler for an untracked path | It starts one if that path is absent and below `RECELL_IGNORE_PATHS` |
| Ran an ignored program | Only probes and opens were noted | `execve`, `chdir` and `readlink` are too |
| Was uncached, and its nested task found a file absent | The parent's process, on the same worker, validated the nested result | The parent's origin has the absent inputs of nested results |
| Found nothing in a directory, and wrote below it | The client attributed every change of that listing to sibling tasks | Not if the listing was empty and the client has an entry that is older than the call |

**Tests.** `absolute_ignored_path_hides_missing_mount.py` and `missing_mount_is_not_noticed.py` in `tests/execution/regressions/`.

**Cost.** A task whose only file access is a lookup of an absent ignored path now has an access log and a comparison of workers.

**Still open, and not attempted.** A mount that returns before the task ends: an old change time does not show that the path existed,
because another task may have renamed a parent directory into place. Witnesses that do not answer in time. A listing of an output's
ancestor that lacks only some entries: its digest does not tell an entry that a sibling removed from one that was hidden.
