# A partner's new pattern was judged by its suffix alone

**Found by** the independent tests of the operator's tools, and of the fixes to bundles and files.

**Symptom.** `glob(f"data/map_{threshold}_*")` failed if the author had an unused CSV file in `data`. A pattern that added a suffix or a
directory, or one in the notebook's directory, silently selected only the included inputs.

**Cause.** The bundle recorded only those suffixes of unused files that an input had too.

**Fix.** `bundle/unused_files.py` describes each unused entry beside an input or its parents: its suffix, and the prefix at which its name
departs from the names that the bundle has. A pattern fails if both its start and its end fit.

**Rejected.** Exempting patterns of the form `prefix*`, which selects subsets silently. Exporting the names, which may be private.

**Tests.** `test_new_pattern_fails_only_if_it_may_select_an_unused_entry`, `test_wider_pattern_needs_the_files_that_the_author_did_not_use`.

**Cost.** A bundle shows the suffixes of unused files, and an export lists the parents of inputs. More new listings fail.

**Left.** Libraries list the notebook's directory, and earlier runs leave outputs, so neither counts (`test_unchecked_listing_needs_the_unused_files`).
