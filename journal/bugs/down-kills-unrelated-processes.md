# `cluster down` signalled unrelated processes on another machine

**Found by** the independent test of the operator's tools, with two PID namespaces that shared the cluster directory.

**How it showed.** Processes that happened to have the nodes' pids got SIGTERM and then SIGKILL, and the command never returned.

**Cause.** A locked pid file was taken to mean a local process.

**Fix.** On Linux, a pid file also holds the kernel's boot id and the PID namespace. A command sends no signal if they differ from its
own, and says where to run it. Nodes that an earlier release started have no such line, and count as local.

**Test.** `test_down_signals_no_pid_of_another_namespace` in `tests/server/test_command_guards.py`. NFS was not run.

**Cost.** None.
