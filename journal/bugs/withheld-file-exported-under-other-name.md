# An excluded or hidden file was exported under another name

**Found by** the independent test of bundles.

**How it showed.** A bundle held an excluded file as the `part.tmp` that its cell had renamed, or as a hard link if the export
began in another directory. It held a hidden token that was read through a visible link.

**Cause.** Files were matched by name, and links were found only on the exporter's disk.

**Fix.** The gate withholds content by digest, and tests the target of a link for hidden names. The canary test then found one
more route: a hidden input that a cell read and rewrote has no observation, so only its volatile reason shows that it was an
input. See [the gate](../export-gate.md).

**Test.** `test_canaries.py` and `excluded_file_is_exported_under_temporary_name.py`.
