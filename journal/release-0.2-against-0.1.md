# Release 0.2 against 0.1 on one machine

The changes since 0.1.0 (9b181f8) were made for correctness and for shared file systems, and many add a check to a path that runs for
every task or cell. T1 to T10 measure those paths on a local disk. Each had to stay within 10% of 0.1.0, or its loss had to buy something.

At ba8d53a, T4 lost 13%, which is mostly imports, and T3 with 1% of its tasks changed lost 17 to 19%, which is not explained. The main
figures of the other rows, and T3 unchanged, are within 10% of 0.1.0 or better. Three runs do not resolve a few percent: in three
comparisons of nearly the same source, T1's ratio was 1.09, 1.01 and 1.09, T4's 1.16, 1.05 and 1.13, and T5's 1.20, 0.92 and 0.89.

## The final comparison (ba8d53a)

The two commits ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine, with 3 store nodes and 12 workers
(one for T8). Each had its own virtual environment with the same library versions and compiled bytecode. Every run had new clusters and
new data, and every answer was checked. There was no warm-up run. The virtual CPUs waited under 1 s for the host in each run.

To keep a run at two minutes, **T2, T3 with 16 KiB results, and T6 have 8,000 tasks or files instead of 40,000**.
[The comparison at 6edba0e](#an-earlier-comparison-with-t2-and-t6-at-full-size-6edba0e) has them at full size, and lists what neither ran.

Seconds, median (range). A loss of more than 10% is bold.

| Work | 0.1.0 | ba8d53a | Ratio |
| --- | --- | --- | --- |
| T1, 40,000 no-op tasks | 0.75 (0.68–0.78) | 0.82 (0.80–0.91) | 1.09 |
| T1, CPU time of the cluster | 7.72 (7.26–7.88) | 8.39 (8.04–9.19) | 1.09 |
| T2, 8,000 tasks, time above the 6.67 s bound | 0.67 (0.60–0.81) | 0.66 (0.61–0.79) | 1.00 |
| T3, no-op, unchanged | 0.24 (0.21–0.25) | 0.24 (0.24–0.27) | 1.00 |
| T3, no-op, 1% changed | 0.24 (0.22–0.24) | 0.29 (0.26–0.32) | **1.19** |
| T3, 8,000 × 16 KiB, unchanged | 0.28 (0.27–0.29) | 0.28 (0.28–0.29) | 1.03 |
| T3, 8,000 × 16 KiB, 1% changed | 0.33 (0.32–0.37) | 0.38 (0.34–0.40) | **1.17** |
| T4, unchanged notebook, 15 commands | 0.28 (0.26–0.35) | 0.32 (0.27–0.35) | **1.13** |
| T5, checkpoint of 1 GB | 0.98 (0.89–1.66) | 0.87 (0.64–0.89) | 0.89 |
| T5 with the fixed cost of a run | 1.40 (1.36–2.16) | 1.47 (1.44–1.49) | 1.05 |
| T6, 8,000 files, overhead of the edit, 9 edits | 2.86 (2.59–3.23) | 2.50 (2.36–2.74) | 0.87 |
| T6, first run of 16,800 tasks | 8.17 (7.64–8.21) | 7.68 (6.93–8.26) | 0.94 |
| T6, unchanged, 9 commands | 0.36 (0.33–0.39) | 0.38 (0.36–0.43) | 1.06 |
| T7, export of 1 GB | 1.33 (1.28–1.99) | 1.15 (1.08–1.29) | 0.86 |
| T7, import of 1 GB | 1.82 (1.73–1.92) | 1.82 (1.75–1.99) | 1.00 |
| T8, all 12 cells | 5.90 (5.90–6.30) | 5.50 (5.23–6.26) | 0.93 |
| T9, anomaly, first run | 2.82 (2.81–2.99) | 2.91 (2.86–3.45) | 1.03 |
| Its `compute` | 1.34 (1.27–1.48) | 1.48 (1.43–1.63) | **1.10** |
| T9, threshold edit | 2.50 (2.41–2.60) | 2.41 (2.30–2.45) | 0.97 |
| Its `compute` | 0.88 (0.85–0.91) | 0.85 (0.84–0.85) | 0.96 |
| T10, three medians of 9 checks | 0.113 (0.105–0.114) | 0.113 (0.111–0.129) | 1.00 |

T8 by cell, in milliseconds. ipykernel and the allowance are from the runs of ba8d53a.

| Cell | 0.1.0 | ba8d53a | Ratio | ipykernel | Allowed |
| --- | --- | --- | --- | --- | --- |
| First cell | 41 (38–43) | 47 (42–51) | **1.15** | 37 (32–42) | 61 |
| Imports | 1,157 (1,142–1,248) | 1,079 (1,007–1,193) | 0.93 | 874 (789–889) | 981: **missed** |
| Assignment | 29 (25–29) | 30 (26–33) | 1.03 | 9 (7–11) | 30: **missed** |
| Top-level loop | 816 (741–854) | 820 (689–857) | 1.00 | 707 (656–780) | 798: **missed** |
| Loop over a function | 687 (635–702) | 670 (654–690) | 0.98 | 676 (657–759) | 764 |
| Building a 64 MB frame | 283 (267–316) | 213 (205–229) | 0.75 | 56 (55–59) | 254 |
| `groupby` | 263 (260–272) | 245 (240–289) | 0.93 | 225 (210–262) | 287 |
| `iterrows` | 627 (613–738) | 661 (637–835) | 1.05 | 582 (552–586) | 679 |
| 100,000 dictionaries | 274 (255–286) | 262 (244–347) | 0.96 | 269 (234–276) | 324 |
| Writing 40 netCDF files | 1,119 (1,099–1,180) | 763 (762–943) | 0.68 | 647 (621–699) | 834 |
| Reading them | 309 (242–324) | 321 (279–359) | 1.04 | 127 (115–129) | 171: **missed** |
| Plot | 389 (359–443) | 446 (384–450) | **1.15** | 224 (221–280) | 286: **missed** |
| Starting the kernel | 699 (695–763) | 708 (680–722) | 1.01 | 624 (602–742) | |

The losses of more than 10% follow. A pooled ratio includes the runs of d3dee00, whose source differs by five lines.

- **T4: 36 ms; pooled 1.08.** [An unchanged run](#an-unchanged-run) imports 76 more modules. T6's unchanged run pays for them too (pooled 1.15).
- **T3 with 1% changed: 46 and 56 ms; pooled 1.14 and 1.15.** Not profiled. [The checks of new tasks](#a-task-that-is-new-to-the-store) account
  for 6 ms of CPU time at most. Both ratios were 0.97 at 988f9ac, and d3dee00 took 0.25 and 0.34 s [beside the baseline](final-against-baseline.md),
  as 0.1.0 does here, so it may be noise.
- **T8's first cell: 6 ms; pooled 1.21.** Probably [the cost of each new cell](#an-assignment-in-the-kernel). It is within its allowance.
- **T8's plot: 57 ms; pooled 1.07.** The ranges overlap, and the ratio was 0.85 at 988f9ac.
- **T9's `compute` in the first run: 0.14 s; pooled 1.11.** It recurs in every comparison, and was not profiled. The whole run lost 3%.

### Repeating it

With the two checkouts in `old/` and `new/`:

```sh
for checkout in old new; do
    python -m venv $checkout/.venv
    $checkout/.venv/bin/pip install -c new/constraints.txt -e "./$checkout[dev]"
    $checkout/.venv/bin/python -m compileall -q $checkout/src
done
cd new
for checkout in old new old new old new; do
    RECELL_HOME=$(mktemp -d) ../$checkout/.venv/bin/python -m benchmarks.one_machine.single_pass
done
```

Both use the newer benchmark code, except for T10, which calls internal functions. `--cpu-tasks 40000 --heatwave-files 40000` gives the full sizes.

## What costs more, and what it buys

These profiles come from a machine of the same size that other work shared, so they use CPU time where they can.

### A task that is new to the store

CPU seconds for T1, median (range) of 7 alternating runs at a load average of about 30. The last column is 80bddcf with the checks of
misses disabled for the measurement.

| Processes | 0.1.0 | 80bddcf | Without checks of misses |
| --- | --- | --- | --- |
| Store nodes | 1.04 (0.97–1.13) | 1.23 (1.12–1.28) | 1.11 (1.01–1.18) |
| Workers | 0.67 (0.61–0.73) | 0.72 (0.63–0.75) | 0.69 (0.61–0.76) |
| Task processes | 2.44 (2.34–2.57) | 2.70 (2.50–2.90) | 2.73 (2.56–2.90) |
| Supervisors | 0.74 (0.74–0.79) | 0.80 (0.75–0.88) | 0.82 (0.76–0.88) |
| Wall time | 0.56 (0.52–0.57) | 0.57 (0.55–0.62) | 0.58 (0.56–0.64) |

A task costs 136 µs instead of 122.

- **Store nodes, 5 µs.** The checks of misses take 3 µs: the primary and its backup verify the index rows on both sides of an absent key.
  In 0.1.0 a damaged key read as a miss, so nondeterministic work got a second result ([damaged-replicas.md](damaged-replicas.md)).
  Publishing also looks for archived variants now ([input-history.md](input-history.md)), which was not measured alone.
- **Task processes, 6.5 µs.** No function stood out in a sampled profile. By the source, each task is now also checked for a modified file in
  the worker's cache, for received files that its result refers to, and for a tracer, a profiler or a disabled collector that it left
  behind. Each prevents a wrong or stale result, or state that leaks into the next task. They were not measured singly.
- **Workers and supervisors, 3 µs.** Their ranges overlap those of 0.1.0.

### An unchanged run

An unchanged `recell run` of 15 small cells takes 0.32 s (0.22–0.39) of CPU time at 0.1.0 and 0.38 s (0.29–0.46) at 80bddcf, in 50
alternating runs. Imports were four fifths of the difference in a profile: the command loaded 445 modules instead of 385, nearly all of
the new ones at under 1 ms each. They hold the file checks for shared mounts, the identity of conda packages, input histories, accounts and
the replay policy.

One import bought nothing, and 0.1.0 had it too: packing the changed library options loaded the whole serializer even if no option had
changed. 80bddcf removes it, and a test keeps it out. `-X importtime` charged it 16 ms, but **its own gain was not measurable**:
5 ms, with a standard error of 7 ms, over 50 pairs.

At 988f9ac the loss showed in wall time too: 16%. Timers around the stages, in 25 alternating runs at a load average of about 40,
gave these medians in milliseconds:

| Stage | 0.1.0 | Before 1e3c772 |
| --- | --- | --- |
| Importing the command (384 and 460 modules in the whole run) | 165 | 187 |
| Opening the notebook, connecting | 50 | 52 |
| Restoring 15 cells, with 16 lookups in both | 82 | 84 |
| Printing their status lines | 2 | 12 |
| Committing | 8 | 9 |
| The whole command, without the interpreter's start | 318 | 367 |

The status lines were slow because each started a thread to show the next cell's progress, and `Thread.start` waits until the thread runs.
1e3c772 uses one thread for the run. **Its own gain is 10 ms** under that load: the stage takes 2 ms again. The imports are the largest
part of what remains. No new module takes 1 ms, so no single deferred import would recover them.

### A run that saves 1 GB

T5 lost 20% at 988f9ac. It is a difference of four wall times, so 1e3c772 was timed by stage on the idle machine: six alternating runs,
each with one notebook without data and then two with 1 GB. Seconds, median (range):

| Stage | 0.1.0 | 1e3c772 |
| --- | --- | --- |
| Time added to plain Python's, with 1 GB | 1.38 (1.20–2.23) | 1.50 (1.25–1.86) |
| The same without data | 0.59 (0.48–0.68) | 0.70 (0.60–0.76) |
| Difference of the medians, which is T5 | 0.79 | 0.81 |
| The ten cells of 83 MB that import no library | 1.28 (1.15–2.06) | 1.28 (1.15–1.59) |
| Without data: the first cell, which starts the executor and imports NumPy and pandas | 0.61 (0.51–0.70) | 0.69 (0.60–0.77) |
| Without data: the command's start and exit | 0.19 (0.17–0.22) | 0.23 (0.21–0.28) |

Saving is as fast as it was. The loss is a fixed 0.1 s at the start of a run that executes a cell. The first cell's part of it was not
split further.

### An assignment in the kernel

In three alternating sessions of 40 assignments, the median cell took 15.5, 16.0 and 22.0 ms at 0.1.0, and 18.1, 22.2 and 27.8 ms with
the source of 6edba0e. Between the fastest sessions, the lookup grew from 1.4 to 2.2 ms, saving from 3.0 to 3.4 ms, capturing from 1.8 to 2.1 ms and
entering the idle state from 1.5 to 1.7 ms. About 0.9 ms of the loss is outside the timed stages. A new cell's lookups are misses, which
the backup now confirms. That is the likely cause of the largest part, but it was not isolated, and the rest is not explained.
The cell stays within its allowance of 28 ms.

## An earlier comparison (d3dee00)

The same command, on an equally quiet host.

| Work | 0.1.0 | d3dee00 | Ratio |
| --- | --- | --- | --- |
| T1, 40,000 no-op tasks | 0.79 (0.76–0.80) | 0.80 (0.80–0.81) | 1.01 |
| T1, CPU time of the cluster | 7.81 (7.66–8.05) | 8.21 (8.03–8.32) | 1.05 |
| T2, 8,000 tasks, time above the 6.67 s bound | 0.62 (0.59–0.84) | 0.61 (0.60–0.65) | 0.99 |
| T3, no-op, unchanged | 0.26 (0.23–0.26) | 0.21 (0.21–0.27) | 0.82 |
| T3, no-op, 1% changed | 0.26 (0.22–0.26) | 0.24 (0.23–0.31) | 0.94 |
| T3, 8,000 × 16 KiB, unchanged | 0.30 (0.23–0.31) | 0.28 (0.26–0.29) | 0.92 |
| T3, 8,000 × 16 KiB, 1% changed | 0.32 (0.31–0.34) | 0.36 (0.35–0.38) | **1.12** |
| T4, unchanged notebook, 15 commands | 0.27 (0.25–0.35) | 0.28 (0.28–0.32) | 1.05 |
| T5, checkpoint of 1 GB | 0.91 (0.80–1.34) | 0.84 (0.76–0.86) | 0.92 |
| T5 with the fixed cost of a run | 1.46 (1.29–1.92) | 1.34 (1.32–1.46) | 0.92 |
| T6, 8,000 files, overhead of the edit, 9 edits | 2.59 (2.42–3.02) | 2.38 (2.20–2.75) | 0.92 |
| T6, first run of 16,800 tasks | 7.28 (7.22–7.88) | 7.36 (7.12–7.49) | 1.01 |
| T6, unchanged, 9 commands | 0.33 (0.31–0.38) | 0.39 (0.34–0.42) | **1.16** |
| T7, export of 1 GB | 1.23 (1.08–1.92) | 1.08 (1.06–1.11) | 0.88 |
| T7, import of 1 GB | 1.69 (1.65–1.71) | 1.69 (1.68–1.74) | 1.00 |
| T8, all 12 cells | 5.72 (5.45–6.29) | 5.28 (5.10–5.66) | 0.92 |
| T9, anomaly, first run | 2.69 (2.65–2.75) | 2.84 (2.71–2.95) | 1.06 |
| Its `compute` | 1.25 (1.24–1.31) | 1.39 (1.33–1.45) | **1.11** |
| T9, threshold edit | 2.31 (2.24–2.33) | 2.34 (2.29–2.60) | 1.01 |
| Its `compute` | 0.80 (0.80–0.82) | 0.85 (0.83–0.86) | 1.06 |
| T10, three medians of 9 checks | 0.114 (0.103–0.120) | 0.115 (0.104–0.130) | 1.01 |

| Cell | 0.1.0 | d3dee00 | Ratio | ipykernel | Allowed |
| --- | --- | --- | --- | --- | --- |
| First cell | 35 (34–39) | 46 (43–47) | **1.31** | 27 (26–28) | 50 |
| Imports | 1,185 (986–1,366) | 1,106 (1,083–1,188) | 0.93 | 831 (794–1,028) | 934: **missed** |
| Assignment | 21 (21–23) | 27 (25–29) | **1.29** | 8 (7–11) | 29 |
| Top-level loop | 698 (635–750) | 715 (704–719) | 1.02 | 664 (615–678) | 750 |
| Loop over a function | 670 (655–718) | 690 (653–700) | 1.03 | 636 (609–694) | 720 |
| Building a 64 MB frame | 272 (253–298) | 211 (207–226) | 0.78 | 54 (54–54) | 252 |
| `groupby` | 239 (224–291) | 255 (254–260) | 1.07 | 212 (212–212) | 272 |
| `iterrows` | 604 (597–833) | 618 (603–621) | 1.02 | 579 (569–603) | 676 |
| 100,000 dictionaries | 235 (227–276) | 236 (222–242) | 1.00 | 242 (204–298) | 294 |
| Writing 40 netCDF files | 1,127 (1,004–1,176) | 707 (643–908) | 0.63 | 688 (614–702) | 879 |
| Reading them | 268 (266–296) | 284 (275–323) | 1.06 | 120 (110–121) | 163: **missed** |
| Plot | 368 (361–411) | 395 (363–414) | 1.07 | 248 (232–269) | 312: **missed** |
| Starting the kernel | 721 (656–781) | 785 (738–794) | 1.09 | 578 (573–708) | |

The losses of more than 10% at d3dee00:

- **T6, unchanged: 53 ms.** It is [an unchanged run](#an-unchanged-run), which imports more modules. In three alternating series of 15
  commands on a loaded machine, the imports took 169 ms (160–170) against 149 (146–165), and restoring the cells with their file checks
  132 ms (101–141) against 134 (123–135). That explains 20 ms, and the loss was 29 ms at 988f9ac. The rest did not reproduce.
- **T8's assignment and first cell: 6 and 11 ms.** See [An assignment in the kernel](#an-assignment-in-the-kernel). Both are within their allowances.
- **T3, 16 KiB, 1% changed: 38 ms.** It looked like noise, since the ratio was 0.97 at 988f9ac, but it recurred at ba8d53a.
- **T9's `compute` in the first run: 0.14 s.** It lost 10% at 6edba0e and 988f9ac too, so it is real. It was not profiled.

## An earlier comparison (988f9ac)

The same command, on an equally quiet host.

| Work | 0.1.0 | 988f9ac | Ratio |
| --- | --- | --- | --- |
| T1, 40,000 no-op tasks | 0.74 (0.74–0.74) | 0.81 (0.81–0.82) | 1.09 |
| T1, CPU time of the cluster | 7.62 (7.52–7.71) | 8.35 (8.21–8.56) | 1.10 |
| T2, 8,000 tasks, time above the 6.67 s bound | 0.64 (0.56–0.82) | 0.65 (0.61–0.71) | 1.01 |
| T3, no-op, unchanged | 0.22 (0.22–0.28) | 0.22 (0.22–0.26) | 1.00 |
| T3, no-op, 1% changed | 0.27 (0.23–0.28) | 0.26 (0.24–0.28) | 0.97 |
| T3, 8,000 × 16 KiB, unchanged | 0.27 (0.25–0.32) | 0.29 (0.26–0.29) | 1.04 |
| T3, 8,000 × 16 KiB, 1% changed | 0.36 (0.29–0.36) | 0.35 (0.34–0.36) | 0.97 |
| T4, unchanged notebook, 15 commands | 0.29 (0.25–0.33) | 0.33 (0.29–0.38) | **1.16** |
| T5, checkpoint of 1 GB | 0.76 (0.72–1.71) | 0.91 (0.90–0.99) | **1.20** |
| T5 with the fixed cost of a run | 1.27 (1.21–2.16) | 1.58 (1.49–1.60) | **1.25** |
| T6, 8,000 files, overhead of the edit, 9 edits | 3.01 (2.53–3.40) | 2.37 (2.26–2.64) | 0.79 |
| T6, first run of 16,800 tasks | 7.89 (7.77–8.03) | 7.67 (7.50–7.83) | 0.97 |
| T6, unchanged, 9 commands | 0.37 (0.33–0.48) | 0.40 (0.34–0.46) | 1.08 |
| T7, export of 1 GB | 1.40 (1.15–1.77) | 1.08 (1.07–1.15) | 0.77 |
| T7, import of 1 GB | 1.80 (1.73–1.86) | 1.71 (1.69–1.76) | 0.95 |
| T8, all 12 cells | 6.01 (5.88–6.96) | 5.22 (5.08–5.60) | 0.87 |
| T9, anomaly, first run | 2.78 (2.61–2.95) | 2.89 (2.70–3.40) | 1.04 |
| Its `compute` | 1.30 (1.26–1.37) | 1.44 (1.34–1.49) | **1.10** |
| T9, threshold edit | 2.47 (2.37–2.51) | 2.36 (2.33–2.48) | 0.95 |
| Its `compute` | 0.85 (0.84–0.87) | 0.90 (0.88–0.94) | 1.05 |
| T10, three medians of 9 checks | 0.114 (0.112–0.131) | 0.119 (0.110–0.146) | 1.04 |

| Cell | 0.1.0 | 988f9ac | Ratio | ipykernel | Allowed |
| --- | --- | --- | --- | --- | --- |
| First cell | 45 (40–48) | 47 (37–56) | 1.04 | 34 (25–37) | 57 |
| Imports | 1,143 (1,063–1,362) | 1,096 (978–1,292) | 0.96 | 773 (734–863) | 870: **missed** |
| Assignment | 25 (20–28) | 25 (23–29) | 1.00 | 9 (9–9) | 30 |
| Top-level loop | 766 (711–851) | 751 (736–809) | 0.98 | 714 (707–734) | 805 |
| Loop over a function | 716 (651–775) | 729 (658–748) | 1.02 | 619 (598–630) | 701: **missed** |
| Building a 64 MB frame | 286 (272–308) | 213 (184–262) | 0.74 | 56 (55–73) | 254 |
| `groupby` | 238 (233–248) | 242 (232–294) | 1.02 | 218 (207–219) | 279 |
| `iterrows` | 702 (691–1,064) | 620 (618–665) | 0.88 | 571 (564–653) | 667 |
| 100,000 dictionaries | 249 (234–283) | 228 (205–264) | 0.92 | 242 (236–250) | 294 |
| Writing 40 netCDF files | 1,199 (1,130–1,265) | 639 (625–723) | 0.53 | 664 (634–665) | 853 |
| Reading them | 308 (288–314) | 255 (236–269) | 0.83 | 110 (110–115) | 152: **missed** |
| Plot | 434 (396–471) | 371 (368–377) | 0.85 | 221 (210–254) | 282: **missed** |
| Starting the kernel | 784 (762–828) | 701 (645–755) | 0.89 | 583 (549–598) | |

## An earlier comparison, with T2 and T6 at full size (6edba0e)

The two commits ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine, with 3 store nodes and 12 workers
(one for T8). Each had its own virtual environment with compiled bytecode, and its own benchmark code. Every run had new clusters, and
every answer was checked. Data was new for each run, except that all six read the same 40,000 files for T6.

**The host favoured 6edba0e.** The virtual CPUs waited for it for 139, 19 and 4 s in the runs of 0.1.0, and for 1 to 3 s in the others.
The first of those runs has T2's 11.28 s, and the second has the maxima of T6. Against the undisturbed third run alone, T1 is 11% slower,
T9's first run 8%, and T7's import 7%. Every other row of this table is level or better.

Seconds, median (range):

| Work | 0.1.0 | 6edba0e | Ratio |
| --- | --- | --- | --- |
| T1, 40,000 no-op tasks | 0.87 (0.77–0.89) | 0.85 (0.82–0.86) | 0.98 |
| T2, time above the 33.3 s bound | 1.92 (1.87–11.28) | 1.79 (1.75–1.98) | 0.93 |
| T3, no-op, unchanged | 0.33 (0.32–0.35) | 0.25 (0.23–0.31) | 0.76 |
| T3, no-op, 1% changed | 0.35 (0.30–0.36) | 0.30 (0.21–0.32) | 0.87 |
| T3, 16 KiB, unchanged | 1.27 (1.20–1.36) | 1.10 (1.09–1.23) | 0.87 |
| T3, 16 KiB, 1% changed | 1.31 (1.18–1.34) | 1.30 (1.26–1.32) | 0.99 |
| T4, unchanged notebook, 15 commands | 0.35 (0.27–0.39) | 0.31 (0.28–0.37) | 0.88 |
| T5, checkpoint of 1 GB | 1.00 (0.72–1.02) | 0.89 (0.75–1.02) | 0.89 |
| T5 with the fixed cost of a run | 1.50 (1.36–1.69) | 1.50 (1.48–1.72) | 1.00 |
| T6, overhead of the cell 9 edit, 9 edits | 3.14 (3.03–3.75) | 2.57 (2.37–2.63) | 0.82 |
| T6, first run of 84,000 tasks | 25.3 (24.9–29.6) | 22.4 (22.3–22.9) | 0.89 |
| T6, unchanged, 9 commands | 0.51 (0.46–0.67) | 0.51 (0.47–0.60) | 0.99 |
| T7, export of 1 GB | 1.29 (1.11–1.31) | 1.16 (1.06–1.20) | 0.90 |
| T7, import of 1 GB | 1.77 (1.66–1.91) | 1.89 (1.85–2.15) | 1.07 |
| T8, all 12 cells | 6.28 (5.25–6.34) | 5.37 (5.16–5.75) | 0.86 |
| T9, anomaly, first run | 2.80 (2.77–2.87) | 3.04 (2.83–3.11) | 1.08 |
| T9, threshold edit | 2.57 (2.47–3.13) | 2.56 (2.46–2.94) | 1.00 |
| T10, three medians of 9 checks | 0.122 (0.103–0.142) | 0.110 (0.110–0.132) | 0.90 |

The clear gain is T6: the slowest edit beats the fastest of 0.1.0 ([edit-latency.md](edit-latency.md)). The gain of T3's no-op rows is
not credible, since the earlier comparison below has the opposite sign. T9's first run lost 8%; its `compute` took 1.46 s (1.39–1.47)
against 1.33 s (1.32–1.37), which was not profiled.

Peers in the runs of 6edba0e: ipykernel took 4.42 s (4.37–4.90) for T8, Dask 14.2 s (13.6–15.9) and 15.8 s (14.0–16.7) for T9, and the
`os.stat` loop 0.108 s (0.108–0.112) for T10. Dask was slower than beside 0.1.0 (13.1 and 13.6 s), so T9's loss may be the machine's.

T8 by cell, in milliseconds. The allowance is the median of the three runs of 6edba0e.

| Cell | 0.1.0 | 6edba0e | Ratio | Allowed |
| --- | --- | --- | --- | --- |
| First cell | 45 (37–49) | 47 (45–48) | 1.04 | 52 |
| Imports | 1,136 (951–1,160) | 1,149 (1,090–1,238) | 1.01 | 961: **missed** |
| Assignment | 21 (21–25) | 24 (24–28) | **1.14** | 28 |
| Top-level loop | 710 (698–773) | 717 (710–897) | 1.01 | 941 |
| Loop over a function | 775 (639–804) | 662 (650–734) | 0.85 | 741 |
| Building a 64 MB frame | 289 (274–300) | 201 (198–221) | 0.70 | 253 |
| `groupby` | 254 (239–298) | 243 (239–255) | 0.96 | 277 |
| `iterrows` | 662 (599–805) | 629 (616–644) | 0.95 | 679 |
| 100,000 dictionaries | 255 (218–275) | 243 (218–253) | 0.95 | 278 |
| Writing 40 netCDF files | 1,211 (991–1,338) | 726 (707–805) | 0.60 | 852 |
| Reading them | 275 (234–341) | 287 (250–328) | 1.04 | 159: **missed** |
| Plot | 376 (332–452) | 389 (354–412) | 1.03 | 276: **missed** |
| Starting the kernel | 750 (709–773) | 690 (680–715) | 0.92 | |

### Commands

Each follows `python -m benchmarks.`. T1 to T6 called the same functions from a short script, to fit the six runs into 22 minutes.

| Rows | Command | Difference |
| --- | --- | --- |
| T1 to T5 | `one_machine --suites fanout state --tools recell --repeats 1` | Five unchanged commands for T4 |
| T6 | `edit_overhead --edits 3` | Only the first run, three unchanged runs and the edits; files and expected answers made once |
| T7 | `bundles local --size-gb 1 --no-peers --repeats 1` | |
| T8 | `kernel_overhead --repeats 1` | |
| T9 | `xarray_anomaly --workloads anomaly --repeats 1 --skip-notebook` | |
| T10 | `input_validation` | Only the unchanged case |

**Not run:** T6 without imports, and with 16 concurrent users; T7 at 4 and 10 GB; T9 with the median filter, and the plain reduction;
and the peers joblib, nbclient, marimo, dill and restic. [release-0.1-figures.md](release-0.1-figures.md) has their last figures, and
the rooflines.

## An earlier comparison (5f3e4ba)

The same method, with smaller inputs and at most 6 s of waiting for the host in any run. It selected what to profile.

| Work | 0.1.0 | 5f3e4ba | Ratio |
| --- | --- | --- | --- |
| T1 | 0.77 (0.76–0.79) | 0.90 (0.84–0.92) | **1.17** |
| T3, no-op, unchanged | 0.25 (0.20–0.26) | 0.27 (0.26–0.28) | **1.11** |
| T3, no-op, 1% changed | 0.26 (0.25–0.31) | 0.29 (0.27–0.33) | **1.12** |
| T4 | 0.33 (0.26–0.36) | 0.37 (0.35–0.41) | **1.11** |
| T5 | 0.85 (0.70–1.83) | 1.05 (0.91–1.05) | **1.24** |
| T6 with 4,000 files, 6 edits | 2.79 (2.70–3.04) | 2.52 (2.48–2.92) | 0.90 |
| The same, unchanged | 0.33 (0.32–0.37) | 0.38 (0.37–0.47) | **1.17** |
| T8, all 12 cells | 5.86 (5.68–6.59) | 5.64 (5.47–6.01) | 0.96 |
| T8, first cell | 0.036 (0.036–0.045) | 0.048 (0.045–0.054) | **1.33** |
| T8, imports | 1.11 (0.96–1.12) | 1.25 (1.07–1.27) | **1.12** |
| T8, assignment | 0.020 (0.019–0.023) | 0.023 (0.020–0.027) | **1.15** |
| T9 with 5 years, first run | 2.16 (1.83–2.61) | 2.05 (2.00–2.06) | 0.95 |
| Its edit | 1.43 (1.42–1.54) | 1.43 (1.36–1.44) | 1.00 |
| T10 with 20,000 files | 0.091 (0.089–0.097) | 0.085 (0.084–0.090) | 0.93 |

## Wrong guesses, and what was left

- No fix explains why T1, T3 and T5 look better in the final comparison. 0.1.0 itself moved between the two: T1 from 0.77 to 0.87 s,
  T3 from 0.25 to 0.33 s and T5 from 0.85 to 1.00 s. Over all six runs, T1 took 0.78 s at 0.1.0 and 0.86 s since. That is 10%, as its CPU
  time says, so **T1 is at the limit, not level**.
- T3 seemed to have lost 11%. A profile of the client's main thread counted 318,000 calls against 309,000, with the same work for each task.
- T5 seemed to have lost 24%. It is a difference of four wall times, and one commit's runs span 0.70 to 1.83 s. The client's CPU time
  for the whole command grew by 8%, from 3.01 to 3.24 s (medians of 7), and 0.15 s of that is there without any state.
- Compiling regular expressions was 18% of an unchanged run under `cProfile`. Without the profiler it is about 10 ms.
- The backup's check of neighboring rows is one of three for each new task, so dropping it might save 1 µs. It stays, because without it a
  damaged backup would confirm a false miss.
- Under `py-spy` at 500 Hz, an unchanged run seemed to have lost 48%, most of it in lookups. Timers show no such loss there. The profile
  did point at the progress threads.
