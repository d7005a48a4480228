# A variable that bash read through an indirect expansion was no input

**Found by** the differential fuzzer, seeds 102001 and 102011 with `--edits 8 --external`.

**Symptom.** A `%%bash` cell with `name=FUZZ_MODE; echo ${!name}` was restored after `FUZZ_MODE` changed.

**Cause.** `${!name}` counted as a reference to `name` alone.

**Fix.** An indirect expansion in a program's arguments or standard input makes every variable an input, as `env` does.
`${!array[@]}` is none. One in a file does not count, because login and activation scripts have them. Those, `eval`, and indirect
reads of login variables stay part of [an open bug](assembled-variable-is-missed.md), whose script now uses `eval`.

**Test.** The three `bash` cases of `test_variable_read_is_an_input_and_the_login_is_not`, which fail without the fix.

**Cost.** Work with such a command reruns after a change to an unrelated variable.
