# A controller owns the run, and a child executes the cells

## The problem

`recell run` was one process: command line, terminal, report and the user's code. A cell that was killed for its memory ended it with
status 137, no message, no notebook and no report. To reset a library, the process called `execve` on itself through an embedded program
that restored its descriptors, and then read the notebook file again. The kernel had its own copy of the sequence lookup, rebase, explain,
save, and both reported through callbacks that were assigned after construction. Neither a preloaded server nor a detached run fits into that.

## What was built

1. `CellPipeline` and typed events (4aa07a29). The runner and the kernel share the stages. `plan` and `verify` share only the construction
   and the events: `plan` must not restore files, and `verify` must not look cells up. Reading the two lookups side by side showed that
   `plan` called a `%%recell force` cell restorable (5a6f2c23).
2. The controller (a526cc01). It has no connection to the cluster. `Terminal` and `RunRecord` each consume the events, and know nothing else.

The sequence of steps, the session and the tracer stay with the cells, because variables load in the middle of a statement. The decision to restart stays
there too, since it needs the state of the libraries. The controller carries the opaque progress to the next child, refuses a restart after a
terminating signal, and never replaces a child that died: the cell may have appended to a file, and would probably run out of memory again.

## The boundary

| Pipe | Direction | Carries |
| --- | --- | --- |
| Request | To the child | One `RunRequest`, with the notebook itself. Its end acknowledges `RunEnded`, so exit handlers run after the files are written, as before. |
| Events | To the controller | Lines of JSON. The last, `ProcessExited`, is written by whoever waits for the child. |
| Lifeline | To the child | Nothing. Its end makes the kernel send SIGKILL to the child. |

**For a preloaded server.** Only `CellProcess` (`controller/launcher.py`) knows that the child is a child. A server would receive the three
descriptors and the standard streams, fork, and write `ProcessExited` into the event pipe. The lifeline is `O_ASYNC` with `F_SETSIG`, which needs
no parent, unlike `PR_SET_PDEATHSIG`, and no GIL, unlike a thread. What a spawned child inherits and a forked one will not: environment, directory,
umask, limits, cgroup, `sys.argv`, ignored signals, further descriptors, and the controlling terminal. Without the last, Ctrl-Z has to be forwarded and
`/dev/tty` does not open. SIGINT needs no change: the controller forwards whichever one the child does not report.

**For detaching,** the event lines are the log: see [detached-runs.md](detached-runs.md).

## Choices

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| Process group | Shared, so that `input()`, `getpass`, Ctrl-Z and pipelines behave as before | A group of its own needs `tcsetpgrp`, which takes the terminal from `less` in a pipeline |
| Ctrl-C reaches both processes, `kill -INT` only one | The child reports each SIGINT, and the controller forwards one that is not reported within 50 ms | Always forwarding aborted the cell's `finally` block in two tests. `si_code` tells a terminal from `kill`, but not `kill` from `killpg`. |
| How the end of the child is seen | An event from a thread that waits | End of file never comes while a fork of the cell lives |
| Framing | A newline before and after each event; an incomplete line is skipped | A length prefix is lost for good when `KeyboardInterrupt` ends a write halfway |
| Encoder | `json` | msgspec takes 0.3 µs instead of about 3 µs each way, but refuses lone surrogates and turns NaN into null |
| The child's command | The same `sys.orig_argv`, with a variable | Another main module would change `sys.argv` for cells, and drop interpreter options |
| Output of native code just before a crash | The controller opens the child's spool files, and reads what was not reported | It was lost before. It has the assertion message or the Fortran `STOP` text. |

## Cost

`recell run -o` on an embedded cluster, alternately with the parent commit of the controller, with every answer checked. Median (range) in ms.
The machine had 32 shared cores and a load of about 20, and 15 for the last two rows. Notebooks: 15 small NumPy cells; 10 restored displays of 1 MB; 100,000 `print` calls.

| Case | Runs | One process | Controller | Child started after the controller's imports |
| --- | --- | --- | --- | --- |
| Unchanged | 21 | 374 (321-422) | 369 (322-421) | 452 (388-498) |
| Edit of the last cell | 21 | 639 (582-748) | 627 (563-778) | 704 (649-894) |
| CPU time of that edit | 21 | 654 | 714 | 722 |
| 10 MB of restored displays | 21 | 430 (352-493) | 472 (412-526) | 532 (451-633) |
| Edit, pinned to one core | 9 | 744 (720-813) | 843 (777-966) | |
| 100,000 prints | 5 | 2,242 (2,090-2,455) | 3,923 (3,670-4,367) | |

With a free core the controller costs nothing. It replaces the `execve` that set `PYTHONHASHSEED`, and imports click while the child imports the engine.
Starting the child first is worth 80 ms by itself. Without a free core, the controller's 60 to 100 ms of CPU time are added: at a load of 55, the final code
took 913 (775-1,164) against 869 (760-1,142) for the edit, 594 against 524 unchanged, and 773 against 610 for the displays.

**Printing in a loop is slower.** Each `print` is two events. The controller was the bottleneck, because `msgspec.convert` analyzed the union of
the events in every call: 8.3 µs, against 0.4 µs as the field of a struct (e9859925). After that, at a load of 69, the loop took 5,794 against 3,813 ms.
I guessed that the rest was one wakeup for each event, and slept 1 ms after each batch of output. That gave 6,218 (4,885-6,703) against 6,121 (5,499-9,134), and was dropped.
What remains is about 4 µs in the child and 6 µs in the controller for each event. Buffering in the child would remove it, and lose the last lines before a crash.

## What went wrong on the way

- The promise check paused a client with SIGSTOP to its pid, and so did one regression script. Both would have kept passing while pausing only the controller. They now stop the cell process.
- A controller that blocks in a write to an unread pipe did not die of SIGTERM, whereas the single process did. It now discards its output 5 s after the child has died of such a signal.
- 70 runs received SIGINT, SIGTERM or SIGKILL at a random time, to the pid or the group. None hung, and no cell process survived. A SIGINT during the imports still prints a traceback.
  A SIGKILL before the child has opened its spool files leaves those two empty files in the temporary directory.

## A run that ended early

A checkpoint has only the finished cells, so a failed run looked like a shorter one. A dead process cannot record its death, and the controller has no session.
So every commit lists the notebook's later cells too, the next one as `unfinished`, and the last commit after an exception calls it `failed`. Only the exception's type is stored, since its message may hold a secret.

## An independent test

38 cases ran with 0.3.0 and with the controller: process pools, signals, closed and full streams, 60 MB of output, parameters,
`--from-cell`, resource limits and nested runs. Two were worse with the controller, and are fixed.

- A SIGUSR1 to the process group ran a cell's handler twice. A second call of a handler that exits aborts the cleanup after the
  first. The cell process now reports every forwarded signal that a Python handler receives, as it did for SIGINT. A signal to the
  controller alone therefore arrives 50 ms later. One count for all signals was rejected: a SIGTERM just after a SIGUSR1 would be dropped.
- A full disk under standard output ended the controller with a traceback, killed the cell, and wrote no `-o`. The run now finishes first.

The workers of a `multiprocessing.Pool` outlive a SIGTERM or SIGKILL to the command alone, as in 0.3.0 and in plain Python.
