# A bundle held the Zarr chunks of an earlier run

**Found by** the independent test of bundles.

**How it showed.** A partner's edit read an array as it was before the author had corrected it. A plain export held an array that
the author had deleted.

**Cause.** If the read files of a store equalled what an earlier run wrote, all its other files were taken from that run.

**Fix.** An unread file is taken from an earlier run only if the file on disk has that digest. What an included store still lacks
is listed as withheld, so a miss in that store fails.

**Test.** `bundle_has_zarr_chunks_of_earlier_run.py`.
