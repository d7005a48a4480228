# A PIN that a cell put into the environment was saved

**Found by** the review of the known issues.

**Symptom.** Ten digits from a file were in the store and the bundle, in plain text.

**Cause.** Short text counted as computed, like a seed.

**Fix.** It counts as computed only if the cell had no unsaved input: a hidden file, a text file with those digits, an environment variable, a program, the network, or a
file that a local module read at import. Text that a small variable or `PYTHONHASHSEED` holds is saved anyway.

**Failed attempt.** Counting every file [failed ordinary edits](computed-setting-failed-partner-edit.md), and was undone. So a PIN that a cell
decodes from a visible file is saved in the store.

**Test.** `test_copied_digits_are_neither_saved_nor_exported`.

**Cost.** A cell with such an input runs every time if it sets a variable to four or more digits that no small variable holds, such as
`YEAR=2020` from `.env` or from a function's loop.

**The bundle.** `export` refuses a run with such a value, or with the digest of a variable that is not known to be public, unless `--allow-env` names it
(`bundle/variable_disclosure.py`, `test_export_that_would_reveal_a_pin_is_refused`). My first plan was to replace the digests, as for URLs. That protects nothing: a task keeps its variant, which is a hash of
observations that are otherwise all in the bundle, and the digest of a cell's setting is part of the fingerprints of later cells. A notebook that loads `.env` now needs one option per variable, or a pattern.
A public variable is refused too if a loaded library names it: in one probe with the geospatial libraries, `PROJECT` was, and `GROUP` and `MODULEPATH` were not.
An observation of libraries also has one digest of all variables together, as a hint. Guessing from it needs every other variable of the author's shell.

**No fix is possible in the store.** Reuse between colleagues means that the store's content lets a client decide whether its value equals the author's. That is an oracle for guesses. I checked the ways around it:

| Idea | Why it fails |
| --- | --- |
| A salt | The client needs it for its own test. |
| A key per user | No colleague reuses a cell that reads a variable, which ends the main job. |
| A key for the cluster | Every member has it, and members are the readers. |
| A slow hash | At 0.1 s, which each run would pay per variable, four digits fall in 17 minutes on one core (computed). |
| Comparing on the server, with a rate limit | The result is still a function of the PIN, and a member can run code on the workers that receive the values. |

So recognizing a decoded PIN would not protect it in the store either: its hash falls to at most 10^10 guesses. docs/security.md states the limit.

**Open case.** A seed that a cell copies from a file: `tests/known_bugs/scripts/reruns/edit_reruns_unaffected_cell.py --seed`, which is expected to fail.
