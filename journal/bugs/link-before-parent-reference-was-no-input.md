# A retargeted link was missed after `chdir(link)` and in `link/../file`

**Found by** the independent tests of cells and of tasks.

**Trigger.** `ln -sfn run2 latest` between two runs of work that enters `latest` or opens `latest/../a`.

**Effect.** The work was restored with the files of the old target, and later cells wrote there.

**Cause.** Normalizing a path resolved the part before `..`, and the saved working directory is physical. Neither recorded the links.

**Fix.** Each component that the kernel traverses there is a link input, also if it is no link. A path behind an absolute link counts as a literal.

**Test.** `tests/tracing/test_name_resolution.py`, and `working_directory_behind_a_link` in `tests/reruns/cases/locations.toml`.

**Cost.** A copy in which such a component is another link reruns the work.
