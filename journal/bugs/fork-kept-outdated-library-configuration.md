# A forked run kept the `matplotlibrc` of the previous run

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A restored cell above the imports puts back another version of a file that an import reads.

**Effect.** The edited cell ran with the other version's options, and the result was saved.

**Cause.** The preload server checked its inputs before the fork, and so before the restored cells published their files.

**Fix.** If a restored cell has file effects, the fork checks the server's inputs outside the installation again before it executes a cell, and otherwise continues in a process without libraries.

**Test.** `test_fork_does_not_keep_a_configuration_that_a_restored_cell_replaces` in `tests/notebook/test_preloading.py`.
