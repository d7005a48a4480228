# Profiles, logs and debugging

## Problem

A five-hour run showed one progress line. A task's output appeared when it ended, nothing recorded CPU time or memory, and a failed Dask task was described by the
`repr` of its encoded program. Three constraints shaped the design: a million tasks, at most 5% on a map of no-op tasks, and no round trip or import on an edit's path.
Only the chosen options were built. The others were rejected by reasoning.

## Measuring a task

| Option | Outcome |
| --- | --- |
| `getrusage` and a reset of the peak after every task | 5.1 µs, of the 55 µs for which a no-op task holds its slot, before its row is sent and summed. |
| Sample the processes from the worker | Misses the peak of any task that is shorter than the interval, and cannot tell which task of a lease ran. |
| Read the clock after each task, and measure once 10 ms have passed | Chosen. 0.23 µs in the task process and 0.08 µs in the worker per short task. |

A task of 10 ms or more always ends its measurement, so every task that could be among the slowest has its own figures. Writing `5` to `/proc/self/clear_refs` resets the peak, so a
small task after a large one in the same process does not inherit it. The worker sends its clock with each report, and the store node converts, so workers need no synchronized clocks.

The first version took the CPU time since the previous measurement, which charged a process's start to its first task: 18 ms of CPU in 12 ms. It also listed tasks of 0.1 ms as the slowest,
although those were only the ones that happened to end a measurement.

## Where the sums live

| Option | Outcome |
| --- | --- |
| More fields in each index entry | Failed attempts have no entry, and a profile would look up a million keys. |
| The client sums, and writes a file or an index entry | An import and a write on each edit. A killed run loses its profile, and nested tasks never reach the client. |
| Store nodes sum, and publish index entries | Replicated, but each edit adds durable writes that compete with commits, and GC must learn of them. |
| Store nodes sum into a local SQLite file, and the reader merges | Chosen. The client only labels its batches. A lost disk loses a share of a profile, which is for display. |

Everything in a cell's profile merges: sums, a logarithmic histogram, the 20 longest attempts, one row per worker, and a timeline whose bins are powers of two on absolute time. Adding one
measurement costs a store node 6.7 µs. The profile of a million tasks was 24 KB, and `recell profile` took 0.39 s, as it did for 100,000.
The label is on the batch, not on the task group, because a group's id decides whether task processes and cost estimates are reused.

A worker cannot tell a wait for the disk from one for the network: delay accounting is off by default. Both count as waiting.

The whole change, against its parent commit, on a shared machine at a load average of 20 to 30, with 2 stores and 4 workers:

| Map of no-op tasks | Before | After |
| --- | --- | --- |
| 100,000, 16 alternating runs: wall time | 2.93 s (1.68–3.59) | 3.04 s (1.58–3.52) |
| CPU time of all processes | 12.5 s (9.2–14.3) | 13.1 s (8.9–14.4) |
| Median of the 16 ratios: wall time; CPU time | | 1.005; 1.014 |
| 1,000,000, one run each: wall time; CPU time | 26.8 s; 123 s | 29.6 s; 134 s |

The runs of one version vary twofold, so the two versions were then run at the same time, each on 1 store and 2 workers:

| Pairs of runs | Ratio of wall times | Of CPU times |
| --- | --- | --- |
| 10 of 200,000 tasks, on one pair of clusters, under a falling load of 70 to 30 | Median 1.14 | Median 1.09 |
| 10 of 100,000, on another pair | 1.04 (0.89–1.19) | 1.02 (0.94–1.10) |
| 4 of 300,000, each on new clusters | 1.01 to 1.04 | 1.01 to 1.02 |

The first row did not recur, and its cause is unknown. In the second, a store's CPU time grew from 2.2 to 6.2 s per map as its index filled, in both versions, which exceeds the difference
between them. The last row agrees with the cost of the added code. An idle machine has not been measured.

With a million tasks, of which 1,000 printed and 100 failed, `logs -f` showed all 1,000 lines and 100 tracebacks. `plan` took 2.1 s, `profile` 0.34 s and `debug` 0.76 s.

## Output

Pushing all output to the store would charge every run for a reader that rarely exists. Instead a reader polls one queue, which asks every worker. A worker reads the capture files of the
running tasks, and keeps the rest of each task that ends between two polls, only while a reader of that name exists.

