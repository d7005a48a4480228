# A detached run is a directory

## Problem

A first run takes five hours, and a closed laptop ended it: SIGHUP killed the client, and the queue dropped its tasks. `nohup` worked, but left
no progress display and no clean way to stop. Many sites also kill long processes on login nodes, and give each login another node.

## Options

None of the alternatives was built. All follow from that last fact: the command that attaches may be on another machine than the run.

| Channel between the run and `attach` | Why not |
| --- | --- |
| A Unix socket of the controller | One machine only, and nothing to read after the run. |
| A TCP port of the controller | Needs authentication, and compute nodes often accept no connections. |
| The cluster | The controller has no session, so that it starts quickly and survives what kills its cells. A run that fails because the cluster is unavailable could not say so. It would let colleagues attach. |
| **Files in `RECELL_HOME`** | Chosen. Batch jobs already need a shared file system. |

The controller writes the events that it would have given its `Terminal` to a log, and `attach` gives them to a `Terminal` of its own. So there is one renderer.
Progress is logged once a second instead of ten times, about 3 MB in five hours by estimate. `attach` shows only the latest.

`cancel` creates a file, which a thread of the controller sees within a second and turns into SIGINT. A signal would need a different way
for this machine, another machine, SLURM and PBS. Only a job that has not started is cancelled through its scheduler.

Whether a run lives is asked of the best witness: the process table, the scheduler, or else the age of the log, which that thread touches.
Locks were rejected, because Lustre may be mounted without them.

The request is frozen when the command is given. A job can wait for hours, and users keep editing the notebook meanwhile.
A job is submitted with `--no-requeue`: the scheduler's second execution of a cell could append to a file twice.

## Checked, and not

The tests close a real pseudo-terminal, and use a real one-node SLURM. PBS and a second machine on NFS were not run. The code reopens the log
and lists the directory instead of looking names up, following NFS's close-to-open rule.
