# Moving an import across an "error" filter reran no task

**Found by** the independent test of the known limits.

**Trigger.** A library's import adds a filter that overrides an earlier `simplefilter("error")`. The import was moved above that call.

**Effect.** Tasks kept the results of the other order. A deferred import also put its filter ahead of a later cell's.

**Cause.** The filters of imports were left out of settings and fingerprints, because deferral changes when they are added.

**Fix.** A filter that the user's import statement puts ahead of an overlapping "error" filter is saved as the cell's own. One from a
repeated import goes behind the cells' filters.

**Test.** `import_moved_across_an_error_filter` and the two cases after it in `tests/reruns/cases/settings.toml`.

**Cost.** Under an "error" filter, adding such an import reruns the later cells and tasks.
