# Forking a Jupyter kernel, with its libraries

## The problem

The main job starts with a new kernel. It imported ipykernel, debugpy and recell (0.9 s), and then pandas, xarray and pyplot inside the cells that
first used them (1.1 s), although neither depends on the edit. All figures here are from a shared 32-core machine at loads of 25 to 35.

`recell run` forks from a server that has the libraries of restored cells, and starts again without them if such a cell executes. A kernel has three further difficulties:

1. It learns its first cell only after it has answered on its ports. That cell may be `%pip install` or set `OMP_NUM_THREADS`, which is why people restart kernels. A process cannot drop numpy, nor hand its connections to another.
2. Its shell is created after its sockets and threads, so a server cannot have one.
3. Jupyter starts it as the leader of a new session, and waits for that process.

A colleague's first kernel also has no server. What it has is the time between opening the notebook and Run All.

## Options

All but the last were rejected by reasoning.

| Option | Result |
| --- | --- |
| Import in the idle kernel, and show a notice after a wrong guess | The cell can tell, and a restart would guess the same. |
| After a wrong guess, `execve` and let the clients reconnect | Requests in flight are lost, and a client without a routing id gets no reply. |
| A spare kernel, fully started | Needs no care about forks, but costs all imports again after each use, and its streams, key and history would have to be exchanged. |
| **A launcher that owns the ports, a kernel without libraries, and a fork with them on trial** | Chosen. A wrong guess costs one lookup, and the kernel that then runs has never seen a library. |

The first kernel process answers everything up to the first request that runs code. If that is the saved notebook's first cell, the launcher sends it to the fork,
and leaves the fork's messages queued. The fork either restores the cell from a record whose deferred imports include its own, or exits before it has executed anything.
The guess comes from the text of the cell, so it needs no cluster. Only the record decides.

| Detail | Why |
| --- | --- |
| The shell is allocated in the server, and `InteractiveShell.__init__` runs in the fork | The hooks need its namespace, and everything else needs the real profile and kernel. An import that uses more of the shell than `hasattr(shell, "kernel")` prevents forks. |
| So are both `OutStream` objects | I first refused a fork if an import kept `sys.stdout`. xarray, matplotlib and charset_normalizer all do, in default arguments or handlers. |
| The server imports without the notebook's directory on `sys.path`, and refuses if a name there would shadow one | Opening a notebook must not execute its neighbours. |
| The fork checks the server's files again at the first request | It may have been waiting while a `matplotlibrc` was written. |
| Both processes use one session of IPython's history | Otherwise `%history ~1/` after a restart names an empty one. |
| The private IOPub socket inverts its matching, and ignores subscriptions | It then publishes from the moment it connects. ipykernel 7.0 has no welcome message to wait for. |
| The private sockets are abstract, with a filter on the peer's account | Nothing to remove after SIGKILL, and no limit on the length of `TMPDIR`. |
| An interrupt during the trial ends it, and is delivered once the kernel reports that it is inside `do_execute` | An idle kernel ignores SIGINT. Delivering it at `execute_input` hit the lines of ipykernel in which an interrupt loses the reply. |

A wrong guess cost five test runs: forks seemed to be refused at random. The test's probe cell had been restored, with the output of another test's kernel.

## Measurements

`python -m benchmarks.kernel_edit --files 2000 --edits 3 --pause 4 --stores 2 --workers 3`, alternately, with every answer checked. Overhead in seconds up to the commit, median (range).

| Run All | One process, as before | Fork of the engine | With libraries |
| --- | --- | --- | --- |
| Right after a restart, including the kernel's start | 4.22 (3.93-4.26) | 3.47 (3.46-4.24) | 2.55 (2.39-2.92) |
| In a first kernel, 4 s after it was ready | 3.33 (3.15-3.39) | | 2.25 (2.14-2.33) |
| In a first kernel at once, including its start | 4.22 | 4.18 (4.10-4.38) with the launcher and no server | |

| Stage after a restart, s | One process | With libraries |
| --- | --- | --- |
| Until the client is ready, of which 0.2 s is jupyter_client's wait | 0.91 | 0.46 |
| Cell 1: the engine's start, and in a trial the check of the server's files | 0.15 | 0.21 |
| Restoring cells 2 to 8 | 0.16 | 0.21 |
| The edit and its tasks | 0.51 | 0.40 |
| Cells 11 to 14 | 0.89 | 0.43 |
| The figure | 1.46 | 0.82 |

The limit is the cells' own code, about 1.2 s as a plain script without its imports on that machine. A first kernel is at 1.9 times that.

At first, the fork was made at the request, and imported debugpy. Cell 1 then took 0.49 to 0.53 s. The server now imports debugpy, and the fork is made as soon as its server is ready: 0.21 to 0.22 s. I did not time those two apart.

## What an independent test found

It compared each behaviour with `RECELL_PRELOAD=off`. Most defects came from state that one process had and another lacked.

| Defect | Cause | Fix |
| --- | --- | --- |
| The subprocesses of a crashed kernel survived its restart. | Jupyter kills the launcher's process group. The lifeline needs an open reader, and that died with the kernel. | The launcher kills the kernel's group, unless a shutdown was requested, after which a `nohup` program survives as before. |
| After a takeover, clients got a second `starting` status and another session id. | Each process had its own. JupyterLab showed no symptom. | The fork inherits a `KernelIdentity`. |
| A notebook that was renamed before the fork existed was lost to the kernel, and `%recell update` failed. | The fork looked for the name in `JPY_SESSION_NAME`. Only the first process had a descriptor. | A fork that finds another inode exits. |
| In an outage, the first cell showed nothing for 10 s. | The trial's status line was withheld. | An outage ends the trial. A shorter timeout would also end the trials on slow file systems, which gain most. |
| With SIGCHLD ignored, a dead kernel stayed alive for Jupyter. With SIGINT ignored, the engine's server refused every kernel. | `wait4` failed. The server started after the launcher had installed its handler. | The launcher resets both first. |

Nothing differed in JupyterLab (widgets, input, interrupt, crash, reload, two directories), papermill, nbclient and jupyter console, after a package upgrade before or while the kernel was open,
or in the commit at shutdown. Interrupts and restarts at 12 delays during a trial all ended normally. In one run each on two shared cores, 4,000 displays took 6.2 s against 4.5 s, and a 200 MB buffer 1.4 s against 0.9 s.
Forks of one server share addresses, so Dask gave a bare `object()` the same token in two runs.

## What stands in the way

- Only the first cell's imports are preloaded. A trial over several cells would have to withhold their progress and outputs, and repeat them after a miss. So a kernel still imports `dask.array`
  for a lazy dataset, which takes 0.8 s unless a check of files hides it. A notebook that starts with `%load_ext` or with parameters gets no libraries.
- Run All within about 3 s of opening the notebook finds no server yet.
