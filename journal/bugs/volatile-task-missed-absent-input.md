# A volatile task computed without an absent input

**Found by** the review of the known issues.

**Symptom.** At a partner, a task with `cache=False` globbed nothing, and the run exited with 0.

**Cause.** A volatile result carried only the preconditions of its writes.

**Fix.** Under an import it also carries its listings, absent probes and environment variables, which the client checks.

**Test.** `tests/bundle/regressions/absent_input_reads_as_empty.py --volatile-task`.

**Cost.** One more field in two messages of protocol 3.
