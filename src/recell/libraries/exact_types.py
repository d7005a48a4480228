"""The types whose own pickles are known to hold all of their state.

Together with the types that have a reducer in `fingerprint/adapters`, and classes that leave pickling to
`object`, these are the exact types. An instance of any other class is checked each time that it is saved
(see `fingerprint/verification.py`). tests/fingerprint/test_exact_types.py has a sample for every entry.
"""

# ruff: noqa: SIM905

# A class, or every class of a module and its submodules. A subclass that is defined elsewhere is not exact.
EXACT_TYPES = frozenset(
    """
    _io.BytesIO _io.StringIO array builtins collections datetime decimal fractions functools ipaddress
    operator os pathlib random re time types typing uuid zoneinfo
    cftime cycler cytoolz dask dateutil matplotlib mpl_toolkits numpy pandas pyarrow pytz recell toolz
    xarray.core
    xarray.backends.file_manager
    """.split()
)
# These keep state in native code or in connections, which the check cannot read. Their pickles are trusted,
# also in the subclasses of libraries that inherit the pickling methods.
NATIVE_LEAF_TYPES = frozenset(
    """
    itertools xml.etree.ElementTree.Element
    fsspec.implementations.local.LocalFileOpener fsspec.spec.AbstractBufferedFile
    fsspec.spec.AbstractFileSystem
    cartopy.crs param.parameterized._InstancePrivate pydantic_core pyproj rasterio.crs.CRS
    statsmodels.tsa.statespace _loss
    scipy.spatial._ckdtree.cKDTree sklearn._loss._loss sklearn.metrics._dist_metrics sklearn.tree._tree.Tree
    """.split()
)


def is_exact_type(cls: type) -> bool:
    return not EXACT_TYPES.isdisjoint(_list_name_prefixes(cls))


def is_native_leaf_type(cls: type) -> bool:
    return not NATIVE_LEAF_TYPES.isdisjoint(_list_name_prefixes(cls))


def _list_name_prefixes(cls: type) -> list[str]:
    parts = f"{cls.__module__}.{cls.__qualname__}".split(".")
    return [".".join(parts[:length]) for length in range(1, len(parts) + 1)]
