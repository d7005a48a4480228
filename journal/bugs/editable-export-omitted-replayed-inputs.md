# `--editable-from` omitted the inputs of replayed cells

**Found by** the independent test of the operator's tools.

**Symptom.** A partner's edit failed if it used a value that cannot be saved, such as a Polars frame, from an earlier cell that read a file.

**Cause.** The edit replays that cell, whose inputs the export did not select.

**Fix.** The export plans the replays of the editable cells, and adds the inputs of those that cannot be skipped. It plans before
exclusions apply, so excluding a variable never adds the file from which it came.

**Tests.** `test_editable_bundle_has_the_inputs_of_replayed_cells`, and `tests/bundle/regressions/included_inputs_do_not_allow_edit.py --polars`.

**Cost.** Such a bundle is larger by those inputs.
