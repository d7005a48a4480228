# Checking that a pickle is complete

**Problem.** The release trusted any pickle that loaded. Short notebooks gave wrong answers: a restored TIFF had one frame
of three, a catalog lost its derived variables from its identity, and the test load of a closed zip store truncated the
archive. An xeofs model did not load at all, so it was fitted again. Our own reducers lost state too: the means of a restored
float32 frame differed in the second decimal.

## Options

| Option | Verdict |
| --- | --- |
| An adapter for each library | This is what the release did, and each review found more. |
| Always save by attributes | Complete for pure Python, but it bypasses interning and the registration that `__setstate__` does, and puts every cache in the identity. It would change the fingerprints of correct tasks. Not built. |
| Compare with `==`, or compare the copy's pickle with the first | A lossy pickle equals itself, and `==` is often identity. Not built. |
| Walk the whole value and its copy | A prototype took 7 s for 200,000 objects. |
| Load once, and walk only from objects that pickle themselves | Chosen. |

The encoder knows the memo index of each live object, and the unpickler's memo has its copy. So the comparison starts at each
object with its own pickling methods, and stops at any part that was loaded from that very part. Arrays, frames and datasets
inside a model are not compared, and an exact value is not loaded at all. The check runs inline, because the object may change
once the next cell starts. It is not off the wait, but it is short.

Of 68 expressions over about 25 libraries, most took under 10 ms of CPU for encoding, loading and comparing together. The slowest were a
seaborn grid (51 ms), a forest of 100 trees (27 ms) and gradient boosting (26 ms). One run each, at a load average of 15.

## Repairs, and what each one gained

| Step | What it made restorable |
| --- | --- |
| Save the class by attributes after a difference | scikit-learn's `Bunch`, astropy's `Table`, a DOK array |
| Do the same after a failed load | xeofs, whose dict subclass needs an attribute before it takes items |
| Keep the pickle and add the attributes that differ | An image in memory as a task's result. Its pixels are native, so attributes alone fail, and rejecting it for a lost empty dict would have broken working programs. |
| Trust a listed native leaf without comparing its pickles | The forest's check fell from 482 to 31 ms (one run each). |

A first interface returned a payload with a `defect`. But a digest that misses state cannot show that a reader changed the object,
so such a variable now has no content. Tasks cannot fall back on replay. They accept native state and dropped connections, as
any pickling scheduler does, and reject only certain loss of data by a library's class.

## Denying writes

An audit hook covers Python code. For native code, a thread with its own seccomp filter was rejected on paper: a thread that a
library starts during the load, such as Zarr's I/O thread, would inherit the filter for good. The tracer's supervisor already has
a mode for each thread, so it got a read-only one. Without a tracer, as in a script's client, only Python's writes are denied.

## Layout is content

The release saved frames column by column, so that equal frames had equal digests. But layout decides the order of sums, which
columns are upcast together and whether `.values` is a view. Frames are now saved by block. The price is that tasks with a frame
among their inputs have new fingerprints, and that two equal frames built differently are two arguments. Two tests that required
them to be one were changed.

A strided view had the same fault, because numpy picks its loop by contiguity. A variable now keeps whether each axis has gaps or
runs backwards, but not the width of a gap, so no more bytes are stored. Task inputs stay compact, and keep their fingerprints.

## Docstrings stay in a task's identity

Correcting a docstring reruns the function's tasks. Leaving it out is unsound: a task that returns `inspect.getdoc(helper)` never
names `__doc__`, and neither does one whose library copies a docstring into attributes. Reading `__doc__` raises no event, so it
cannot be observed either. tests/fingerprint/test_function_snapshots.py has the counterexample. A proof that a function is only
called [later removed most of these reruns](used-parts.md).

## Many small objects

A cell that reads one item of a million dataclass instances encodes all of them, to see whether any changed. C pickle takes 1.8 to
2.7 s of CPU for that list, which is the practical limit without native code. Two runs each, at load averages of 25 to 50:

| Encoder | CPU time |
| --- | --- |
| Release: about ten Python calls per instance | 11.1 and 12.3 s |
| One `map` per attribute over the whole list, with the same bytes | 3.7 and 3.8 s |
| Also no table entries for an instance dict whose reference count shows that it is private | 2.2 and 2.7 s |

Instances that hold containers or other objects still take the general path.

The whole cell, timed by `python -m benchmarks.large_notebooks --modes objects` in a kernel on an idle machine, three times:

| | Seconds | Against `pickle.dumps` of the same run |
| --- | --- | --- |
| `pickle.dumps` | 3.84, 1.72, 1.49 | |
| `pickle.loads` | 3.36, 1.94, 1.74 | |
| The cell, with the list in memory | 3.38, 2.05, 2.22 | 0.9, 1.2, 1.5 |
| The cell after a restore, which also loads the list | 6.55, 3.79, 4.36 | 1.7, 2.2, 2.9; against both calls 0.9, 1.0, 1.3 |

## A large argument that many tasks share

Each task loaded its own copy of a dictionary of 100,000 entries. A task now gets the previous task's object if the version tags
of its dicts and the item addresses of its lists and sets are unchanged. A shallow copy per task was not built, because it covers only
flat containers. CPU time of the task processes for 1,000 tasks, three alternating runs at a load average of 50: 44.2, 46.7 and 48.2 s
before, and 1.2, 0.9 and 1.3 s after. The same proof spares reloading a function whose mutable globals are all plain containers.

## Found on the way

Saving a SciPy `Rotation` never returned, because a Cython array is its own `base`. On pandas 2, no categorical or period array
could be loaded, because it needs a state of three items.
