# An import replaced files that the partner saved while it ran

**Found by** the independent test of bundles.

**How it showed.** The partner saved `settings.py` in the output directory while `import -o` copied results. The import
replaced it with the author's, without a backup or a message.

**Cause.** The paths were tested when the import began, and written with `os.replace` after the commit, up to an hour later.
The same test took a dangling symbolic link for an absent file, and the notebook of an earlier release was replaced on the
strength of that early test too.

**Fix.** The system call that creates the name decides: `link` for a file and `symlink` for a link, which both fail if the name
exists. The import then compares the contents, and stops unless they are equal. `renameat2` with `RENAME_NOREPLACE` was
rejected, because NFS lacks it. The notebook is written last, so a stopped import leaves nothing to run.

Two cases still test and then rename, microseconds apart: a file system without hard links, and the replacement of an unedited
notebook that a release before 0.3.0 extracted.

**Test.** `test_file_saved_during_an_import_is_kept`, which replaces the timed script.
