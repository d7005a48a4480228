# `delayed(uuid.uuid4)()` repeated one UUID

Found by the independent test of Dask.

**Symptom.** Every `compute()` gave the same value, as with `secrets.token_hex` and `os.urandom`.

**Cause.** Entropy that recell itself reads is ignored, and the caller of a delayed function is the graph evaluator.

**Fix.** A call by the graph evaluator counts as a call by the notebook.

**Test.** `test_delayed_entropy_function_draws_in_each_graph` in `tests/dask_integration/test_process_local_state.py`.

**Cost.** Such calls execute in each graph. Not measured.
