# A restored warning exported a deleted comment

**Found by** the tester of the export's gate.

**How it showed.** A warning quoted a line with a password in its comment. The author deleted the comment, the cell was restored,
and the bundle held the old output.

**Cause.** Only the source behind saved functions was reduced.

**Fix.** An indented line of saved output loses its comment if its code is an exported line, and the whole line is not.

**Test.** `deleted_comment_is_exported_in_warning.py`.
