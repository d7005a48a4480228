# Open: five needless reruns

**Found by** the independent tests and the review of the known limits. No answer is wrong.

| Symptom | Cause | Script, expected to fail |
| --- | --- | --- |
| A project's copy executes a cell that globs below a resolved path. | The path cannot be followed through `glob`, so the location becomes an input. | `contracts/glob_below_resolved_path_reruns_in_copy.py` |
| Jupyter and `recell run` execute each other's pandas cells after `tqdm.pandas()`. | `tqdm.auto` selects another class in each client. | `jupyter/tqdm_pandas_prevents_reuse_between_clients.py` |
| An edit replays an expensive cell that uses polars. | Every user of an unlisted native library joins its lineage. | `known/known_edit_replays_expensive_polars_cell.py` |
| The same with rasterio | The same | `known/known_edit_replays_expensive_rasterio_cell.py` |
| An edit replays an expensive cell that only read a connection. | Every user of an unsaved variable joins its lineage. | `known/known_edit_replays_expensive_reader_of_unsaved_object.py` |

The first two were reviewed, and no code was written for them:

- `glob` returns absolute paths, and a cell can print, sort or hash their text. Reuse needs a proof that each one only locates a file. The present proof follows
  single paths through locals. It would have to follow iterators through generators, loops and notebook variables, and a mistake would restore another directory's result.
- The two `tqdm` classes do patch pandas differently, and `progress_apply` displays other output in each client. A lineage covers a whole library, and no record
  shows which of its attributes a cell used. Ignoring the difference would also ignore a patch that changes values.

**Cost.** There is no fix yet, and no attempt is recorded.
