# A repeated export kept a corrupt pack

**Found by** the independent test of bundles.

**Trigger.** A bit flipped at the destination, and the author repeated the export.

**Effect.** The export reported success, and the bundle stayed corrupt.

**Cause.** `recover_pack` checked only the name, size and footer.

**Fix.** It verifies every blob, and a damaged pack is written again.

**Cost.** A resumed export reads the packs that it keeps, on the client.

**Test.** `tests/bundle/regressions/repeated_export_keeps_corrupt_pack.py`.
