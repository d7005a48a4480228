# A task iterated over an aliased set in another order

**Found by** the independent test of the fixes to tasks' library state.

**Symptom.** A task tested a global set of integers with `in`, iterated over it through a dictionary, and got another order than plain Python.

**Cause.** To avoid a rerun, the order of a set that code only tests by name was no longer sent.

**Fix.** That exception is undone for sets with reproducible hashes.

**Test.** `tests/reruns/cases/indirect_inputs.toml`.

**Cost.** An equal set of numbers with another order reruns the task.
