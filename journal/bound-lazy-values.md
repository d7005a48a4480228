# Binding lazy values to their inputs

## Problem

A partner without the input Zarr store got a count of 0 where the answer was 274,966, with exit status 0: Zarr reads an absent
chunk as fill values. `load_checkpoint` of the previous run returned the present store's content. netCDF did not have the fault,
because opening a file observes all of it, and the saved value held its digest. Opening a Zarr store observes only its metadata.

## Options

| Option | Outcome |
| --- | --- |
| Put the digest of the whole store in the value | Not built. It is one line, but a notebook that reads one point of a petabyte store would hash all of it, and check every chunk on every edit. |
| Put a listing with sizes and times in the value | Not built. It still grows with the store, and is outdated whenever the opening cell is restored after a chunk changed. |
| Check the tasks' observations afterwards | Not built. It misses Dask's own schedulers, which a script uses by default, and `chunks=None`. |
| Check each read against what the checkpoint recorded | Chosen. A run pays nothing, and a checkpoint's reader pays for what it reads. |

A run needs no binding, because its right answer is that of a fresh run. That also let Dask arrays drop the digests of their
netCDF files, which had cost one `stat` per file in each serialization. A rewritten file now reruns its opening cell and the cells that
compute, but not the lazy cells between them.

A chunk that the run never read has no recorded content. Its change time and those of its directories decide, so a purge of
unread chunks is an error too. This is the one place where two clocks are compared.

## Wrong guesses

- A checking store for every partner. It changed the fingerprints of the reading tasks, so the author's saved results no longer
  matched. A store with an absent root now serializes like an ordinary one, and each process notices the absence itself.
- That a partner would select recell's scheduler. A script that only calls `load_checkpoint` computes with threads, and failed on
  the absent inputs although the blocks were in the bundle. Layers now substitute their saved blocks for other schedulers.

## Related faults

- A task that received a lazy dataset and returned a selection had read nothing, so it was reused after the file changed, and its
  result no longer loaded. The file is now an input of such a task. Dropping the digest from results was rejected: a saved handle would read newer content.
- `if not os.path.exists(path): write(path)` makes the file an input from the second run on. Export now adds the inputs that
  earlier runs of the same notebook wrote. After `prune`, or under another name, it takes `--with-inputs` or `--editable-from`.
- `--with-inputs` included only the chunks that were read, which gave the partner fill values for the rest. It now includes whole stores.

## Files that the run never read

The checks of this section were later [replaced](observed-lazy-reads.md).

Three cases gave a wrong answer. Each has a test that reproduces it.

**An older file in the place of an unread one.** The recorded size and an old mtime sufficed, so that `chmod` and `cp -a` were accepted. `mv` and
`cp -p` produce the same status. Only the ctime decides now, and `chmod` costs a refusal. Renaming a directory leaves the ctimes of its files alone, so
the ancestors count too. Requiring an old ctime of them, as for Zarr chunks, would refuse every value once any file appeared in the project. A
directory therefore counts as replaced only if its ctime is new and differs from its mtime, which a rename leaves and a new entry does not.

**A file that only a user function opens.**

| Option | Outcome |
| --- | --- |
| Wrap the loaded functions in a checking callable | Not built. It changes the fingerprints of their tasks, like the checking store above. |
| Check every file below a directory that a constant names | Not built. `"/"` and `"."` are ordinary constants, and a data root may hold millions of files. |
| Check the existing files that the graph's strings name, before the computation | Chosen. It holds under every scheduler and for native readers, but misses `f"{year}.csv"`. |
| Check what the tasks read, at the end of the computation | Chosen too. recell's workers report every read. Tasks in the calling process are seen through the `open` audit event. |

The second check cannot tell the tasks of the loaded graph from those that the caller added, because they are fused. It exempts the paths that
only the caller's part names, so a comparison of a checkpoint with newer files still works.

One case remained: a computed path that native code opens under Dask's own schedulers, or that is opened in their worker processes. No tracer runs
there, so the read leaves no trace, and the run recorded nothing about the file. The only sound rule would refuse every user function under those
schedulers. Such graphs now [run on recell's workers](bugs/untraced-read-of-loaded-function.md) instead.

**Another process's change after an update in place or a new link.** No record has the content that such an update leaves, so the next read
was taken to show it. Refusing every file with two contents would also refuse the ordinary "fix the file, then open it". A value that was saved at
or after the cell that saw the last content reads what it read in the run, and is accepted. For an earlier value, the file has no recorded content.
