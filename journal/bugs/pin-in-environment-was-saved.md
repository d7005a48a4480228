# A PIN that a cell put into the environment was saved

**Found by** the review of the known issues.

**Symptom.** Ten digits from a file were in the store and the bundle, in plain text.

**Cause.** Short text counted as computed, like a seed.

**Fix.** It counts as computed only if it is in no text file or environment variable that the cell read, and the cell used no
network. Text that the preview of a read variable shows is saved anyway.

**Rejected.** Withholding all short text in a cell that reads a file: a training cell that sets a computed seed would run every
time.

**Test.** `test_copied_digits_are_neither_saved_nor_exported`.

**Cost.** A cell that loads `YEAR=2020` from `.env` runs every time. Its text inputs are read once more.

**Left.** A decoded PIN is saved (`known_secret_is_exported.py --encoded-pin`). Any PIN can be guessed from its hash.
