# A partner without the author's data root computed on an empty listing

**Found by** the independent test of the operator's tools.

**Trigger.** The author's cell globbed the absolute path of a data root. The partner had no such root, or had it elsewhere, and edited
a parameter.

**Effect.** The run printed 0 for 12, with exit status 0.

**Cause.** Assumed inputs are relative to the root, and the partner's cell observed the author's absolute path, which matched none.

**Fix.** The bundle records the directories of the data roots, also those of an import that it continues. Absent inputs are looked for
under those too.

**Later.** A checkpoint [records the directories](export-without-data-roots.md). They are still unknown for a bundle of 0.1.0 or 0.2.0.

**Test.** `tests/bundle/regressions/undefined_data_root_reads_as_empty.py`.

**Second attempt.** Code that tests for the author's root in order to choose the partner's was refused
(`tests/bundle/regressions/probe_of_authors_data_root_is_refused.py`). That test is allowed if the partner's root is not empty.

**Cost.** A bundle reveals the directories of the author's data roots, and such an edit fails until the partner has the data.
