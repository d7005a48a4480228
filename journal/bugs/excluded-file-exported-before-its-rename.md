# An earlier version of an excluded file was exported

**Found by** the tester of the export's gate.

**How it showed.** Three cells wrote, extended and renamed `part.tmp`. The bundle held its first version, or the lines logged to
it.

**Cause.** Only the final digest and the temporary files of the last cell were withheld.

**Fix.** The gate walks the cells backwards. A path that the writer of an excluded file removed is withheld in all earlier cells,
and so are the paths that its own writers removed.

**Test.** `excluded_file_is_exported_before_its_rename.py`.
