# The export's gate missed four routes

**Found by** the tester of the export's gate.

**How it showed.** A bundle held the backup of a hidden or excluded input that its cell then rewrote, a hidden local module, a
small `recell.File('.env')`, and an excluded module's class inside a task's result.

**Cause.** A cell has no digest of an input that it changes. Modules were checked only for exclusions. A small File is inline in
its pickle, and task results were never read.

**Fix.** All files of a cell that changes a withheld input count as copies. Hidden modules are withheld. The start of each
variable with a File is searched for withheld content, and if a module is withheld, the start of each included task result for its
code. A match refuses the export. Task results are not searched in other exports, because all of them would pass through the
client.

**Test.** `export_gate_misses_withheld_content.py`.
