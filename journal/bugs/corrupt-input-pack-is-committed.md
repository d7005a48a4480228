# `import` committed a bundle with a corrupt input pack

**Found by** the independent test of bundles.

**Trigger.** A bit flipped in the pack of included inputs.

**Effect.** The import committed, and with `--no-output` exited with 0.

**Cause.** Input packs are not stored, so nothing read them before the commit.

**Fix.** A plain import verifies them before it commits.

**Cost.** Included inputs are read twice.

**Test.** `tests/bundle/regressions/corrupt_input_pack_is_committed.py`.
