# A cell that survived an interrupt or a killed program was saved

**Found by** the independent tests of cells and of Jupyter.

**Symptom.** Ctrl-C during `!command` saved the cell with its half-written file. Every later run restored it, also for colleagues, and `recell run`
exited with 0. `os.system`, `except KeyboardInterrupt` and a command killed by SIGKILL did the same. A task whose program was killed was saved too.

**Cause.** A fault counted only as the work's uncaught exception. IPython swallows the interrupt of a shell escape, and `os.system` ignores SIGINT
while it waits.

**Fix.** Faults are recorded where they occur. `notebook/interrupts.py` wraps whichever SIGINT handler is installed. `tracing/hooks/faults.py` checks
the status of every child that Python reaps, in cells and tasks: death by a signal, or a shell's 128 plus the signal, makes the work volatile. SIGPIPE
and signals that the process sent itself are exempt, or every `| head` and `multiprocessing.Pool` would lose reuse. `recell run` stops after any
interrupt.

**Later.** A shell that discards the status, as in `model; true`, is [another bug](shell-hides-killed-program.md). Intercepting
`exit_group`, to find the programs that never call it, was considered and not built: it cannot tell SIGPIPE from SIGKILL, and a signal that arrives
while the call waits for the supervisor would make `_exit` return.

**Test.** `test_cell_whose_program_was_killed_executes_again` and the tests that follow it in `tests/notebook/test_hidden_faults.py`. The open case is
`test_killed_program_whose_status_the_shell_discards`.

**Cost.** A program that exits with a status from 129 to 159 for its own reasons makes its work volatile. The time of the wrappers was not measured.
