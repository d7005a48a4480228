# The canonical serializer

## Problem

Arguments and results count by content, so the bytes that are stored must depend only on the value. Pickle's bytes also
depend on which strings are one object, on set order and on caches inside library objects, and it turns views into
copies.

## Options

| Option | Outcome |
| --- | --- |
| Pickle for storage and a separate hasher | Not built. Every value is walked twice, and the two can disagree. |
| The C pickler with `reducer_override` | Not built. The hook is never called for strings, tuples or sets, which is where the problem is. |
| A Python encoder that writes pickle opcodes | Chosen. Loading stays in the C unpickler, and every `__reduce__` still works. |

The encoder memoizes mutable objects by identity and long immutable ones by their encoding. Overlapping arrays, and an
attribute dict that is also held directly, are known only after a full walk, so those values are encoded a second time.

## Speed

`python -m benchmarks.serialization`, best of three, on a shared 32-core machine at a load average near 40. Unchanged
rows moved by up to 2.5 times between the two runs, so only the large ratios mean anything.

| Value | Python encoder | With the plain-data path | cloudpickle, both runs |
| --- | --- | --- | --- |
| 40,000 small dicts as one value | 217 ms | 46 ms | 9.5 ms, 4.9 ms |
| The same as separate arguments, each | 10.9 µs | 2.5 µs | |
| 40,000 paths as separate arguments, each | 0.5 µs | 0.7 µs | |
| One small dict | 10 µs | 20 µs | 3.7 µs, 4.6 µs |
| 16 KiB array | 27 µs | 67 µs | 20 µs, 21 µs |
| Small Dataset | 485 µs | 542 µs | 144 µs, 110 µs |
| 40,000 dataclass instances as one value | 431 ms | 627 ms | 124 ms, 125 ms |
| One dataclass instance, with its class | 1.3 ms | 1.6 ms | 0.16 ms, 0.23 ms |
| Dataclass instances as separate arguments, each | 30 µs | 25 µs | |

The plain-data path checks a tree of built-in containers level by level, then hands it to the C pickler with its memo
switched off. It helps bulk data and gains nothing for a single small value. A class is encoded once per batch, which
is the difference between the last two rows. Graphs of many small objects remain 3 to 5 times slower than pickle.

Arrays of cftime dates are packed into one byte string, and the last four axes are cached. Describing a DataArray with a
100,000-day axis took 985 ms (pickle: 474 ms). It takes 105 ms packed, and 13 ms if the axis was seen before. The cell
`t = s + 1` went from 2.55 s to 0.09 s. These are single runs on a loaded machine.

## What went wrong

- The digest of a `FileNotFoundError` depended on what had been imported earlier. Exceptions now ignore `copyreg`, where
  libraries register reducers that add the traceback.
- A restored `DatetimeArray` gained an empty dict in its state once it was indexed, so reading a time axis counted as
  mutating it. The tests checked use and restoration separately, and missed use after restoration.
- Each `__getstate__` of a matplotlib `CallbackRegistry` advances a counter, and transforms are keyed by address.
- A masked `int8` array reports the fill value 999999 until it is viewed, and 63 afterwards. The default is now encoded
  as unset.
- Treating an object's state dict as a throwaway lost the alias in `b = vars(a)` and `b = array.attrs`.
- "The owner of an array's memory is a buffer" is false: scikit-learn's `Tree` owns its arrays.

## Sharing that is not reported

Variables that share a mutable object are saved and invalidated together. Every array derived from a Dataset shares its
`IndexVariable` objects, and all figures share marker paths and lists in `rcParams`, so reporting all sharing would join
most of a climate notebook into one group. Those objects are not reported; docs/identity.md states the cost. pandas'
copy-on-write buffers count only against a bare array, because `frame["x"].values` does see later writes to the frame.
