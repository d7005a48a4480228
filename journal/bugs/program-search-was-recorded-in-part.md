# Work kept the result of a program that it would no longer run

**Found by** the independent test of cells.

**Trigger.** `PATH` is edited to another directory under a root, or a program that is run by its path is replaced while another of its name precedes
it on `PATH`.

**Effect.** The old result was restored.

**Cause.** Under a root only the executed file was an input, and elsewhere on `PATH` only the search.

**Fix.** The search is an input of every program that gets its bare name or is in an entry of `PATH`. The file is one too, unless that search finds
it.

**Test.** `tests/tracing/test_name_resolution.py`.

**Cost.** Work that runs a program has more inputs to check, and executes again if the search finds another; not measured.
