# An import without `-o` called the bundle unneeded

**Found by** the independent test of bundles.

**How it showed.** It printed "The bundle is no longer needed", although the included inputs existed only there.

**Cause.** Input packs are extracted and never stored, and no message said so.

**Fix.** The report and the last message say that the inputs need the bundle or `-o`. Storing them was rejected: they can be far
larger than the results, and no command reads inputs from the store.

**Test.** `import_without_directory_drops_included_inputs.py`.
