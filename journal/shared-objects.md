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
once. Four of the five probes then stopped rerunning. The fifth reads an unchunked dataset, which caches data (see below).

Two checks failed on the way. Comparing the joint encoding of base and copy rejected every xarray case, because index coordinates are
copied; the check now compares the copy's content and which base objects it reaches. Pairing against the live base failed because use
had created empty `attrs` dictionaries (21 objects against 19); both sides are now loaded anew.

`ds["u"] = ...` and `ds = ds.sel(...)` still depended on every member. Their saved value cannot be paired with the present one, which is
not equal to it. Recording which objects a cell changed would need a snapshot of each. But what an unread member with an unchanged digest
reaches is known to be intact. So the present members are moved to the group as the cell found it, must share only such objects, and are
then moved to the saved group. That loads three groups, so a cell that took less than a second per 100 MB executes instead.

## Classes and indexes

Counting a class or an index as shared would put all instances, or all tables derived from one source, in one group. Neither
joins groups. A cell that mutates one saves its holders again and depends on the set of holders.

For classes, the first design only made a reader of an instance also read the class's variable. Forty fuzzer seeds passed. A larger
campaign found the stale case: mutate the class, then rebind its name.

Reading that variable also reran the readers of old instances whenever the name was redefined, and a change to the old class through one
instance missed the others. Holders now carry the class's token, and a cell that mutated one compares the class's digest. Two equal
definitions had one token and loaded as one class. `recell run` now gives the second a new token. The Jupyter kernel does not, because a
second "Run All" would then restore no cell that makes an instance. The fuzzer then found two different cells with equal
definitions, so the kernel now merges them only for a cell whose id it has already run.

For indexes, the first design ignored sharing, and a review found `index.name = ...` not reaching the frame. A stored id per index
would not work, because a restored cell would carry the id of an older, equal execution of its source. Records store links
(variable, position) instead, which the state resolves as it applies them.

Lists and arrays inside `attrs` are shared by every derived array too. The fuzzer's xarray statements lost a mutation of one in 5 of
15 notebooks. Making them aliases would group everything derived from a netCDF file with a `valid_range`, so they are linked
like indexes. Only when a variable holds one directly do all holders join its group.

## xarray's read cache

`ds.t.values` on an unchunked dataset stores the data in `ds`. That counted as a mutation, so adding one inspection reran every later
cell that used `ds`, and copied the data into the store.

| Option | Outcome |
| --- | --- |
| Open with `cache=False` | Not built: `ds.t.values[0] = 1` would stop working. |
| Save the lazy form while the data is unmodified | Wrong. After the read, `ds.t[:1]` is a view that writes through, and `repr` shows values. |
| A flag in the variable's record | Not built: with a scalar coordinate every derivation rewrites `ds`, and would restore the flags of its own run. |
| Lazy form, with the filled caches as a separate, growing set in the state | Chosen. |

A cell depends on that set only if it calls `_in_memory`, keeps a selection or cached memory in a variable, or writes to an array that
it read. The last needs two hashes of each array read, because `ds.t[:1].values[0] = 9` frees the selection before the write. After 64
reads a cell stops hashing and depends on the set.

The first version depended on all caches of a dataset at once, and did not rebase a value that shared cached memory. It passed with
a plain dataset and was useless with an auxiliary coordinate: 10 of 12 common operations share or copy that coordinate's cache. The
dependency is now per array, and rebasing hands the shared array to the present dataset.

## Function caches

`functools` caches were assumed to be transparent. They are not if a result is mutated, or a global changes between calls. Wrapping the
function to hash each result would add a frame to memoized recursion, and so could break a working notebook. The entries are saved
instead, like a dictionary that the notebook fills. The cost is the same too: cells that fill one cache depend on each other.
