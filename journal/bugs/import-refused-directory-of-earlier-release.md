# `import -o` refused the directory of a 0.2.0 import

**Found by** the independent test of the fixes to bundles.

**Symptom.** After an upgrade, `delete` and `gc`, the same `import -o` failed because the notebook existed with other content.

**Cause.** Since 02c3f681, the namespace in the notebook's metadata has a suffix for the import's name.

**Fix.** A notebook that is exactly what an earlier release extracted is replaced. An edited one is still refused.

**Test.** `test_import_replaces_only_an_unedited_notebook_of_an_earlier_release`.

**Cost.** `import -o` overwrites such an unedited notebook, where it refused before.
