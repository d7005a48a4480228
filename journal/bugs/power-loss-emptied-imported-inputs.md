# A power loss emptied the files of a finished import

**Found by** an independent tester.

**How it showed.** The partner deleted the bundle after `import -o`. After a power loss, the inputs and the notebook had 0 bytes.

**Cause.** Neither the files nor their directories were synchronized.

**Fix.** Each file is synchronized before it gets its name, and each directory before the command ends.

**Test.** `power_loss_empties_imported_inputs.py`.
