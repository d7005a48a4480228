# Seven bounded searches hid a change or a setting

**Found by** the review of bounds. ../bounds-review.md has each bound and its effect.

**How it showed.** After an edit of `re._cache['site'][125_000] = 1`, the reader was restored with the old sum. A task whose
formula was five containers deep called its library's `scale`, not the notebook's. The other five were alike.

**Cause.** Each search used a depth or a size in place of a set of visited objects, and returned what it had found by then.

**Fix.** The searches keep such a set, and have no bound. Aliases are resolved to objects, because expanding paths does not
end for `node = node.next`. A task gets the mutable rows of a large table if user code stores in that table.

**Cost.** With numpy, pandas, xarray, Dask, SciPy and matplotlib imported, copying all 356 observed parts takes 65 ms, and the largest
(28,762 objects) 11 ms. A cell copies only those that it names. Three tables of these libraries have mutable rows.

**A regression.** The independent test of this fix found that a cell that read a list of 500,000 dictionaries took 2.7 s for 0.9 s,
in the search for functions. A saved variable is now searched only if it lists a module of a package that caches native objects.
For 200,000 dictionaries, the search takes 0.4 s in the cell that creates and reads them, and 0.2 ms in later ones.

**Still open.** A task does not get a write to `matplotlib.cm.viridis.colors`. I took that for the bound on tables, but the list is a
listed cache of an instance that has no address (`task_adopts_row_of_colormap`).

**Tests.** `tests/reruns/cases/bounds.toml`.