Python buffered a task's standard output by blocks, so it is now line-buffered. The first version took a finished task's remainder from its saved text, which lacks the middle beyond 1 MiB.
It therefore dropped the last lines and the traceback of exactly the long tasks. Records now carry the true sizes.

## Debugging

A call holds the user's environment and its function's globals, which never enter the store. The client lists the first failures in a private file, and imports
the code then. The repeat runs in the sandbox of `verify`: a failed task leaves no file, and a plain local call would have truncated the output of an earlier run.

The first version wrote the whole environment to that file, against the promise that only hashes are saved. These replacements were considered:

| Option | Outcome |
| --- | --- |
| Encrypt the file, and keep the key in the store nodes' memory | It would cover every global. But the embedded cluster exits after 10 idle minutes, so a night's failure could not be debugged in the morning. |
| Take all variables from the debugging shell | It loses those that cells set, and leaves the value of `KEY = os.environ[...]` in the function's pickle. |
| Save hashes, let the shell supply the values, and encrypt the group under the values that its pickle contains | Built, in "Keep environment variables out of a failed call's file", and removed. A key from a file, a module's literal or a transformed variable stayed readable: no search of a pickle can tell which bytes are secret. |
| Encrypt the file under a key in the store | The embedded store is in the same `RECELL_HOME`, so this protects no more than mode 0600. |
| Hold the call in an agent process, or its key in the kernel's keyring | Lost with the batch job or the login node that ran the cells, so it needs the next option as well. |
| Save only how to make the call: run the program again, and take the call at its fingerprint through a socket | Chosen. One rule covers every global, and the search of each new definition's pickle is gone. |

The price is that a script's own code, and the failed cell up to the call, execute again. The call is taken before its lookup, not at a second failure, so a task that fails after two hours,
crashes or times out costs nothing extra. A fingerprint alone would lose calls with random arguments or edited modules, so the first new failure of the same task is the fallback.
A loop that rewrites a file and repeats one call showed that a fingerprint is not enough: the first, successful call was taken. An equal call in an earlier batch than the failed one now
counts only if its lookup misses. The batch's number alone would not do, because restored cells and skipped steps lower it. Standard input was an empty pipe at first, so a script with piped input truncated its output.
The notebook's cells are saved, as a checkpoint saves them, because its file may be edited, unsaved or run with parameters. The exception's message is not: it can quote a global.
The repeat also lacked the libraries' options at first:
a task that failed under `xr.set_options(arithmetic_join="exact")` "succeeded here".

For a Dask task's input file, keeping the graph's nodes would have kept their open datasets alive, and would have needed a rule for each reader. The tracer already knows: the file is among the task's
own reads, or among the observations of the task that hashed its block. Without a `Client`, a failed call is repeated in the kernel, whose exception had no notes at first.

## Core-hours

`plan` reads the durations from the index entries of the cell's task tree, not from a profile. They exist for reused tasks, for a colleague's checkpoint and for an import.

## Against 0.3.0 on an idle machine

Three alternating runs of `fair_shares --scenarios no-op`, six samples each, gave medians of 57,200 tasks a second for 0.3.0 and 53,800 for
1577f392: 6% slower. The ranges were 49,200 to 61,400 and 47,200 to 61,200. Without the third pair, in which the host delayed the newer commit's
processors, it is 5.5%. That is the sum of everything since 0.3.0: profiles (1 to 4%, above), the write log of a publish, resource accounting
and the attempt records. The clock reading per task is 0.3 µs of 55, so removing it would not close the gap. I did not divide the rest.

Sampling both versions on 1 store and 2 workers (shared machine, concurrent maps of 100,000, medians of 4) divided it. The task processes limit the rate:

| CPU seconds per map | 0.3.0 | Now |
| --- | --- | --- |
| Task processes | 4.9 | 5.5 |
| Workers | 0.65 | 0.80 |
| Client | 0.70 | 0.74 |
| Store | 2.75 | 2.28 |

No function of the task process grew by more than the sampling noise; the worker's growth is the attempt table. The checks for state that a task left behind are about a fifth of a task process's time.
Reading the `decimal` contexts as flat tuples, instead of a dictionary and a `repr`, cut that check from 2.6 to 1.35 µs (three alternating runs), which is 2% of a task by calculation. The map itself was not
timed again on an idle machine.

Every function names recell's own decoding modules, so the shortcut for a task that reaches no module never applies. Enabling it would save most of that fifth, but it would also skip the check for
`eval` and `__globals__`, and so could let one task's state reach the next. It was not tried.
