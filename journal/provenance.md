# Answers from the record

## Problem

Checkpoints had every cell's reads and writes, but no command led from a file to its run or from an input to its notebooks. Twenty thresholds gave twenty equal-looking rows in `log`.
Only the chosen options were built. The others were rejected by reasoning.

## Finding a file

| Option | Outcome |
| --- | --- |
| A reverse index from digests to runs | One lookup, but 40,000 more writes per commit, and nothing for existing checkpoints. |
| Record each notebook's absolute directory | Exact paths, but a colleague's equal run would get another checkpoint, and a figure in a paper has long been copied. |
| Scan the checkpoints, and match by content first and by a path's last components second | Chosen. It adds nothing to a run and works for old stores. Its time grows with the distinct records of all runs. |

The runs of a notebook share most records, so each is examined once per pass. `uses` repeats its pass until no further output is found. A derived output must match in its name and its directory's name too,
because unrelated Zarr stores have equal metadata files, which would connect every notebook.

A task's own entry would say which of a cell's 40,000 outputs came from which input. That is not used: the cell is the unit, which errs towards listing too much for a retraction.

## Work outside a checkpoint

| Option | Outcome |
| --- | --- |
| Commit a record of each script's and failed cell's tasks | It would have names and runs, but adds a commit to every script, a new root for GC, and nothing for existing stores or killed runs. |
| Scan the index for task entries that have effects | Chosen. Each primary filters its partition page by page, so only tasks that wrote or printed are sent. It costs a run nothing, and a question one pass over the task entries. |

A task of a checkpoint is found twice, so an output is left to its cell if a dependent cell has the same path and content. `why` scans only when no checkpoint explains the file.

## Sweeps

Starting all variants at once would share tasks, which merge in the queues, but every variant would execute the upstream cells and write their files at the same time. So the first runs alone.

Most notebooks write a fixed path. Concurrent variants could then read each other's file, and the table would be wrong without any error. Running the second variant alone shows whether paths depend on the
parameters, and a check afterwards covers the variants that differ from those two. The first version compared the recorded contents. Two racing cells can both record the later write's content, so it now
compares which saved cells wrote the path, and counts each execution of a volatile cell as another.

## Array differences

`diff` never unpickled, so it was safe on a stranger's bundle. A variable's recorded type is the author's claim and cannot make loading safe. The comparison is therefore an option.

## What an independent test found

| Wrong answer | Cause and fix |
| --- | --- |
| `uses` omitted appended files and SQLite databases, and `why` said that no run wrote them. | An update in place has no effect record. The volatile reasons name those files, so they count as outputs of unknown content. |
| A sweep whose variants append to one file and read it gave 1, 3, 3, 3 for the parameters 1, 2, 3, 4. | The same cause. |
| A sweep whose first two variants fail ran the others at once, although they shared a path. | A failed cell has no record, so only complete variants show that the paths differ. |
| `uses` missed everything that a volatile task read, such as one that also uses the network. | Nothing needed those observations, so the worker dropped them. They now reach a field of the cell's record that nothing validates. |
| `uses` stopped at `latest.nc -> v1.nc`. | Every derived output had to keep its name. Now only small files and those of Zarr stores must. |
| `why` attributed an empty file to any run that wrote one. | An empty file matches only by path. |
