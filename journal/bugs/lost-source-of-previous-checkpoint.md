# A run failed because its previous checkpoint had lost its sources

**Found by** the independent check of request histories.

**Trigger.** Two of eight store nodes were lost for good, and an edited notebook ran again.

**Effect.** The run ended with "The store lacks content", every time. The script's original effect, two values of one task in a run,
had been closed by confirming the tasks of each restored cell.

**Cause.** The reason for a rerun read the previous checkpoint's sources after checking only that its cell records were readable.

**Fix.** A previous checkpoint counts as absent unless both load. `recell log` lists a checkpoint without a manifest as lost.

**Why the empty nodes must wait.** Two nodes with erased disks and two with unmounted disks send the same messages, and the other nodes
have the same state. A node that reports their partitions' entries as absent in the first case does so in the second, where confirmed results get
a second value. Only an operator knows which case it is.

**Checked on real processes.** Two of eight nodes started empty, and a read waited. With their disks back, none of 500 random results had changed.
After `drain --force` instead, 31 had, the number with both copies on those nodes. No run used two values of a task (one run each).

**Test.** `tests/notebook/regressions/lost_entries_mix_two_values_in_one_run.py`. Its first version restarted both nodes with empty
disks. Their partitions now wait for an operator, so it removes them with `cluster drain --force`.

**Cost.** Such a run cannot explain its reruns by comparison with the previous checkpoint.
