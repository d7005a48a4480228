# Nested tasks, administration and progress in the promise check

The check passed while `gc` reclaimed nothing or never answered, and it lacked the requests and faults behind most known losses.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Did `gc` reclaim? | Its report: a shared cycle or an older session makes 0 correct. | A probe deletes a private topic and must get new nonces for all of it. |
| What may `invalidate` excuse? | Every later second value, which would hide losses. | Only the keys and nonces of the run that it names. |
| How is a restore judged? | An older backup: lost names would be correct. | The store nodes are killed before the backup, so it must have every commit. |

Before nested tasks were referenced by their parents, the new scenarios failed on the product: `discarded-result` because `invalidate` kept
nested results, and `gc-reclamation` with three sessions still open after a nested run. The 300 s timeout also had a gap: it began only
after a kernel's steps, which could block forever.

## One longer run

It ran once, on one loaded machine: 6 users for 170 s, 4 store nodes, 3 workers and etcd, and a partner cluster. It had no users of files.

| Measure | Count |
| --- | --- |
| Operations; values read | 1,050; 39,305 |
| Executions; saved values | 11,634; 11,628 |
| Nested runs; `invalidate` | 68; 37 |
| Added and drained | 1 store node and 1 worker each |
| Old and empty disks | 1 of etcd and 1 of a store node each |
| Restores; paused controllers; killed etcd leaders | 1; 1; 1 |
| `gc`: finished; failed; finished during 14 s of flapping | 63; 1; 6 of 6 |
| Entries reclaimed, counting a shared cycle for each command | 3,645 |
| Attempts of the one probe, after three store faults and a drain | 1 |
| Operations without an outcome | 0 |
| Violations | 1 |

The violation is of `explained-failure`: an export died of SIGHUP. The workload pauses exports, and the shell that had started the check exited
during the run. Linux sends that signal to an orphaned process group with a stopped member, but that cause is only a guess. The run was not repeated.
