# Observing system calls on old kernels and in containers

## Problem

The tracer had only run as root on a new kernel. Each of these gave a wrong answer or a crash in a notebook of a few lines:

| System | Cause | Effect |
| --- | --- | --- |
| Linux 4.18 (RHEL 8) | No seccomp notifications, so Python's audit events were used | Four native readers (`MFDataset`, an HDF5 external link, `pyarrow.memory_map`, `scipy.io.mmread`) restored stale cells. An installed rioxarray made all work volatile. A cffi object in `sys.modules` crashed the first run |
| Linux 5.9 to 5.18 | A signal cancels a notification that the supervisor has already performed | The restarted exclusive `open` or `rename` failed |
| Yama, `ptrace_scope=1` | `PR_SET_PTRACER` is not inherited, so a subprocess's paths were unreadable | The subprocess read the old file instead of the one that its task had written |
| Docker's default profile | `pidfd_getfd` is denied | A task's listing lacked its own files |

The last two had one cause in common: a call that could not be decoded went to the kernel while files were still staged.
Marking the work volatile did not make its answer right.

## Options

| Option | Outcome |
| --- | --- |
| More adapters for the audit tracer | Not built. Its list of trusted packages was wrong for four of its members, and it cannot stage writes |
| Before 5.19, remember the result of a cancelled call and give it to the restarted one | Not built. A program's own second, identical call cannot be told from a restart |
| Under Yama, make the supervisor an ancestor of the kernel | Not built. Jupyter would signal and watch the wrong process, and 4.18 would remain |
| The same filter with `SECCOMP_RET_TRACE` | Chosen for the first three systems. The handler is shared, and the audit tracer is removed |
| ptrace everywhere | Measured below. A call costs five times as much and debuggers are excluded, so notifications stay the default |
| Under Docker, replace the directory descriptor instead of sharing its offset | Chosen. It needs no `pidfd_getfd`, so Docker keeps notifications |

`python -m benchmarks.tracing_overhead`, five alternating runs on an idle 32-core AMD EPYC virtual machine, median (range).
The audit tracer is that of 9b181f8, and the others are c4e37ba.

| Operation | Untraced | Audit events | Notification | ptrace |
| --- | --- | --- | --- | --- |
| Empty task, µs | 0.6 | 13 | 2.1 | 2.4 |
| Task that opens one file, µs | 3.8 | 57 (57-59) | 333 (324-364) | 418 (404-432) |
| Task that writes one file, µs | 267 | 453 (429-502), not staged | 895 (847-1,047) | 1,411 (1,327-1,517) |
| Each further distinct input, µs | 3.3 | 30 (29-31) | 76 (75-96) | 180 (173-198) |
| `stat` of a library file, µs | 3.1 | 10 | 21 (21-27) | 115 (110-127) |
| `import xarray`, ms | 379 | 473 (449-490) | 534 (469-617) | 580 (555-618) |
| The four native readers | | Stale | Right | Right |

A passed-through call needs two context switches with either transport, so the 21 µs of notifications bounds ptrace too.
Notifications switch on one core (`SYNC_WAKE_UP`, Linux 6.6), while a ptrace stop wakes another core and takes seven system
calls in the supervisor. I did not separate the two costs. Kernels that need ptrace lack `SYNC_WAKE_UP` anyway.

Where neither transport works, all work is volatile. That costs macOS the reuse that the audit tracer gave, unsoundly.

## What ptrace needed

- **Descriptors.** ptrace cannot add one. The call is replaced by an open of `/proc/SUPERVISOR/fd/N`. That name fits in 30 bytes
  below the stack's red zone, where a real path could overrun a goroutine's stack. Reopening checks the mode, which the
  creating open does not, so a new read-only file is writable for that moment. Root would never have shown this.
- **No blocking.** Each signal stops its thread until the supervisor passes it on. A supervisor that blocks while sending a
  large log to that thread would deadlock, so its end of the channel is now buffered. The first version cost the task that opens
  one file 36 µs under notifications (297 to 333).
- **Waiting.** A killed main thread is reported only after the process's other threads are reaped, so the wait for a replaced
  call accepts every thread's events.
- **Nesting.** A notification filter takes precedence over a ptrace filter, whichever came first. The filter therefore refuses
  later listeners, and a new tracer proves with one call that it intercepts anything.

The transport is chosen by probing, not from version numbers or settings, because vendors backport features. If the
supervisor cannot read a process before `PR_SET_PTRACER`, it could not read its children either.

## Testing

The 150 tracing tests, with the random comparison against untraced runs, passed over ptrace unchanged. Old kernels and Docker
are simulated by a filter that rejects what they lack, which says nothing about bugs of a real 4.18. No filter can simulate
Yama, so CI boots Debian's 6.1 in QEMU: 9 tests in 63 s, and 94 s with the boot.
