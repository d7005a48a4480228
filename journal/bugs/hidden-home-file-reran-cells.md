# Two writers of a hidden home file executed in every run

**Found by** the independent test of bundles.

**Symptom.** Two cells that wrote `~/.modelrc` were never restored.

**Cause.** Each version was withheld from the store and became an input, which the other cell changed.

**Fix.** A text of up to 4 KiB that meets the rule for environment variables is an ordinary output.

**Test.** `test_hidden_home_file_with_known_text_is_an_output`.

**Cost.** Other content may be a secret, so only an execution can put it back.
