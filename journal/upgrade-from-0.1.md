# Upgrading a loaded 0.1.0 cluster

**Problem.** The fixtures show that 0.1.0's files open, with the SQLite coordinator and nothing in progress. They do not show that the
changelog's steps work with etcd, or that saved tasks are found again.

**Trial.** One machine with three loopback hosts: three etcd members, three store nodes, two workers and two jobs of a private SLURM, all
installed with pip from 9b181f8. The cluster had three users, one of them revoked, and an attached bundle with one unreadable pack. Two clients
submitted tasks with random results and logged each result that they received. Against step 1, they were still running when the nodes
stopped, and `gc` had just been started. `pip install` then upgraded the environment in place.

| Run | How the nodes stopped and started | Results received | Changed afterwards |
| --- | --- | --- | --- |
| 1 | `cluster down`, `cluster up` | 8,320 | 0 |
| 2 | SIGTERM to every `recell node` at once, as under systemd. The jobs stayed, and one store node first came back as 0.1.0 for 20 s. | 10,160 | 0 |
| 3 | As in 1 | 7,620 | 0 |

Checkpoints kept their digests and loaded, and the revocation held. The bundle served its results once the pack was readable. Runs 2 and 3
went on: the import became durable, `fsck` was clean, and `--from-cell` continued the imported 0.1.0 checkpoint without executing its cells.
0.1.0 clients and jobs exited with the version error. 0.1.0 store nodes refused the upgraded disks and left them intact.

**Reuse.** A notebook ran 65 tasks of 37 functions: arrays, xarray and pandas values, instances, local modules, files, netCDF, Zarr, outputs,
subprocesses, nested tasks, `Executor`, and Dask blocks, `delayed` and `open_mfdataset`. Only the task that receives a DataFrame executed again.
Changing four inputs afterwards executed exactly the six tasks that had read them.

**What was wrong.**

- A user who upgrades while the embedded cluster is still running was told to "upgrade recell on the peer", which was done. The error now names
  `recell cluster down`. Restarting it automatically was rejected: a run in another environment may be using it, and the upgrade is irreversible.
- The documented unit left `OOMPolicy` at its default, which stops a worker when the kernel kills one task. It passes `systemd-analyze verify`
  (252), but has not run under systemd.
- A review of every lock found one on a directory: that of a restored `TemporaryDirectory`. NFS keeps such a lock on the client, so with a
  shared `TMPDIR` a run emptied the directory of a run on another machine. Without locks, a restored directory did not exist. Locking a
  regular file would fix NFS, but not mounts whose locks are all local. So on a shared file system a run now takes the path only if its own
  `mkdir` succeeds. The cost: after a killed run, the cell executes until someone removes the directory that its reason names.

**Not run.** Apptainer 1.4.5 did not start on the test machine, which lacks a capability that it requests.
