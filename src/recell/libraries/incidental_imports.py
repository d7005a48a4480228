"""The packages that libraries import or require for a purpose that cannot affect a result.

Their code does run, as when netCDF4 calls `certifi.where()` on import, so only an audit of the importer can
exclude them. They still count for user code and for every other importer. journal/package-use.md has the
audit, and tests/identity/test_package_use.py compares it with the installed libraries.
"""

from recell.libraries.packages import AUDITED_PACKAGES, SELF_CONTAINED_PACKAGES

# The bindings of GDAL are not audited for their state, but these imports of theirs are.
_AUDITED_IMPORTERS = AUDITED_PACKAGES | {"fiona", "rasterio"}

# By package, the importers for which it is incidental.
_INCIDENTAL_IMPORTERS = {
    # It locates the CA bundle, which only decides whether a connection is refused.
    "certifi": _AUDITED_IMPORTERS,
    # numpy.f2py, which scipy imports with all of numpy, detects the encoding of Fortran sources with it.
    "charset_normalizer": frozenset({"numpy"}),
    # It defines their command-line programs.
    "click": _AUDITED_IMPORTERS,
    # It finds plugins and versions, which are inputs themselves.
    "importlib_metadata": _AUDITED_IMPORTERS,
    # It compares the versions of other packages.
    "packaging": _AUDITED_IMPORTERS,
    # It provides annotations.
    "typing_extensions": SELF_CONTAINED_PACKAGES,
    # It counts once a time zone is loaded (tracing/hooks/library_data.py).
    "tzdata": _AUDITED_IMPORTERS,
    # It parses their configuration files, whose values are inputs themselves.
    "yaml": frozenset({"dask", "distributed", "donfig"}),
}


def is_incidental_import(importing_package: str, package: str) -> bool:
    return importing_package in _INCIDENTAL_IMPORTERS.get(package, ())
