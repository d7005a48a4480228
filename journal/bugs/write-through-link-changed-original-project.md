# A project's copy wrote into the original through a symbolic link

**Found by** random edits and input changes, compared with plain Python, in several directories of one cluster.

**Symptom.** A cell or task wrote to `latest`, a relative link. Its reuse in a copy of the project replaced the *original's* file, and left the copy's as it was.

**Cause.** The recorder passed the link's real path to the normalizer, which takes an absolute path for one that the code spelled out.

**Fix.** Links are followed one at a time, and a relative target of a relative path stays relative. Each link of a chain is now an input.

**Test.** `test_write_through_a_relative_link_stays_in_the_directory_of_its_run`.
