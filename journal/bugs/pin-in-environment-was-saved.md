# A PIN that a cell put into the environment was saved

**Found by** the review of the known issues.

**Symptom.** Ten digits from a file were in the store and the bundle, in plain text.

**Cause.** Short text counted as computed, like a seed.

**Fix.** It counts as computed only if the cell had no unsaved input: a hidden file, a text file with those digits, an environment variable, a program, the network, or a
file that a local module read at import. Text that a small variable or `PYTHONHASHSEED` holds is saved anyway.

**Failed attempt.** Counting every file [failed ordinary edits](computed-setting-failed-partner-edit.md), and was undone. So a PIN that a cell
decodes from a visible file is saved (`known_secret_is_exported.py --encoded-pin`).

**Test.** `test_copied_digits_are_neither_saved_nor_exported`.

**Cost.** A cell with such an input runs every time if it sets a variable to four or more digits that no small variable holds, such as
`YEAR=2020` from `.env` or from a function's loop.

**Left.** Any PIN can be guessed from its hash (`test_pin_cannot_be_guessed_from_the_bundle`). A partner reuses a result by testing its own
value against the record. Whoever holds the record can repeat that test for each PIN, with any salt.
So recognizing a decoded PIN would not protect it either: its hash falls to at most 10^10 guesses.

**Open case.** A seed that a cell copies from a file: `known/known_edit_reruns_unaffected_cell.py --seed`, which is expected to fail.
