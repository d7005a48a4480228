# What the fixes of losses and races cost the main job

`python -m benchmarks.edit_overhead --files 4000 --edits 6` on an idle 32-core machine, alternating 8eb22650 and ca73700b. Each figure is one run's median, in seconds.

| | Before | After |
| --- | --- | --- |
| Overhead of the first run (one sample each) | 6.94, 6.04, 5.96 | 7.26, 6.41 |
| Overhead of the threshold edit | 1.75, 1.58, 1.74 | 1.55, 1.68 |
| The same without a preload server | 3.47, 3.28, 3.55 | 3.15, 3.22 |

No difference exceeds the spread, although the first run was 5 to 6% slower in both pairs. My limit of 130 s for a run was too short. It cut off the third run of the new commit, on a contended host, and the no-op
tasks that were to follow in every run. Those, exports, imports and many machines remain unmeasured.
