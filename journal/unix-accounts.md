# Workers under a service account

## Problem

A task saw the permissions of the workers' account. If it could not enter the notebook's directory, it ran in the cluster's, where
`glob("*.nc")` found nothing, and that answer was saved. It could not write to a directory of mode 0755, and it could return a file that its
user may not read.

## Options

| Option | Outcome |
| --- | --- |
| Workers run as root and change their account for each task | Not built: batch jobs have no privileges, and a credential would then be worth any account. |
| Fail with an explanation | Kept only where a second attempt would repeat an effect. Home directories of mode 0700 are too common. |
| Call the function in the kernel | Not built: it would lose staging, isolation, parallelism and reuse, and be a second way to execute a task. |
| Start an ordinary worker under the user's account | Chosen. The queue needed one field. A cell with one such task took 1.9 s, against 0.3 s on a running worker. |

The danger of the last is that 40,000 tasks move to a login node. So each task moves alone, and three common cases stay on the cluster.

- Staging needs no write permission, so the worker only predicts the user's from mode bits and the POSIX ACL. An error in either direction
  ends at the user's own process.
- A task that cannot enter its directory runs in an empty mirror of that path. A bare empty directory would not do, because `abspath("../data")`
  leaves it unrecognized.
- I assumed that libraries do not use the working directory. SciPy tests for `odr` there on import, and every import searches the
  notebook's directory. Such a test is now recorded as "absent", which the client checks like any observation. If the file exists, the task
  costs three attempts before it moves.

## Testing

`tests/outputs/test_service_account.py` evaluates 27 expressions as a local call and as a task, and compares the result and every file's owner, mode
and ACL. Of the first 25, `os.access` gave a wrong answer, and an xarray sum moved needlessly.

Writing the security page showed that any credential could name another user's private worker, whose name the queue's status shows. The queue
now also compares the user.

## A local module that shadows a library

A task's `__import__(name)` loaded the library although the client found a local module of that name. There were two causes, and
fixing the second left half of the cases wrong:

- If a parent of the notebook's directory is private, Python creates no finder for it, so nothing recorded a probe.
- Otherwise the first attempt recorded one, and was rejected. The second ran in a process that had the library in `sys.modules`,
  searched nothing, and was accepted. That can also happen under one account.

An import by name now always records the probe. If the library is loaded and the worker can see the local file, the task fails with
both names, because the client would get either module, depending on what it has loaded.
