# Reads of standard input

## The problem

`echo second | recell run` printed `first`, from a restored cell that had read `sys.stdin`. The first guess was that `input()` was already safe.
A test showed it stale too: only the Jupyter kernel observed it. The supervisor sees opens, and descriptor 0 is open from the start.

## Options

| Option | Result |
| --- | --- |
| Intercept `read(0)` in the supervisor | Reasoned only. It misses a cell that is served from Python's buffer, and every program in a pipeline reads its own descriptor 0. |
| Compare the offset or the pipe's byte count around a cell | Reasoned only. It also misses the buffer, and races with the writer. |
| Make every cell that starts a program volatile if input is piped | Reasoned only. Such cells would lose their reuse under CI and schedulers. |
| **Replace `sys.stdin` and its buffer with subclasses that mark their reads** | Chosen, with `os.read(0)` and opens of descriptor 0 or `/dev/stdin`. |

It covered `input()`, iteration, `fileinput` and `pandas.read_csv` of either layer. `isatty`, `fileno` and a program that reads nothing keep their reuse.
The first version made a cell volatile that only called Click's `get_text_stream`, which probes with `read(0)`. That call is now exempt.

## Costs

- A second execution would find the input consumed, so a run stops instead of going back over such a cell. If it needs a new process, it also stops
  for such a cell above the target.
- Each line read passes through a Python function. That was not timed.

## Subprocesses and native code

`StandardInputWatch` checks after each statement whether bytes were consumed. The subclasses still cover Python's buffer. A file shows it by its offset,
which subprocesses share. A pipe shows it by inotify's `IN_ACCESS`, which unlike a byte count does not race with the writer. `!true` keeps its reuse. It was not timed.

Open, with an expected failure: a read of empty input consumes nothing, so that cell is restored when text is piped in later. Terminals, sockets and libc's
buffer are not covered either (by reasoning). Whether input is present could become an observation of cells that start programs; that was not built.

## What remains a limit

A read from libc's buffer moves its read pointer, which is now compared after each cell. A subprocess that read the end of an empty input consumed nothing, so
it leaves the same state as one that never read. A terminal or a socket has no offset, and other processes read it too. Covering these would execute every cell that runs
a program whenever the kind of standard input changes, as between a terminal and a batch job.
