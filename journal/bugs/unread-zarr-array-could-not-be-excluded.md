# An unread Zarr array was exported, but could be neither seen nor excluded

**Found by** the independent test of bundles.

**How it showed.** `--with-inputs` included an array that `--dry-run` did not list, and of which `--exclude-file` said that
nothing matched.

**Cause.** The unread files of a store were added after the patterns were checked, and the summary listed only observed inputs.

**Fix.** The included files are selected once, before the check, and the summary lists that selection. A dry run no longer stops
after 20 files, and has one line for each Zarr array.

**Test.** `unread_zarr_array_cannot_be_excluded.py`.
