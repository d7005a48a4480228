# `cluster down` reported success beside a user's file

**Found by** the independent test of the operator's tools.

**Trigger.** An issued credential was named cluster.toml, and `down` used its directory.

**Effect.** It printed that the cluster was stopped, and stopped nothing.

**Cause.** No pid file was found, which counted as stopped.

**Fix.** A directory without node files is refused.

**Test.** `tests/cluster/regressions/down_with_user_file_reports_success.py`.

**Cost.** `cluster down` now fails in such a directory, where it exited with 0.
