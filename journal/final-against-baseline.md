# The final version against the baseline

`baseline` (3437137) and main ran alternately, three times each, on an idle 32-core AMD EPYC machine with 3 stores and
12 workers. Both used main's benchmark code, with new data and a new cluster for each run, and every answer was checked.

## Release 0.2.0 (d3dee00)

The command was `python -m benchmarks.one_machine.single_pass`, run [as against 0.1.0](release-0.2-against-0.1.md#repeating-it).
T2, T3 with 16 KiB results, and T6 have 8,000 tasks or files instead of 40,000. The baseline has no bundles (T7) and no benchmark for T10.
The virtual CPUs waited 39 s for the host in the first baseline run, which has most of the baseline's maxima, and under 2 s in the others.
Two small fixes followed d3dee00, up to ba8d53a. They were not timed against the baseline.

Seconds, median (range). A loss of more than 10% is bold.

| Work | Baseline | d3dee00 | Ratio |
| --- | --- | --- | --- |
| T1, 40,000 no-op tasks | 1.79 (1.72–1.81) | 0.80 (0.78–0.82) | 0.45 |
| T1, CPU time of the cluster | 20.20 (19.35–20.36) | 8.15 (7.80–8.42) | 0.40 |
| T2, 8,000 tasks, time above the 6.67 s bound | 0.93 (0.84–1.29) | 0.63 (0.54–0.64) | 0.68 |
| T3, no-op, unchanged | 0.21 (0.20–0.25) | 0.24 (0.21–0.25) | **1.14** |
| T3, no-op, 1% changed | 0.26 (0.24–0.27) | 0.25 (0.24–0.31) | 0.95 |
| T3, 8,000 × 16 KiB, unchanged | 0.51 (0.47–0.64) | 0.28 (0.26–0.28) | 0.55 |
| T3, 8,000 × 16 KiB, 1% changed | 0.64 (0.55–0.79) | 0.34 (0.33–0.38) | 0.52 |
| T4, unchanged notebook, 15 commands | 0.27 (0.21–0.37) | 0.28 (0.26–0.38) | 1.03 |
| T5, checkpoint of 1 GB | 2.73 (2.18–5.25) | 0.87 (0.75–0.98) | 0.32 |
| T5 with the fixed cost of a run | 3.59 (2.88–6.27) | 1.40 (1.38–1.44) | 0.39 |
| T6, 8,000 files, overhead of the edit, 9 edits | 4.07 (3.80–5.60) | 2.65 (2.40–2.95) | 0.65 |
| T6, first run of 16,800 tasks | 19.37 (17.86–21.95) | 8.03 (7.00–8.06) | 0.41 |
| T6, unchanged, 9 commands | 0.32 (0.29–0.40) | 0.41 (0.34–0.49) | **1.26** |
| T7, export of 1 GB | Not supported | 1.15 (1.09–1.16) | |
| T7, import of 1 GB | Not supported | 1.80 (1.62–1.88) | |
| T8, all 12 cells | 7.08 (6.70–7.79) | 5.20 (5.19–5.33) | 0.73 |
| T9, anomaly, first run | 12.26 (12.06–14.11) | 2.84 (2.75–2.91) | 0.23 |
| Its `compute` | 10.30 (10.11–11.96) | 1.40 (1.39–1.53) | 0.14 |
| T9, threshold edit | 3.86 (3.75–4.16) | 2.30 (2.15–2.35) | 0.60 |
| Its `compute` | 1.91 (1.78–2.17) | 0.84 (0.82–0.86) | 0.44 |
| T10, three medians of 9 checks | Not supported | 0.120 (0.113–0.129) | |

T8 by cell, in milliseconds. ipykernel and the allowance are from the runs of d3dee00.

| Cell | Baseline | d3dee00 | Ratio | ipykernel | Allowed |
| --- | --- | --- | --- | --- | --- |
| First cell | 153 (152–154) | 41 (41–42) | 0.27 | 33 (26–36) | 56 |
| Imports | 1,148 (1,052–1,311) | 1,074 (1,069–1,174) | 0.94 | 803 (767–848) | 903: **missed** |
| Assignment | 30 (20–32) | 25 (22–32) | 0.83 | 9 (8–11) | 30 |
| Top-level loop | 682 (651–775) | 718 (689–742) | 1.05 | 682 (632–683) | 770 |
| Loop over a function | 636 (610–639) | 692 (643–811) | 1.09 | 600 (591–606) | 680: **missed** |
| Building a 64 MB frame | 322 (309–350) | 215 (202–223) | 0.67 | 54 (52–54) | 252 |
| `groupby` | 262 (229–278) | 240 (237–268) | 0.92 | 212 (210–244) | 272 |
| `iterrows` | 646 (604–799) | 626 (622–660) | 0.97 | 580 (547–584) | 677 |
| 100,000 dictionaries | 1,222 (1,186–1,285) | 215 (208–216) | 0.18 | 214 (201–231) | 264 |
| Writing 40 netCDF files | 1,079 (1,038–1,175) | 711 (669–766) | 0.66 | 621 (614–651) | 806 |
| Reading them | 234 (213–272) | 261 (228–262) | **1.12** | 105 (105–112) | 147: **missed** |
| Plot | 652 (631–738) | 355 (352–365) | 0.54 | 210 (208–214) | 270: **missed** |
| Starting the kernel | 647 (586–698) | 709 (645–753) | 1.10 | 576 (548–638) | |

- **Unchanged runs have not gained.** T4 is level by its medians, but the baseline's quietest run took 0.21 to 0.24 s, which d3dee00 never
  reached. The unchanged heatwave run lost 84 ms, of which 53 ms [came after 0.1.0](release-0.2-against-0.1.md).
- T3's unchanged no-op tasks lost 30 ms, reading 40 netCDF files 27 ms, and starting the kernel 62 ms. Their ranges overlap the baseline's,
  and none was profiled.

## Release 0.1.0 (01c8489 and c39c261)

Seconds, median (range). The fixes of wrong answers between c39c261 and 0.1.0, from bbd10ff on, were not timed here.

01c8489, `one_machine --suites state fanout --repeats 1`. The virtual CPUs waited for the host for 535 s in the first baseline run,
which has every baseline maximum but T4's, and for at most 11 s in the others.

| Work | Baseline | Main | Ratio | Peer, in main's runs |
| --- | --- | --- | --- | --- |
| T1, cold no-op tasks | 1.73 (1.68–3.62) | 0.82 (0.78–0.87) | 0.47 | joblib 3.63 (3.59–3.80) |
| T2, cold, whole time | 37.81 (37.33–63.21) | 35.23 (34.74–35.27) | 0.93 | 36.69 (36.32–37.15) |
| T3, no-op, unchanged | 0.26 (0.23–0.33) | 0.24 (0.23–0.44) | The ranges overlap | 1.25 (1.19–1.28) |
| T3, no-op, 1% changed | 0.26 (0.25–0.37) | 0.29 (0.25–0.39) | The ranges overlap | 1.10 (1.08–1.17) |
| T3, 16 KiB, unchanged | 2.74 (2.22–3.74) | 1.09 (1.01–1.20) | 0.40 | 2.43 (2.41–2.74) |
| T3, 16 KiB, 1% changed | 2.73 (2.39–4.06) | 1.26 (1.22–1.39) | 0.46 | 2.24 (2.14–2.39) |
| T4, unchanged notebook | 0.32 (0.31–0.36) | 0.46 (0.42–0.46) | **1.42** | nbclient 1.03, 4.12 and 4.13 |
| T5, checkpoint of 1 GB | 2.25 (2.12–4.09) | 0.71 (0.63–0.79) | 0.31 | dill 1.59 (1.11–2.85) |

c39c261, `one_machine --suites state --repeats 1` and `edit_overhead --edits 5`. The state suite was repeated because its peers had
varied so much. **The host was contended**: the virtual CPUs waited 254, 329 and 131 s in the baseline's runs, and 170, 72 and 13 s in
main's, so the ratios may favour main.

| Work | Baseline | Main | Ratio | Peer, in main's runs |
| --- | --- | --- | --- | --- |
| T4, unchanged notebook | 0.46 (0.38–0.48) | 0.46 (0.45–0.48) | The ranges overlap | nbclient 1.32 (1.22–1.35) |
| T5, checkpoint of 1 GB | 3.47 (2.84–4.57) | 1.01 (0.34–1.05) | 0.29 | dill 1.42 (1.23–1.54) |
| Heatwaves: cold, 84,000 tasks | 88.72 (81.08–93.92) | 33.61 (25.47–35.56) | 0.38 | |
| Cell 9 edit, overhead, 15 edits | 5.80 (4.58–8.90) | 3.94 (2.72–5.09) | 0.68; the ranges overlap | |
| The same without plain Python's import time | 4.41 (3.20–7.03) | 2.53 (1.31–3.14) | 0.57 | |
| Two users make the same edit | 5.56 (5.48–6.63) | 3.94 (3.90–4.24) | 0.71 | |
| 1% of the files rewritten | 10.88 (9.79–11.89) | 10.17 (8.40–10.29) | The ranges overlap | |
| Unchanged | 0.91 (0.80–0.93) | 0.67 (0.65–0.90) | The ranges overlap | |
| Revert | 0.64 (0.64–1.00) | 0.87 (0.53–0.95) | The ranges overlap | |
| A comment in every cell | 0.63 (0.61–0.90) | 0.85 (0.55–0.88) | The ranges overlap | |

- **T4 got worse.** It took 0.42 to 0.48 s in all six runs, against 0.32 s for the baseline in the first set and for a18fad8 below.
  That was not profiled, nor were nbclient's two runs of 4.1 s.
- T5 meets its target in the first set (0.44 of dill), but not in the second (0.71) or over all six runs (0.51). It is a difference of
  times, and the run with 0.34 s subtracts a plain Python run whose computing took twice as long as usual.
- In main's least contended run, the edit's overhead was 3.43 s (2.72–3.96) and the cold run took 25.5 s. These runs show no gain
  over a18fad8 (3.09 s and 25.3 s).

### Ordinary cells

01c8489, `kernel_overhead --repeats 2` in each of main's three runs. Milliseconds, median (range) of 6. A miss is bold.

| Cell | ipykernel | recell | Allowed |
| --- | --- | --- | --- |
| First cell of the kernel | 26 (24–42) | 44 (34–54) | 49 |
| Imports | 799 (756–1,854) | **1,090 (944–1,240)** | 899 |
| Assignment | 8 (6–11) | 21 (19–25) | 29 |
| Top-level loop | 718 (649–1,160) | 756 (687–886) | 810 |
| Loop over a function | 622 (590–1,212) | 678 (634–757) | 705 |
| Building a 64 MB frame | 58 (53–78) | 238 (156–330) | 257 |
| `groupby` | 229 (213–300) | 250 (236–259) | 291 |
| `iterrows` | 601 (575–901) | **702 (625–957)** | 700 |
| 100,000 dictionaries | 250 (234–274) | 258 (236–297) | 304 |
| Writing 40 netCDF files | 680 (655–996) | **1,073 (1,016–1,190)** | 870 |
| Reading them | 130 (113–154) | **288 (252–293)** | 174 |
| Plot | 234 (221–314) | **392 (369–448)** | 296 |
| All cells | 4,383 (4,225–7,269) | 5,758 (5,670–6,309) | |
| Starting the kernel | 576 (551–840) | 924 (874–1,156) | |

## An earlier comparison (a18fad8)

Seconds, median (range), from `one_machine --suites state fanout --repeats 1` and `edit_overhead --edits 5`:

| Work | Baseline | Main | Ratio |
| --- | --- | --- | --- |
| T1, cold no-op tasks | 1.88 (1.75–1.97) | 0.91 (0.82–0.94) | 0.48 |
| T2, cold, whole time | 37.73 (37.49–37.82) | 35.05 (34.76–35.36) | 0.93 |
| T3, no-op, unchanged | 0.25 (0.23–0.34) | 0.26 (0.23–0.31) | The ranges overlap |
| T3, no-op, 1% changed | 0.28 (0.25–0.29) | 0.25 (0.24–0.32) | The ranges overlap |
| T3, 16 KiB, unchanged | 2.57 (2.25–2.80) | 1.12 (1.04–1.17) | 0.43 |
| T3, 16 KiB, 1% changed | 2.64 (2.42–2.87) | 1.23 (1.20–1.35) | 0.47 |
| T4, unchanged notebook | 0.36 (0.24–0.44) | 0.32 (0.29–0.33) | The ranges overlap |
| T5, checkpoint of 1 GB | 2.91 (2.79–4.28) | 0.86 (0.68–1.19) | 0.29 |
| Heatwaves: cold, 84,000 tasks | 81.85 (80.06–82.14) | 25.29 (24.96–26.01) | 0.31 |
| Cell 9 edit, overhead, 15 edits | 5.06 (4.46–5.37) | 3.09 (2.98–3.59) | 0.61 |
| Two users make the same edit | 5.57 (5.35–5.79) | 3.36 (3.27–3.39) | 0.60 |
| 1% of the files rewritten | 10.59 (10.39–11.87) | 6.90 (6.26–8.46) | 0.65 |
| Unchanged | 0.54 (0.53–0.64) | 0.45 (0.45–0.46) | 0.84 |
| Revert | 0.61 (0.55–0.63) | 0.51 (0.41–0.53) | 0.83 |
| A comment in every cell | 0.58 (0.55–0.63) | 0.43 (0.42–0.48) | 0.75 |

The baseline itself was slower than in the comparison below (edit 5.06 against 4.60 s), so compare only within a table.
joblib and Dask did not run. The single changes since that comparison are in [task-overhead.md](task-overhead.md),
[client-speed.md](client-speed.md), [checkpoint-speed.md](checkpoint-speed.md) and [edit-latency.md](edit-latency.md).
Of four changes to the edit that were disabled one at a time, none moved it by more than the noise.

## An earlier comparison

Main was be5bb67 for T1 to T5 and 2305b12 for the heatwave example.

Seconds, median (range). `python -m benchmarks.one_machine --suites state fanout --repeats 1`:

| Work | Baseline | Main | Change |
| --- | --- | --- | --- |
| T1, cold no-op tasks | 1.74 (1.71–1.84) | 2.43 (2.39–2.73) | **40% slower** |
| T2, cold, whole time | 37.3 (36.7–37.5) | 38.0 (37.8–38.3) | **0.7 s slower** |
| T3, no-op, unchanged | 0.26 (0.23–0.27) | 0.25 (0.22–0.27) | None |
| T3, no-op, 1% changed | 0.28 (0.28–0.29) | 0.29 (0.28–0.32) | None |
| T3, 16 KiB, unchanged | 2.43 (2.29–2.43) | 2.07 (1.81–2.13) | 15% less |
| T3, 16 KiB, 1% changed | 2.32 (2.31–2.54) | 2.13 (1.92–2.21) | 8% less, about the baseline's spread |
| T4, unchanged notebook | 0.34 (0.33–0.35) | 0.37 (0.35–0.38) | 0.03 s slower; the ranges overlap |
| T5, checkpoint of 1 GB | 2.48 (2.35–2.63) | 2.21 (2.09–2.26) | 11% less, about the baseline's spread |

`python -m benchmarks.edit_overhead --edits 5`, whole command unless stated:

| Scenario | Baseline | Main | Change |
| --- | --- | --- | --- |
| Cold, 84,000 tasks | 79.5 (76.8–85.0) | 29.0 (28.9–29.8) | 2.7 times as fast |
| Cell 9 edit, overhead, 15 edits | 4.60 (3.95–5.08) | 3.45 (3.30–3.77) | 25% less |
| Two users make the same edit | 4.89 (4.29–5.07) | 3.84 (3.58–3.98) | 21% less |
| 1% of the files rewritten | 9.34 (9.01–10.67) | 8.62 (8.58–9.52) | The ranges overlap |
| Unchanged | 0.59 (0.58–0.60) | 0.62 (0.61–0.68) | 0.02 s slower |
| Revert | 0.64 (0.59–0.64) | 0.64 (0.64–0.78) | None |
| A comment in every cell | 0.60 (0.55–0.64) | 0.64 (0.60–0.72) | None |

In two baseline runs the virtual CPUs waited 87 s in all for the host, against 1 to 2 s in the other runs. Against the
undisturbed baseline run alone (edit 4.09 s, cold 76.8 s), the edit gains 16% and the cold run 2.6 times.

## Each change by itself

These were measured separately, some on a loaded machine, so they do not add up to the tables above.

| Change | Its own gain | Journal |
| --- | --- | --- |
| Reusing a task process after it reads files | 52.1 to 8.5 ms per netCDF task | [task-processes.md](task-processes.md) |
| Restored imports without the seccomp filter | 4.59 to 4.16 s per edit | [edit-latency.md](edit-latency.md) |
| Pipelined fetches; then no trimming by glibc | 4.3–4.6 to 3.9 s; then to 2.3 s | [client-speed.md](client-speed.md) |

## What got worse, and wrong guesses

- T1 and T2 both lost 0.7 s, or 17 µs per task. The cause, found later, was extra round trips to the tracing
  supervisor, such as an intercepted `getcwd` after every task. Each task opens a log file, so it is not a pure no-op.
- The targets assumed slower peers: joblib at 12.1 s for T1, dill at 5.4 s and nbclient at 1.9 s. On the idle machine
  they took 3.70, 1.24 and 0.89 s. T1 and T5 would pass against the old figures, and miss against the same run's.
- T5 looked bound by the disk, from a rate of about 1 GB/s that matches `cp`. Writing 1 GB from memory with fsync took
  0.39 to 0.51 s in these runs, so two copies need about 1 s, and T5 is about twice its limit.
- Dask ran once, in the first run, because it added over 100 s to each.
