# Saving a gigabyte of notebook state

## Problem

Twelve cells that each create 83 MB added 2.21 s to a run, against 1.24 s for one `dill` dump with fsync. The disk needs about 1 s
for two copies. A timeline showed strict alternation: the kernel computed and hashed while the disks were idle, then waited for
the upload. Each upload also started and ended with an empty pipeline.

## Options

| Design | Cost | Outcome |
| --- | --- | --- |
| Save each cell before the next starts | No overlap | Still used for small, slow or effectful cells, and in Jupyter |
| Upload from the live memory behind the following cells; a cell that reads the value waits | No gain if the next cell reads the value | **Chosen** for `recell run` |
| Copy the value, and let every following cell run | Twice the memory. Cells would use, and write files from, a value that may lose the race for its fingerprint (P3). | Not built |

Seconds added by 1 GB, in three alternating runs on an idle 32-core EPYC with 3 stores. Both sides already had the store's
receive buffers and the faster blob digest.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Saved before the next cell | 0.17 | 1.53 | 1.68 |
| Saved behind the next cells | 0.76 | 0.71 | 0.89 |
| dill, beside the second | 1.18 | 1.13 | 1.13 |

The 0.17 is wrong: it was the first run on a new virtual machine, where touching new memory slowed the plain Python run that is
subtracted (dill took 6.0 s there). A later first run even gave a negative time. The benchmark now makes an untimed plain run first.

With that correction, 2a00148 took 1.85, 0.71, 1.29 and 0.93 s on another such machine, beside 7.06, 1.57, 1.48 and 1.14 s for dill.
That is faster than dill in each run, but not the half that is the target.

The benchmark's cells are independent, which is the best case. A notebook whose next cell reads the value gets the first row.

## The upload is the limit

The disk was assumed to be the limit. Three threads with direct writes stored 2 GB in 0.42 to 0.62 s on the idle machine, while computing
the state takes 0.58 to 0.69 s, so nearly all of the writing could be hidden. Uploading data that is already hashed, on a loaded machine:

| Variant | Seconds per GB | Kept |
| --- | --- | --- |
| Two uploads at a time | 1.60-1.77 | |
| Six | 1.24-1.52 | Yes |
| Twelve | 1.45-1.47 | No |
| Six, without sampling for compression; with 12 MiB batches; with both | 1.18; 1.21; 1.15, beside 1.24 (one run each) | No |
| Six, with Reno in place of BBR on loopback | 1.46-1.75, beside 1.40-1.65 | No |

The client's event loop and each of the three stores' use about 0.7 s of CPU per GB, mostly copying messages, and the disk is busy for
70% of the time. Six store nodes gave 1.12 s. One range of chunks per hashing thread, instead of one future per chunk, cut 83 MB from 13.8 to 9.2 ms.

On the idle machine, 1 GB now adds 0.74 s (0.62-0.95), beside 1.06 s (1.04-1.06) for dill. Three runs of f7a999a on another such machine
gave 1.00 s (0.99-1.07), beside 1.19 s.

## What makes it safe

- Only a cell that affects later ones through variables alone is deferred: no settings, setup, written files or volatility.
- A checkpoint lists only the steps before the first unsaved one (P1).
- If another kernel saved the cell first with another value, the saved cells are applied again from there, and a step whose
  dependencies no longer hold is dropped. Only a cell that read the value dynamically, as in `globals()[name]`, can be one.
- A value that changes during its upload, through a pointer that the kernel cannot see, fails the store's digest check.
  The cell then executes again and nothing more is deferred.
- A crash loses at most 1 GiB of cells that took at most 10 s each.

## Compressible state

Random floats are stored raw. A temperature field is shuffled and compressed, and the shuffle held the GIL. It now uses numpy
if the process has already imported it. 268 MB of float32 on 8 threads, three alternating runs on a loaded machine:

| GB/s | Python slices | numpy |
| --- | --- | --- |
| Encode | 0.37, 0.48, 0.50 | 1.10, 1.18, 1.16 |
| Decode and verify | 0.76, 0.78, 0.78 | 1.61, 1.65, 1.54 |

Copying a transposed array undoes the shuffle at only 0.57 GB/s. One strided assignment per byte plane gives 2.8 GB/s.
Store nodes do not import numpy, and still verify at the first rate.
