# Under an import, a restored hard link was a copy

**Found by** the review of the known issues.

**Cause.** The inodes of linked outputs differ at every site, so an import never compared them.

**Fix.** It compares them where it has all its input files. The cell then executes, and creates the link.

**Test.** `test_imported_hard_link_shares_its_inode`.

**Cost.** Such a cell executes once at the partner.

**Limit.** docs/outputs.md states this under "What a hit reproduces": the content is right, and executing the cell instead could fail for an absent input.
