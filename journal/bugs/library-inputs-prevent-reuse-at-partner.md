# A library's incidental inputs prevented reuse at a partner

**Found by** the independent test of the fixes for library state.

**Trigger.** pint loads a file of definitions, or a library reads each user's key from `~/.config/LIBRARY/api.json`.

**Effect.** The partner executed the cell again.

**Cause.** Earlier fixes made the times that unaudited libraries read, and the files in their user directories, inputs.

**Fix.** A library that pint calls counts as a part of it. For all audited packages, that [gave stale results](file-time-under-callback-was-stale.md). The key file is still an input: nothing tells it from a
setting, and ignoring it again would give stale results.

**Test.** `dependency_of_an_audited_package_reads_a_modification_time` in `tests/reruns/cases/metadata.toml`.
`tests/known_bugs/scripts/bundle/library_inputs_prevent_reuse_at_partner.py --api-key` is expected to fail.

**Cost.** The times that such a dependency compares are no inputs.

**Why the key file cannot be exempted.** Take two libraries that read the same path at both sites. One only authenticates with the content, and
the other selects a data set by it. Their traces are equal, so a rule that reuses the first cell also reuses the second, with a wrong answer.
