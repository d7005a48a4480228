# Under an import, a reused copy kept its first mode

**Found by** the review of the known issues.

**Symptom.** The partner made an input private, and its copy was readable by everyone.

**Cause.** A transfer changes modes, so an import never compared the source's.

**Fix.** Where the import has all its input files, the work executes if the source has another execute bit for its owner, or lacks a
read bit that the author's had and the partner's umask allows.

**Rejected.** Comparing whole modes. Another umask would then execute every cell that copies an included input.

**Tests.** `test_imported_copy_gets_the_present_mode_of_its_source`, `test_mode_that_the_extraction_changes_reruns_no_copy`.

**Cost.** Such work executes once after that change.

**Left.** The other bits are not compared, and none is while an input is absent.

**Limit.** docs/outputs.md states this under "What a hit reproduces": the content is right, and executing the cell instead could fail for an absent input.
