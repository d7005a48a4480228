# S3 objects as outputs of a cell

## Problem

`to_zarr("s3://...", mode="w")` executed in every run and uploaded every chunk again. It had two reasons to be volatile. Its uploads
were network access. And Zarr lists the prefix before it deletes it, and reads its metadata before and after writing it, so the cell
had "read" objects that then changed.

## Options

| Option | Outcome |
| --- | --- |
| Save the objects in the store, and upload them on a hit, as for files | Not built. It stores every byte twice, and a restore would need write credentials. |
| Observe the final ETag of each object | Chosen for single objects. For a Zarr store it costs a request per chunk, and misses an added object. |
| Observe one listing, with ETags, of a prefix that the cell emptied | Chosen where it applies: one request per 1,000 objects. |
| Take the version from a listing at the end of the cell | Rejected: it would adopt another process's write as the cell's own. The version is computed from the responses to the cell's requests, and the existing check at the end of a cell compares it with the bucket. |

## Why reuse is sound

A cell is reused if its reads and its final outputs both hold now. A read that followed the cell's own write or recursive removal of
that path has the same result in any execution, so it is not recorded. Every other read is. Executing the cell would therefore see the
same values and write the same objects. A read-modify-write has a read and an output that contradict each other, so it is volatile.

`rm(recursive=True)` raises an error for an absent prefix, so the prefix's existence stays an input. Zarr's `delete_dir` suppresses
that error, and only there is it dropped.

An output's version is never that of an absent input. Otherwise a partner's run would assume a deleted output and not write it again.
Subjects hold only the public options, as those of reads do, so no credential is saved.

## What stays volatile

- **Tasks.** The results of a batch are looked up before any of its tasks runs, so one that is reused could be overwritten by one
  that executes. And a paused worker's attempt can upload after its successor has finished, and after a later cell has rewritten the
  store. Local files are fenced when they are published; S3 has no such step. Dask's chunks are fenced by [multipart uploads](dask-kernel-writes.md#tasks-upload-the-parts).
- **A store that several cells write.** The first cell's listing no longer matches, so it empties the store, and the others follow.
  Reusing them needs the outputs of a sequence of cells to be checked together.
- **Properties that an ETag does not cover.** An edit of a content type, and back, would leave the edited one.

## Replays

A restored cell may be replayed for an unsaved object, and its uploads cannot be staged. Without a check, the replay would overwrite
what a later cell of the run had written. The outputs are therefore compared before and after a replay.

Tests: `tests/tracing/test_s3_outputs.py`, against SeaweedFS. AWS itself was not tried.

## Independent test

Against SeaweedFS, every answer was right after: an edit above that wrote or deleted the same objects, also from a child process; a deleted chunk; a colleague's copy that
reused the store and then overwrote it; edits of a store's creation and of a `region` write below it; and a kill of the run after 13 of 400 uploads.
A search of the cluster's files, the client's directory and the project found no secret key.
