# A variable with an absent directory counted as a secret

**Found by** the independent test of the fixes of secrets.

**Trigger.** `os.environ['OUT'] = os.path.abspath('results')`, before that directory existed.

**Effect.** The cell ran every time.

**Cause.** A path was known to be harmless only if all of it existed.

**Fix.** Only the components below the deepest existing one must be known words.

**Test.** `tests/reruns/cases/indirect_inputs.toml`.

**Cost.** Such a path is now saved with its cell, and so reaches bundles.
