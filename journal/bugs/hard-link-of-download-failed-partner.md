# A cell that hard-linked a download failed at an offline partner

**Found by** the independent test of recent fixes.

**Symptom.** The unedited cell executed, and could not reach the server.

**Cause.** A cell that left hard links executes where all inputs are present, but only files were checked for absence.

**Fix.** An assumed URL that is unavailable counts as absent too.

**Test.** `tests/bundle/regressions/hard_link_of_download_fails_partner.py`.

**Cost.** If a link or copied mode differs and no file is absent, a check requests the version of each assumed URL.
