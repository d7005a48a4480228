# Pickled, converted and recomputed collections of a checkpoint read a later change

**Found by** the independent tests of Dask and of Jupyter.

**Symptom.** These computed from a changed file without an error.

| Collection | Cause | Fix |
| --- | --- | --- |
| A pickled or deep copy | Checks are bound to objects by identity. | The pickle of a dataframe or graph carries the recorded digests, and its copy checks them without a session. |
| The result of `to_bag` | It builds a new graph. | It inherits the checks. |
| An array with a step that opens files by path, from its second computation on | A layer was checked once, when it loaded. | Each computation unloads such layers, and converted copies are bound to the same inputs. |
| The result of `optimize`, if it was imported before the load | Only the module attribute was wrapped. | A function that `optimize` calls is wrapped instead. |

**Test.** The last three tests of `tests/dask_integration/test_bound_inputs.py`.

**Cost.** Such a pickle needs recell, and grows with the run's inputs. The process that loads it hashes them once.

**Open case.** A file that no cell read has no recorded content, as for a bag that the run never computed. That is the expected failure of
`test_optimize_imported_before_the_load_keeps_the_input_check`. Comparing its change time with the commit would refuse every copy of a project. Not attempted.
