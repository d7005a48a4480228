# State of the IPython shell was stale or missing after restored cells

**Found by** the independent tests of cells and of Jupyter.

**Symptom.** `%store -r` kept its first value. `%cd -` and `%popd` failed after a restored `%cd`. An edited cell ignored a restored
`ast_node_interactivity` or transformer.

**Cause.** IPython's database is not traced, the directory history was no setting, and setup cells were replayed after the shell had read its
settings.

**Fix.** Magics that use the database are volatile. The history is a setting. The process is prepared, and the globals of transformers are loaded and
read, before the shell gets the cell.

**Test.** `tests/notebook/test_shell_state.py`.

**Cost.** A cell with `%cd -q` executes again in a copy of the notebook's directory, as one with `%cd` did.
