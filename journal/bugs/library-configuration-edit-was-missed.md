# An edit of a library's files in the home directory reran nothing

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A matplotlib style is edited, or a file appears in `~/.config/zarr`, `~/.astropy` or `~/.local/share/intake`.

**Effect.** Every cell that used the library was restored.

**Cause.** A library's own directory was untracked apart from the files opened in it, matplotlib's entirely, and failed probes were not passed on to later users.

**Fix.** A listing of such a directory and its absence are inputs. `style.use` makes the named style's file an input. See [the design](../import-records.md).

**Test.** `tests/reruns/regressions/library_configuration_edit_is_missed.py`.
