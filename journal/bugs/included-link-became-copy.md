# An included input's symbolic link became a copy

**Found by** the independent test of the clients.

**Symptom.** A partner's edit of a cell that skips links counted `latest.txt` and its target.

**Cause.** A bundle had each input's content under the name that was opened, and no record of the link.

**Fix.** `import -o` creates the link if its target is another included input, in or below the link's directory.

**Test.** `test_included_link_to_an_included_input_stays_a_link`.

**Cost.** An optional field, and one `readlink` for each included input.

**Later.** Other links still become copies. [The rule for incomplete inputs](../incomplete-inputs.md) fails work that examines one.
