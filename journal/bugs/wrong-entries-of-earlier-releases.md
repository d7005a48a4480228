# Wrong entries of earlier releases were still served

**Found by** the independent test of the operator's tools.

**How it showed.** A result that 0.1.0's audit tracer saved without its input stayed stale after the upgrade. The same holds for every
wrong entry that another bug in this directory left in a store or bundle.

**Cause.** Nothing in an entry tells whether its observations were complete.

**Fix.** The fingerprint versions of tasks and cells change, so no earlier entry matches. Dask summaries hash the task version, and imported
entries have the same fingerprints as local ones. Cell records carry the version, so a checkpoint that continues an old one is still
recognized. `show`, `diff`, `export`, `import`, `load_checkpoint`, `--from-cell` and `%recell restore` say that it predates the fixes.

**Tests.** `tests/compatibility/test_earlier_formats.py`.

**Cost.** Every cell and task executes once more after the upgrade, unless `--from-cell` continues the old checkpoint.
