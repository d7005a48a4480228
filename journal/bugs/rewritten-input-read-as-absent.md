# An input that a later cell saved again read as absent

**Found by** the independent test of bundles.

**How it showed.** The partner's threshold edit summed only the other files of a directory.

**Cause.** A path that any cell wrote was an output for all cells, also for those before the write.

**Fix.** A file that a cell found before any cell wrote it stays an input. It is included if it still has the content that was
read, and named in a warning otherwise.

**Test.** `rewritten_input_reads_as_absent.py`.
