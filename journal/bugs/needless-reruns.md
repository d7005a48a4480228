# Open: six needless reruns

**Found by** the independent tests and the review of the known limits. No answer is wrong.

| Symptom | Cause | Script, expected to fail |
| --- | --- | --- |
| A project's copy executes a cell that globs below a resolved path. | The path cannot be followed through `glob`, so the location becomes an input. | `contracts/glob_below_resolved_path_reruns_in_copy.py` |
| An edit of an hvPlot cell runs the first such cell twice. | The first plot's change to the library has another digest in its replay. | `jupyter/hvplot_cell_executes_after_edit.py` |
| Jupyter and `recell run` execute each other's pandas cells after `tqdm.pandas()`. | `tqdm.auto` selects another class in each client. | `jupyter/tqdm_pandas_prevents_reuse_between_clients.py` |
| An edit replays an expensive cell that uses polars. | Every user of an unlisted native library joins its lineage. | `known/known_edit_replays_expensive_polars_cell.py` |
| The same with rasterio | The same | `known/known_edit_replays_expensive_rasterio_cell.py` |
| An edit replays an expensive cell that only read a connection. | Every user of an unsaved variable joins its lineage. | `known/known_edit_replays_expensive_reader_of_unsaved_object.py` |

**Cost.** There is no fix yet, and no attempt is recorded.
