# A library's file in `~/.config` or `~/.local/share` was no input

**Found by** the review of the manual's limits.

**Trigger.** A file in an installed library's directory there is edited or created after work has read it or found it absent.

**Effect.** The work was restored.

**Cause.** Those directories were ignored, because tracking a path also saves what is written to it, which may be a
credential.

**Fix.** Such a file is an input if the work accessed it and left it unchanged. It is never an output. Names of credentials
and the listed applications stay ignored. Reads during a worker's import have [their own fix](import-time-file-is-stale.md).

**Test.** `test_file_in_the_user_directory_of_a_library_is_an_input_unless_it_is_written` in
`tests/notebook/test_library_configuration.py`.

**Cost.** Users with different files share no work that reads them, and a task's worker must see the client's file.
