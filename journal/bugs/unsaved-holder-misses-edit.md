# An edit was missed if a variable held the object through a class, a weak reference or native code

**Found by** the independent test of reruns.

**How it showed.** Cell 1 makes `shared` and a variable that reaches it as a class attribute, through `weakref.proxy`, as
the registry of a pint quantity, as the file of an h5py dataset, or as the memory of a polars `Series`. After an edit of
cell 2, which changes `shared`, cell 3 was restored with the old answer.

**Cause.** Variables form a group if their objects intersect. The search for those objects skipped classes, and weak
references and native objects report no referents.

**Fix.** What can be followed is followed. For the rest, each value that could be the holder counts as one.

| Reference | Rule |
| --- | --- |
| Class | The search enters the data of the notebook's classes, and classes that no module has (pint makes one for each registry). |
| Weak reference | `weakref.getweakrefs` of the other variables' objects gives the targets. It also works for a proxy, which has no accessor. |
| Native state | A cell's unsaved values with native objects of one package form one group. The standard library, numpy, pandas and types with a reducer are exempt. |
| Native reference to an array | An untrusted library's native array is not saved if reference counts show that native code holds an array of the cell. |

**Options.** I found no single rule that is both closed and cheap.

- Grouping each unsaved value with all variables of its cell is closed. I did not build it: any use of a connection would
  then count as a change of every table that was read through it.
- The last rule first applied to every value of an untrusted library with native parts. A `KNeighborsRegressor` then cost a
  search of the whole heap (3.4 s on a loaded machine), since Cython's memory views hide their references. A forest fitted on the
  same array would have become unsaved. A `GeoDataFrame` of 100,000 points cost 0.5 to 1.5 s in each cell. The rule now needs
  an object with `__array__` that is native or has a native attribute.
- The third rule first grouped any two unsaved holders of data frames, whose string indexes are pyarrow arrays.

**Cost.** In 12 sets of variables (scikit-learn, statsmodels, geopandas, shapely, polars, h5py, locks, connections and
generators), two got larger groups. Two unrelated writable HDF5 files of one cell share a lineage. A polars `Series` beside a
frame that borrows an array is replayed, and finding that array searches the heap once (3 to 5 s on a loaded machine).

**Not covered.** A native holder of another object, if it is serializable or of a trusted library. An array that only such a
native array's own variable has. A weak reference to an object that no examined variable has.

**Tests.** `tests/notebook/regressions/unsaved_holder_misses_edit.py`, and the cases `unsaved_*` and `weak_dictionary` of
`tests/reruns/cases/bounds.toml`.
