# An excluded file was exported under the name of a link

**Found by** following a lead of the independent test of the operator's tools.

**Symptom.** With `--with-inputs --exclude-file private/a.txt`, the bundle had that file's content if the run also read it through a
symbolic link, a hard link or a linked directory.

**Cause.** Patterns were compared only with the path by which the run had opened a file.

**Fix.** `bundle/file_aliases.py` also matches the resolved path, and compares the device and inode of a file and of its
directories with those of the excluded ones. It reads the links on disk, in the directory from which the export takes inputs.

**Test.** `test_exclusion_covers_the_other_names_of_an_input`.

**Cost.** With `--exclude-file`, the export resolves every path of the run. Not measured.
