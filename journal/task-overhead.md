# The cost of one task

## Problem

40,000 no-op tasks took 2.4 s, against 1.74 s at `baseline`. 40,000 tasks of 10 ms took longer than with joblib. Neither had
been profiled. The benchmark now prints the CPU time of each kind of process, which showed the cause at once: on a loaded
machine a no-op task cost 440 µs in its process and 290 µs in the tracing supervisor, against 80 µs in the stores.

Figures are from a shared 32-core virtual machine at load averages of 15 to 55, unless they say idle. There, trust the ratios.

## No-op tasks: round trips to the supervisor

The benchmark's task opens an ignored log file. That cost three round trips, of which one is needed.

| Version | Slot time per task in one process, best of 12 batches, µs |
| --- | --- |
| Before | 442 |
| An open of an untracked path starts no recorder, so there is no log to collect | 109 |
| Also no `getcwd` after each task, which the tracer intercepts, and the policy's answer is cached | 91 |

## Tasks of 10 ms: cold caches

The first guess was that 30 µs between two no-op tasks could not matter beside 10 ms. But the same code takes more than ten
times as long after the process has computed for 10 ms. The time follows the code and memory touched, which suggests cold
caches. Medians of 80 tasks, timed line by line, in µs:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Comparing process state | 171 | 78 | A namespace is compared only if its dict's version tag has moved. |
| Detecting random draws | 86 | 8 | One predicted number is drawn, instead of copying 625 words of state. Every task is now checked, not only slow ones. |
| Serializing a 16 KiB `bytes` | 110 | 31 | It was encoded twice, the second time by a new `Encoder`. |
| Hashing the result | 72 | 15 | The worker hashes results under 32 KiB, a lease at a time. Larger ones stay in the task process, or a worker with many slots would be the bottleneck. |
| Writing the record | 55 | 35 | The spool keeps its pages, and the record is copied once less. |

Two attempts failed. A copy of numpy's generator to compare with costs 700 µs to make, after every task that draws. And
the first shortcut for long strings left out an opcode that the encoder writes, which would have given equal values two digests.

A slot also idled for about 1.5 ms between leases of 0.1 s.

| Option | Result |
| --- | --- |
| Leases of up to 0.4 s while one long map has the queue to itself | Kept. Idle time fell from 1.8% to 1.0% of slot time. A small edit that arrives meanwhile waits longer for a slot. |
| Start the next lease before hashing the last one's results | Kept. From 1.0% to 0.6%. |
| Queue the next batch in the running process | Not built. It needs two token pipes and spools per process, for the last 0.6%, and gains nothing on a one-core worker. |

## Result

Idle machine, three alternating runs, median (range). The newer commit also has other work on the queue and the store.

| Workload | a35813a | 7038b6d |
| --- | --- | --- |
| No-op tasks | 2.71 s (2.66–2.95) | 0.93 s (0.91–0.94) |
| Tasks of 10 ms, time above the 33.3 s bound | 6.12 s (5.85–6.30) | 2.34 s (2.12–2.38) |
| The same unchanged, results fetched ([client-speed.md](client-speed.md)) | 2.33 s (2.31–2.66) | 1.55 s (1.41–1.64) |

A bare loop exceeds the bound by 0.04 s.

## Accounting for every stage

0.4 s of that result had no known cause. `python -m benchmarks.one_machine.slot_times` puts wall and CPU times into each
result, so its stages add up to the total. The missing part was time in which a running task was off its core.

| Stage, in one idle run at 715eb6a | Seconds | µs per task |
| --- | --- | --- |
| Between two tasks: isolating and recording them | 0.60 | 179 |
| The supervisor answers the task's `open` | 0.42 | 125 |
| Between two leases | 0.24 | 71 |
| A running task is off its core. Which process displaces it was not traced; its worker uses 140 µs per task. | 0.23 | 68 |
| Before the first task: connecting, serializing the arguments, the first lookup and upload | 0.16 | |
| After a slot's last task | 0.06 | |
| Total | 1.71 | |

The cold caches are a property of this virtual machine. In a process without recell, serializing one small dict takes 16 µs
after a spin of 0.1 ms, 41 to 77 µs after 3 ms and 96 to 160 µs after 10 ms. Scanning 1 MiB takes 12 µs before and 61 µs after.

