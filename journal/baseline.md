# Baseline

Commit 3437137, tagged `baseline`, is the first that does the main job. Later versions are measured against it.

`python -m benchmarks.edit_overhead --edits 5`: the heatwave example on 40,000 fresh netCDF files, with 3 stores and
12 workers. The 32-core machine was shared, with a load average of 20 to 30, so these times are pessimistic.
Executions were counted by the tasks' own log, and every answer equalled a serial run without recell.

| Scenario | Tasks executed | Wall, s | Overhead, s |
| --- | --- | --- | --- |
| Cold | 84,000 | 95.6 | 75.5 |
| Unchanged | 0 | 0.87 | 0.87 |
| Cell 9 edit by another user with an empty client cache | 1,000 | | 5.03 (4.75–6.45) |
| Revert | 0 | 0.72 | 0.72 |
| A comment in every cell | 0 | 0.59 | 0.59 |
| Two users make the same edit at once | 1,000 | 5.24 | 5.22 |
| 1% of the files rewritten | 400 and their 11,749 other dependants | 10.1 | 9.85 |

The notebook's own library imports took 1.46 s of the edit's overhead.
