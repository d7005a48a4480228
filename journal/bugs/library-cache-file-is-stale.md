# A text file in a library's directory under `~/.cache` was no input

**Found by** the independent test of the known limits.

**Trigger.** A newer download replaced `~/.cache/pooch/co2_mm_mlo.txt`.

**Effect.** The cell that read it was restored.

**Cause.** Below the directory of any installed package, only listed data suffixes were tracked.

**Fix.** Under `~/.cache`, everything is tracked except a list of caches of code and fonts, and names of credentials.

**Test.** `tests/reruns/regressions/library_cache_directory_file_is_stale.py`.

**Cost.** What an unlisted library writes there is saved as an output, and its cell can run once more.
