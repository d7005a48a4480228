# One lookup per task, or Merkle summaries of a fan-out

## Problem

When a cell with 40,000 tasks reruns, every task is looked up although few changed. A summary entry per range of
tasks could answer an unchanged range with one lookup.

## Options

Commit 6a47ec8 has summaries of 256 consecutive tasks, keyed by the hash of their fingerprints. Three alternating runs of
`map(...).result()` on no-op tasks, 3 stores and 4 workers, on a shared and busy machine. Seconds, median (range):

| Change since the last run | 40,000, per task | 40,000, summaries | 400,000, per task | 400,000, summaries |
| --- | --- | --- | --- | --- |
| Cold | 0.86 (0.84–0.88) | 0.91 (0.81–0.93) | 6.04 (5.83–6.31) | 7.32 (6.81–7.51) |
| None | 0.31 (0.27–0.37) | 0.21 (0.15–0.25) | 2.65 (2.41–3.05) | 1.45 (1.44–1.62) |
| 1% appended | 0.32 (0.26–0.35) | 0.20 (0.20–0.32) | 2.85 (2.73–2.88) | 1.48 (1.41–1.50) |
| 1% changed, scattered | 0.31 (0.25–0.39) | 0.35 (0.31–0.38) | 2.64 (2.60–2.71) | 2.37 (2.33–2.61) |
| One task inserted first | 0.30 (0.28–0.31) | 0.29 (0.28–0.40) | 2.56 (2.53–2.61) | 2.62 (2.47–2.83) |

## Decision

**One lookup per task**, except for [Dask layers](layer-summaries.md). The expected gain was an order of magnitude. It was under 2×, because the client still
serializes and fingerprints every argument to compute a range's key. At the usual size that is 0.1 s.

- The case that summaries win most often, nothing changed, never reaches task lookups in a notebook: the cell record
  is already the summary of the whole fan-out.
- A threshold edit changes every fingerprint, and rewritten files are scattered. Neither gains, and cold runs lose 5 to 20%.
- Tasks that read files need validation one by one, so they were not summarized at all.
- The prototype was incomplete in ways that would cost more: a hit did not stamp the task entries for GC, and
  `recell invalidate` did not reach summaries.