| Change | Its own gain per task, loaded machine |
| --- | --- |
| Restore the working directory and the umask, instead of comparing them | About 30 µs |
| The supervisor reads an untracked path from `/proc/PID/mem`, instead of through ctypes | 21 µs (133 to 112) |
| Load atom arguments once per batch | 14 µs (23 to 9) |
| Measure a result's size without memory views | 6 µs |
| Leases of up to 5 s ([scheduling.md](scheduling.md)) | 35 µs between leases, in a map of 8 s |
| The worker sleeps for 2 ms before it hashes a lease's results, to leave the task's core | None. Not kept. |
| `epoll` in the supervisor | A loss: 131 to 168 µs instead of 67 to 77, in a minimal supervisor. |
| The supervisor blocks in `ioctl`, without `poll` | 4 to 29 µs in a minimal supervisor. Not built: it needs a thread per traced process. |

Comparing all data of the libraries that a task names ([library-state.md](library-state.md)) took back part of these gains.

Checking process state once per batch would save a quarter of the time between tasks. It misses a change that a later task
of the batch undoes, and the tasks after a change would run twice. Writing records once per batch would let an endless task
hold back the results before it. Neither was built.

The time between tasks is spread over 28 steps, none above an eighth. The largest groups, in µs with the timers: comparing
process state 91, serializing 45, writing the record 42, the tracer 37 and collecting output 33. A supervisor of ten lines,
which only reads the path and answers, needs 67 to 77 µs.

## Common patterns

`python -m benchmarks.task_patterns` on an idle machine at 715eb6a, with 12 workers. Seconds, one run each:

| Pattern | Tasks | Cold | joblib.Memory | Warm | joblib.Memory |
| --- | --- | --- | --- | --- | --- |
| Read a text file | 4,000 | 0.36 | 0.48 | 0.04 | 0.17 |
| `numpy.load` | 4,000 | 0.53 | 0.54 | 0.03 | 0.24 |
| Read netCDF | 1,000 | **1.06** | 0.76 | 0.01 | 0.14 |
| The same with a fork per task | 200 | **1.44** | 0.24 | 0.01 | 0.14 |
| Arrays of 16 KB | 10,000 | 0.98 | 1.47 | 0.57 | 0.79 |
| Arrays of 100 KB | 2,000 | 0.68 | 0.75 | 0.24 | 0.86 |
| Arrays of 1 MB | 200 | 0.55 | 0.82 | 0.26 | 0.52 |
| Arrays of 10 MB | 24 | **0.98** | 0.60 | 0.49 | 0.50 |
| Small DataArrays | 2,000 | 0.75 | 0.80 | 0.33 | 0.64 |
| Three dependent maps | 3,000 | 0.95 | 1.69 | 0.03 | 1.53 |
| A loop of `submit`; joblib gets one batch | 2,000 | **0.86** | 0.36 | **0.77** | 0.12 |
| The same with `recell.Executor` | 2,000 | **1.32** | 0.34 | **1.22** | 0.14 |
| 50 maps of 20 tasks | 1,000 | 0.47 | 1.13 | 0.09 | 0.95 |
| Single calls | 50 | 0.34 | 0.53 | 0.09 | 0.52 |

In one earlier run of the first ten patterns on a loaded machine, Dask was faster only with a fork per task (0.36 s
against 1.34 s) and with arrays of 10 MB (0.65 s against 1.57 s), which it does not save.

## Real tasks

CPU time by process kind for tasks that use files and xarray found larger losses than the benchmarks did.

| Task | Before | After | Cause |
| --- | --- | --- | --- |
| Names `xarray.DataArray` and returns one: slot time | 35 ms | 1.7 ms | Serializing caches `__slotnames__` on the class. That counted as changed state, and cost a fork per task. |
| `numpy.load`: CPU of the task and the supervisor | 1.4 ms | 1.2 ms | Listing `/dev/fd` is three intercepted calls. The descriptor count is checked first. |
| Writes an 8 KB file: worker CPU | 11 to 12 ms | 1.6 to 1.9 ms | See below. |
| First map of 16 netCDF tasks after the embedded cluster has exited, three alternating runs | 2.4 s (2.36–2.91) | 0.63 s (0.56–0.67) | The worker imported xarray after the client had. It now imports at start what its previous run needed. |

For written files, the first guess was the fsync per file. Uploading small files with the lease's results gave 8 to 12 ms.
The larger cost was dozens of threads that each released the GIL for every system call: with one thread per slot and a
spare it was 2.1 to 2.4 ms. Removing the staging directories without `rmtree` gave the rest.

A netCDF task of about 5 ms still spends 1.2 ms in the supervisor. The first task on a worker that has never run still
waits for its imports, about 1.2 s of CPU time for xarray.
