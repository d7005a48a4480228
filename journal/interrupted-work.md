# Work that was cut short

**Problem.** The independent tests of contracts and limits showed ten ways in which truncated work was saved for everyone. Each check had asked how the work *ended*: a failure, a death by signal,
a status of 130. A model that stops cleanly on SIGTERM, or a task with `except Exception: return None`, ends normally.

**Rule.** The event decides. Work during which a terminating signal was handled, or a resource ran out, is volatile. If the worker's whole job was signalled, the attempt is repeated elsewhere.

## Signals to programs

| Option | Result |
| --- | --- |
| A pidfd's exit status, as before on Linux 6.15 and later | It shows no handled signal, and nothing for an orphan that nobody has reaped. |
| Attach ptrace to each program, as on older kernels | Built (fd5a5179) and reverted. It sees each signal and each exit, but see below. |
| **The pidfd, and `/proc/ID/stat` for a zombie. Signals count where ptrace is attached anyway** | Chosen. |

I took the only cost of ptrace to be that debuggers cannot attach. The independent test of that change found two wrong answers in 25 minutes. Linux discards an ignored signal only if its receiver is
untraced. In a traced program, SIGCHLD or a terminal's SIGWINCH ends a blocked `write` early, and `python -u export.py | consumer` passed on 65,537 of 1,000,001 bytes. LeakSanitizer also fails under ptrace.
A third find was my own check: it counted the SIGHUP that `nohup` ignores. It now requires a handler.

So each kind of kernel has one open gap, with an expected failure:

- From Linux 6.15 on, a signal that only a program receives and handles is missed. Ctrl-C and a signal to the whole job are covered by the rules below.
- Before 6.15, and under the ptrace transport, the short write is as old as that transport. Untried: at the stop for an ignored signal, read the registers, and make the work volatile if a call was cut short.

Under ptrace, a program that handles SIGTERM from another of the work's programs, as from `timeout`, makes the work volatile. The sender's id would tell these apart, but `timeout 60 model` is exactly a truncated result.
SIGUSR1 and SIGUSR2 do not count, because programs use them among themselves. A signal that a program takes with `sigwait` or `signalfd`, or on another thread than its first, is not seen.

## Signals to a task's job

A task without children or a handler still finishes, so that a worker can drain. Any other attempt is discarded. Children show in `getrusage`. A replaced handler, also a native one, shows because
the fork server counted a signal that the task process did not. Asking for live children in the handler would not work: Python runs it after the `waitpid` has returned.

## `os.system`

system(3) ignores SIGINT in the whole process. Blocking the signal would not help, because another thread would take and discard it. During work, `os.system` is now `posix_spawn` and `waitpid`.
It still returns instead of raising KeyboardInterrupt, and the interrupt is recorded.

## Resources

The hook on the table of errno subclasses (sick-workers.md) now runs in cells too, and also sees EMFILE, ENFILE, ENOMEM, ENOSPC and EDQUOT. EAGAIN is normal on sockets, so the functions that start threads and processes are wrapped instead.
In a cell, the hook first made every `!command` volatile: pexpect's EIO is exempt, but the calling frame was recell's own wrapper of `os.read`.

MemoryError has no errno.

| Option | Result |
| --- | --- |
| `sys.monitoring` | Absent from Python 3.11, and it would run for every exception. |
| Empty the free list of MemoryErrors, and see whether it refills | Misses an error that is kept, and removes the interpreter's reserve for real exhaustion. |
| Mark the top entry, and read the mark through its address | That address can dangle after more than 16 errors were alive. |
| Mark its `dict` field | Built, and every check fired: that field is the list's link. |
| **Mark its unused `notes` field, and take the entry to read it** | Chosen. Checked on Python 3.11 to 3.15, for kept and released errors. |

A check took about 1.5 µs, and each cell or task makes two. Subclasses do not use the list, so those of numpy and pyarrow are wrapped.

Not seen: exhaustion that a program or native code handles by itself, another library's subclass of MemoryError, and a plain MemoryError that a forked child catches.

## A regression of the first version

Wrapping `os.fork` put a frame of the hook between `multiprocessing` and the notebook's fork handler, which looked at its direct caller. A pool's child then did not get the notebook's functions,
and a partial read of `config` was stale. Five rerun cases showed it; I had not run that suite before I committed. The handler now skips recell's frames.
