# An idle or moved kernel replaced another run's checkpoint

**Found by** the independent test of Jupyter.

**Symptom.** A save of the notebook, or `%recell status`, put the kernel's old values over those of a later `recell run`. After a move and a restart,
a kernel committed under the name of the new notebook at its old path.

**Cause.** Unchanged steps were committed unconditionally. The path was the working directory plus the base name of JPY_SESSION_NAME.

**Fix.** A repeated commit is skipped if the name has another run by then. The kernel uses the whole path if that file exists.

**Test.** `test_idle_kernel_does_not_replace_a_later_run` and `test_restarted_kernel_of_a_moved_notebook_keeps_to_its_file` in
`tests/notebook/test_kernel_checkpoints.py`.

**Cost.** One catalog read per repeated commit. The read and the commit are not atomic, so a run that commits between them is `NAME~1`.
