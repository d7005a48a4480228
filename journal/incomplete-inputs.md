# What a partner's edit may do with incomplete inputs

## Problem

An import assumes the inputs that a partner lacks, so that the author's cells are restored. Six kinds of edit still ran to the end on a part of the author's
inputs, and printed another answer than the author would get. Each had an expected failure among the tests. The widened pattern alone had had four fixes, each a guess
about suffixes or prefixes, and each had either missed a case or failed an ordinary edit.

## Rule

An assumption may restore the author's work. Work that executes fails if it touches something that the site has only in part. The checks over-approximate, so
`RECELL_ACCEPTED_INPUTS` lets a partner take a directory, file or variable as it is. A result that was saved with it is checked again without it.

## Unused entries

| Option | Outcome |
| --- | --- |
| Suffix and common prefix, with exceptions (0.3.0) | Missed `*`, `*mask*` and the suffixes of outputs. Failed `*ssp5*` beside `docs`. |
| Mark the directory, and fail every new pattern there | Sound, but a threshold edit that globs its own output `*_{threshold}.*` fails beside any README. That is the partner's main job (`test_unused_documents_do_not_fail_a_pattern_of_outputs`). At first it was used for bundles of 0.3.0; see the last section. |
| Export the names | Exact, but discloses files that the run never saw, also in the parents of inputs. |
| Export shapes (chosen) | The suffix and the punctuation, with masks for letters and digits. A pattern is widened to match the masks. |

Shapes need no exception: a property test checks that a pattern which selects a name selects its shape. `README.md` has no underscore and `docs` no digit, so ordinary patterns pass.
Two things had to be added. The outputs of the notebook's earlier runs have exactly the shape of the partner's next output, so they are not counted. And a listing of an absent directory
is checked as a selection of that directory in its parent.

**Cost.** A bundle discloses the lengths and punctuation of those names. `*` fails wherever the author has any unused entry, also when GDAL lists a directory for a new cell. A pattern fails for an entry that
only has the shape of a match.

**Tests for one name.** At first they were not checked, because the guard of a new output would fail whenever an unused file has its shape. So `os.path.exists("tas_2000.nc")` was false at the partner and true
for the author. The check runs after the work, when a guarded output exists, and that separates the two. A name that is still absent fails if it, or its first absent ancestor, has a shape of which the site has
too few entries. Names that the author's run found absent or wrote are known, and pass. A guard whose output only a later cell writes fails if its shape fits. Release 0.3.0 described an entry such as `docs/` by
an empty prefix and no suffix, which also fits `matplotlibrc`; such a bundle has nothing that separates the two, so those entries do not count for tests.

**Limit: own files of the same shape.** A partner who has the author's `tas_2000.nc` must pass, and one who has `own_2000.nc` instead must not. Any data that separates them by name lets the bundle's reader test
guesses, and a shape has few enough names to try them all. A digest that includes the content would resist that, but an export would have to read every file beside an input, such as the rest of an archive, and would then confirm guesses of
contents that nobody chose to share. Failing both partners would fail everybody who has the complete data.

## URLs

A failed GET is a note of the access log, never an observation, so it adds nothing to the store. It is taken from the work's own request, through any hooked client, and not from the anonymous version check, which may be denied while
the work's request succeeds. S3 had been exempt because work may create the object. It now follows the rule for files: the object must still be absent when the work ends. An empty S3 listing counts as absent.
A status from 500 on remains a change, because the author would get it too.

## Omitted outputs

"Stop assuming the file once its writer's cell executes" was the first plan. It fails a threshold edit in a cell whose unchanged tasks wrote the file. The difficulty is that the reader and the writer have the same observation, the file's digest.
The export now marks the writer's. A reader task matches only if an earlier cell, or a task that the running cell reused, stands for the write. The cell's record keeps those paths for the next run.

## Withheld variables

