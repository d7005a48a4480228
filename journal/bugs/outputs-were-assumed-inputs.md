# Outputs and replaced versions were assumed as inputs

**Found by** the independent test of bundles.

**How it showed.** After a partner's edit, a cell reported files that the notebook did not write any more. A Jupyter
session's bundle served the result of an input that its author had corrected.

**Cause.** The bundle assumed every observation of every execution.

**Fix.** `AssumptionSelector` goes through the cells in order. It skips the outputs of earlier cells, and keeps the last
version of each input.

**Tests.** `test_outputs_follow_the_partners_edits` and `test_only_the_last_version_of_an_input_is_assumed`.

**Cost.** A cell that last ran on an earlier version of an input executes at the partner.

**Left.** An output that the bundle omits must be assumed, or its readers could not be restored. It stays assumed after an
edited cell stops writing it. One case of `test_outputs_follow_the_partners_edits` is expected to fail.
