# A glob in an absent input directory was empty

**Found by** the independent test of the operator's tools.

**Cause.** Only names that the author's patterns had matched were missed, not a directory that was merely listed, or a link.

**Fix.** An empty listing in or below an absent input fails, unless the author's was empty too.

**Tests.** `tests/bundle/regressions/edited_pattern_lists_only_included_inputs.py`, and `tests/bundle/regressions/derived_data_path_reads_as_empty.py --link`.

**Cost.** A partner's new pattern there fails even if it would match none of the author's files.
