# An unchanged run imported the serializer beside a shared mount

**Found by** the test of the imports of an unchanged run, which failed whenever a shared file system was mounted.

**Symptom.** The run imported modules that it did not use. No answer was wrong.

**Cause.** The import prefetcher loads only beside such a mount. It reached `fingerprint/values.py` through `tracing/environment/loaded_modules.py`.

**Fix.** `_hash_globals` imports the serializer when it is called.

**Test.** `pytest -k imports_no_library`, which shows the bug only while a shared file system is mounted.

**Cost.** One import statement per call of that function. Not measured.
