# A nested task ignored the options of its parent

**Found by** the independent test of tasks.

**Trigger.** A task submitted another inside `xarray.set_options`, `decimal.localcontext` or `numpy.errstate`.

**Effect.** The nested task ran with the client's options.

**Cause.** `Session.get_view` replaced the captured options by those of the parent's view.

**Fix.** It passes the present options on. The parent's entry records the nested task's groups of options with the states of its own view.

**Test.** `test_nested_task_adopts_the_options_of_its_parent` in `tests/notebook/test_library_configuration.py`.

**Cost.** A nested task is not shared between parents that set different values for the options that it uses.
