# Variables that share objects

## Problem

Variables that share a mutable object are saved as one group. A cell that adds a member rewrites the group, so its record is valid
only for the same other members. That looked rare. It is the normal case in xarray: with one scalar coordinate, `a = ds.t > threshold`
and a later `b = ds.t * 2` both join `ds`, and editing the threshold executed the cell of `b`. Five of six probes with views,
nested dictionaries and datasets showed this needless rerun.

## Options

| Option | Outcome |
| --- | --- |
| Ignore sharing through coordinates | Not built: an in-place change of a coordinate would be lost. |
| Save members apart, and replay their cells when one is mutated | Not built: a mutation is known only after the cell ran, so it would run twice. |
| Let one payload reference objects of another | Not built: it needs stable object numbers for reducer temporaries and array memory. |
| Attach the saved value to the present group at restore time | Chosen. |

A cell that mutated nothing is also indexed under a key that ignores aliases. On such a hit, both groups are loaded, the objects of the
equal base variables are paired, and the derived values are copied across. The result is published under the exact key, so it costs
once. Four of the five probes then stopped rerunning. The fifth reads an unchunked dataset, which caches data and so is a real mutation.

Two checks failed on the way. Comparing the joint encoding of base and copy rejected every xarray case, because index coordinates are
copied; the check now compares the copy's content and which base objects it reaches. Pairing against the live base failed because use
had created empty `attrs` dictionaries (21 objects against 19); both sides are now loaded anew.

## Classes and indexes

Counting a class or an index as shared would put all instances, or all tables derived from one source, in one group. Neither
joins groups. A cell that mutates one saves its holders again and depends on the set of holders.

For classes, the first design only made a reader of an instance also read the class's variable. Forty fuzzer seeds passed. A larger
campaign found the stale case: mutate the class, then rebind its name.

For indexes, the first design ignored sharing, and a review found `index.name = ...` not reaching the frame. A stored id per index
would not work, because a restored cell would carry the id of an older, equal execution of its source. Records store links
(variable, position) instead, which the state resolves as it applies them.
