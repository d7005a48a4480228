"""The environment variables that an installed package can read where no hook sees the name.

That is in its compiled code, in a subprocess, in a copy of the environment, or in a loop over it at import.
"""

import contextlib
import functools
import re
from collections.abc import Iterable

from recell.fingerprint import environment
from recell.libraries.packages import is_audited

# The variables that the compiled code of common packages reads. The files of others are searched.
NATIVE_VARIABLES = {
    **dict.fromkeys(("netCDF4", "h5py"), "HDF5_* NETCDF_* NCZARR_* NCRCENV_*"),
    **dict.fromkeys(("numcodecs", "blosc2"), "BLOSC_*"),
    "pyarrow": "ARROW_*",
    **dict.fromkeys(
        """
        numpy scipy pandas sklearn cftime bottleneck matplotlib PIL kiwisolver contourpy fontTools llvmlite
        yaml markupsafe msgpack msgspec lz4 zstandard google_crc32c psutil tornado zmq uvloop blake3 cytoolz
        aiohttp multidict yarl frozenlist propcache wrapt charset_normalizer rpds cryptography _cffi_backend
        """.split(),  # noqa: SIM905
        "",
    ),
}
_UPPERCASE_LITERAL = re.compile(rb"""["'$]\{?([A-Z][A-Z0-9_]{2,})["'{}%/]""")
_LOWERCASE_LITERAL = re.compile(rb"""(?:env[\w.]*|startswith|prefix)[\s(\[=:]+["'](\w{3,})["']""")
# pydantic-settings and similar libraries look up the fields of a class in upper case.
_SETTINGS_CLASS = re.compile(rb"class \w+\([\w.]*Settings\b")
_FIELD = re.compile(rb"\n +(\w{3,}): ")


def select_source_variables(package: str, names: Iterable[str]) -> set[str]:
    """Return the `names` that `package` or a literal in its sources spells out, whole or as a prefix.

    The sources of an audited package are not searched.
    """
    words = {package.upper(), *(item[:-2] for item in NATIVE_VARIABLES.get(package, "").split())}
    if not is_audited(package):
        versions = tuple(map(environment.get_version, environment.get_providers(package)))
        words |= _find_literals(package, (versions, environment.hash_module(package)))
    prefixes = tuple(f"{word}_" for word in words)
    return {name for name in names if f"{name.upper()}_".startswith(prefixes)}


@functools.cache
def _find_literals(package: str, version: object) -> frozenset[str]:
    """`version` only keys the cache."""
    literals: set[bytes] = set()
    for path in environment.list_module_files(package):
        if path.endswith(".py") and f"/{package}/tests/" not in path:
            with contextlib.suppress(OSError), open(path, "rb") as file:
                source = file.read()
                literals.update(_UPPERCASE_LITERAL.findall(source))
                literals.update(_LOWERCASE_LITERAL.findall(source) if b"env" in source else ())
                literals.update(_FIELD.findall(source) if _SETTINGS_CLASS.search(source) else ())
    return frozenset(literal.decode().upper().rstrip("_") for literal in literals)
