# A bundle could be its own base

**Found by** the independent test of the operator's tools.

**How it showed.** `export NAME DIRECTORY --since LINK`, where `LINK` pointed at `DIRECTORY`, exited with 0 and deleted the
data packs.

**Cause.** Locations were compared as text. The export then left out all that the base held, and removed the unlisted packs.

**Fix.** The digest of the manifest at the destination is compared with those of the bases. Resolving links would not cover
mounts or URLs.

**Test.** `test_bundle_is_not_its_own_base_under_another_path`.

**Cost.** A destination that holds a copy of the base is refused too.