`getenv` cannot be observed. Failing every program while any variable is withheld would fail each `cdo` call of a partner whose author has a `.env` file. Counting all that makes a variable an input had
[failed ordinary edits](bugs/unrelated-secret-failed-partner-edit.md), because `pyproj/database.so` counted for `DATABASE_*`. Compiled code now counts as a reader if the variable's whole name is among its constants.
That keeps the `DATABASE_URL` edit working. GDAL does contain `API_KEY`, so an edit that used rasterio failed until the partner accepted that variable (`unrelated_secret_fails_partner_edit.py --api-key`, one run). A name that compiled code assembles is still missed, unless its prefix is listed for the library or is the name of the program.

## Times

The bundle has the modification time of each included input, and the extraction sets it. An input with the author's content is assumed to have the author's times, and executing work that reads other ones fails.

The extraction still sets no time beside other files. I wanted to delete that check, but the author's time makes a new input look older than any output of an earlier import, under any name.
Comparing the two times within one cell would miss a guard that spans cells. With the check, that case is an error.

**Cost.** A rebuild guard fails after an import into a used directory, where it used to be right by luck of order.

**Limit: `touch`.** It reruns nothing until the input is accepted. `touch` and a copy of the imported directory with `cp -r` or `scp` both leave the author's content with a new time, and the copy must restore the author's work.
The restored answer is the author's for that content, and work that executes and reads the time fails.

## Links and modes

Work that resolves or tests the copy of a link fails. A link that left the roots is exempt: `data -> /scratch/...` is how most sites mount inputs, and `Path.resolve` on it is common.
Recreating links to directories was rejected, because the target would be another incomplete directory. Modes and hard links are not reproduced, as for any reused output.

No time was measured for these checks. They run only under an import.

## An independent test with a cluster login

An author's shell had 27 variables of a typical HPC login and its modules. The partner had another `PROJECT` and none of the others, and no inputs. Each case ran once.

| Notebook | Before | Cause | Now |
| --- | --- | --- | --- |
| xarray with netCDF and Zarr | `export` needed three `--allow-env`. The unedited run failed with "no files to open", also from a bundle of 0.3.0. | `HDF5_*` and `NETCDF_*` selected `HDF5_DIR`, `HDF5_ROOT` and `NETCDF_ROOT`. | No option. The unedited run and a threshold edit pass, from both bundles and in Jupyter. |
| rasterio in tasks | Five `--allow-env`. The unedited run failed with an `IndexError`, as in 0.3.0. | `PROJECT`, `ACCOUNT`, `MACHINE` and `SYSTEM` are words in rasterio's libraries, and `GDAL_ROOT` has the prefix. The rule for underscores covered only audited packages. | No option, and the unedited run passes. |
| rasterio with `API_KEY` in `.env` | An edit failed. | The constant is an open option. In the sources of GDAL's Planet drivers the variable is `PL_API_KEY`, and a search of public code found no `CPLGetConfigOption("API_KEY"`. | That name does not count. |
| A threshold edit globs `hot_20*.png` beside a README, with a bundle of 0.3.0 | It failed. | The whole directory was marked. | The saved prefix and suffix exclude the README. That is exact for the entries that 0.3.0 described, and has none of its guesses. |

I considered assuming every library variable of the author's that the partner lacks. An edit that deletes `os.environ["GDAL_CACHEMAX"] = ...` would then restore stale work, and a differing `PROJECT` would still rerun.
So the build variables of five libraries are listed instead. The wheels' binaries contain four such names (`HDF5_INCDIR`, `HDF5_LIBDIR`, `NETCDF_VERSION`, `GEOS_VERSION`); I take them for build metadata, and did not trace `getenv`.
A saved digest of a variable that no longer counts is ignored, so results of 0.3.0 stay reusable.

Neither failure named the absent input, because the check ran only for cells that succeeded. A failed cell now gets a note.

An independent test of the rule for probes found that libraries probe too. With an unused `util.py` at the author's, every edit that imported dask
failed on the probe for `dask.py`, and any unused name of twelve letters failed matplotlib's for `matplotlibrc`. Those names are now exempt.
Work that tests for a scratch file, creates it and removes it again still fails beside an unused entry of that shape, with an error that names it.
