# Three kinds of tolerant code gave a partner another answer

**Found by** a lead of the independent test of bundles, and a review of the new inventory.

**How it showed.** The partner got 2 for 7 if a cell wrote a default for an absent input, if a volatile task caught a 404, or if a
cell caught the exception of a task that had read the input.

**Cause.** A probe passed if its file existed afterwards, with any content. The inventory lacked the URLs of volatile tasks, and
everything that failed tasks saw.

**Fix.** A file that work found absent and then created must have the author's content, unless it is an output or the bundle
includes it. Volatile tasks report their URLs, sealed as those of other tasks. A failure lists the files that its task found, as
probes: hashing them would delay the error, so `--with-inputs` does not include them.

**Test.** `test_tolerant_readers.py`.
