# What "cell N" means in a kernel's checkpoint

A kernel committed its executions in the order in which they ran. After the author reran cells 1 and 3, `%recell restore NAME 8`
took the first eight executions: it omitted cells, included later ones and reported success.

| Option | Outcome |
| --- | --- |
| Sort the latest execution of each cell by the saved file | Reasoned, not built. Wrong twice: after `x = 5` is rerun alone, it pairs the new `x` with the old `y = x * 10`; and after `b.append(2)` ran twice, it restores the doubled list. |
| Commit only the cells that agree with a top-to-bottom run | Reasoned, not built. Never wrong, but one skipped `%pip` cell at the top leaves an empty checkpoint, and so nothing protects hours of later results from garbage collection. |
| Commit the kernel's state, and record which execution stands for each cell (chosen) | The walk in `notebook_order.py` takes, for each cell, the newest execution whose recorded reads hold from the top. It gives the top-to-bottom values after rerunning two cells, a cell that appends, and all cells (3 of 3 tests), and refuses when a cell is out of date. |

The same walk gives the out-of-date notice. When it ends in the kernel's own variables, only its executions are committed.

My first version ignored cells that the saved file lacked. A new notebook has one empty cell until the first autosave, so
the notice would have been missing exactly when someone first tries it. Such cells now follow the cell that ran before them,
for notices only.

## Finding the file after a rename

Jupyter Server sets `JPY_SESSION_NAME` once. Searching the directory for the kernel's cell ids would read every notebook, and
finds two after "Duplicate". Asking the server needs its token. The server saves in place and renames the inode, so the kernel
keeps an `O_PATH` descriptor and reads its path from `/proc`. As a second guard, `%recell update` refuses a file that has no cell
that the kernel ran. A rename on another NFS client is not followed; that guard then applies.
