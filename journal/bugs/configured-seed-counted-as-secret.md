# A seed from a configuration file counted as a PIN

**Found by** the independent test of bundles.

**Symptom.** A cell that copied `config["seed"]` to `os.environ` executed in every run.

**Cause.** Digits from a text input were withheld, although the same cell saved them in `config`.

**Fix.** The words of the small plain values that a cell saves are no secrets.

**Test.** `test_digits_of_a_saved_variable_are_no_secret`.

**Cost.** The cell still executes if no plain value of up to 400 bytes holds the seed.
