# A refused export was resumed with its old checkpoint

**Found by** the independent test of bundles.

**How it showed.** `export --with-inputs` refused a changed input. After the notebook ran again, an export to that location
gave the old results.

**Cause.** The refusal kept the pin, so the next command counted as a resumption.

**Fix.** A first attempt that cannot include an input releases its pin. A resumed attempt keeps it, because it may be the
last reference to the checkpoint, and its error names the `--abort` command.

**Test.** `test_refused_export_does_not_pin_its_checkpoint`.

**Cost.** None.
