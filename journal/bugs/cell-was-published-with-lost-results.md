# A cell was published although its Refs were gone

**Found by** the independent test of the cluster under faults.

**Symptom.** After an expiry and `gc`, the advised rerun restored the cell and committed unreadable Refs.

**Cause.** Publication confirmed no link.

**Fix.** It confirms them and recomputes missing results. If that fails, the run goes back to their cell.

**Test.** `test_run_recomputes_a_lost_result_that_no_cell_reads` in `tests/client/test_lost_results.py`.

**Cost.** A cell that keeps a Ref which a thin bundle omitted computes it, or fails. Not measured.
