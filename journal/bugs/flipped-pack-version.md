# A flipped bit in a pack's version stopped its store node for good

**Found by** the independent test of request histories.

**Trigger.** A bit flips in the version of the newest pack's first group.

**Effect.** Every start failed with "upgrade recell".

**Cause.** The version has no checksum.

**Fix.** A pack that has another valid group of this release is damaged, not newer.

**Test.** `test_flipped_version_in_one_group_is_damage`. The test of a newer format now changes every group, as a newer
release would.

**Cost.** A newest pack with only one group is still refused.

**Status of the open case.** `test_flipped_version_in_the_only_group_is_damage` is expected to fail. Without another group, the damage cannot be told
from a newer format. No attempt is recorded.
