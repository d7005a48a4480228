# An append on a worker without the mount was lost

**Found by** the independent test of sick workers.

**How it showed.** One of three workers had an empty, writable directory in place of a mount. Its tasks appended to a file there and
succeeded, and their lines were lost. Its SQLite queries saw an empty database.

**Cause.** The open created the file, so no input was absent, and the worker had the path when it was compared with others. A later
task found that stray file. Its saved result did not hold for the client, which accepted any difference in a file that was
empty when it was opened, as that of a lock file.

**Fix.** An unsaved outcome carries the inode number and the mount point of each file that it opened for an update
(`execution/files/presence.py`). If both differ on the client, the workers are asked whether they have the client's inode at that path.
A healthy cluster sends no request. The client also no longer attributes to sibling tasks a file with data that is older than the call.

**Rejected, by reasoning.** Reporting a created file as absent, and comparing its change time with the call. That misses a log to which
siblings keep appending, and every task after the one that created the stray file. The inode alone differs after a sibling has
replaced the file, and between the local disks of machines.

**Tests.** `test_every_append_to_a_shared_file_is_kept_or_fails` and `test_tasks_that_create_one_file_on_healthy_workers_run_once` in
`tests/execution/test_sick_workers.py`, and the cases `--append` and `--sqlite` of `missing_mount_is_not_noticed.py`.

**Not covered.** An append to a file that only the sick worker has, and a file system whose inode numbers differ between machines.
