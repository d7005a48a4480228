# A suspended export wrote an excluded input into a later bundle

**Found by** the independent test of bundles.

**How it showed.** The author suspended an export, and repeated it with `--exclude-file`. The first process then continued, and
added the excluded input's packs to the finished bundle.

**Cause.** Only the store nodes' writes checked the marker of the attempt.

**Fix.** The check belongs to the location that a writer gets, so it covers each write and each removal. An export that has not
yet set its marker stops if another command has released its pin.

**Test.** `test_superseded_writer_changes_nothing`, which replaces a script that depended on the time of a signal.
