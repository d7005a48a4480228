"""The native libraries behind the Python distributions of a conda environment.

A wheel contains the native libraries that it uses, so its version identifies them. conda installs them
as separate packages: numpy 2.2.6 computes with netlib's BLAS, OpenBLAS or MKL, and the three differ in
rounding and in the signs of eigenvectors. Python's metadata says nothing about these packages. conda's
does: `conda-meta/NAME-VERSION-BUILD.json` lists the files and the dependencies of each one.

A package is identified by version and build, because the build selects the variant and carries patches.
The records of an environment total tens of megabytes, so each is read only when it is needed.
"""

import contextlib
import fnmatch
import functools
import os
import re
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from recell.formats.errors import InvalidInputError
from recell.formats.untraced_files import read_untraced

# Marks a conda package among the names of distributions.
CONDA_PREFIX = "conda:"
# The packages that modules of the standard library use. Python itself counts by its minor version.
STANDARD_LIBRARY_PACKAGES = {"sqlite3": "libsqlite", "zoneinfo": "tzdata"}

# Language runtimes, and libraries for terminals, displays, networking and access control. They count as
# part of the operating system. conda updates some of them whenever anything is installed.
_PLATFORM_PACKAGE = (
    r"_.*|c?python|libpython|python[-_](abi3?|gil)|pip|ld_impl_.*|lib(gcc|stdcxx|gfortran\d*)(-ng)?|libgomp"
    r"|libcxx|llvm-openmp|(lib)?zlib|libffi|libuuid|libnsl|libxcrypt|libiconv|icu|attr|libcap|ncurses|readline"
    r"|libedit|tk|xorg-.*|libxcb|openssl|ca-certificates|(lib)?curl|krb5|libssh2?|libgrpc|aws-.*|azure-.*-cpp"
    r"|libgoogle-cloud.*|libopentelemetry-.*"
)
# Data and plugins that a package uses if they are installed, without depending on them.
_OPTIONAL_DEPENDENCIES = {
    "hdf5": "hdf5-external-filter-plugins*",
    "libgdal-core": "libgdal-*",
    "proj": "proj-data",
}


class _Package(NamedTuple):
    version: str
    build: str
    record_path: str


class _Record(msgspec.Struct):
    depends: list[str] = []
    files: list[str] = []


class _Contents(NamedTuple):
    """`distributions` are the names of Python metadata directories, and `libraries` those of files in lib."""

    dependencies: list[str]
    distributions: frozenset[str]
    libraries: frozenset[str]


class CondaPackages:
    """The packages that were recorded in the conda-meta `directories` at construction. The first one wins."""

    def __init__(self, directories: Iterable[str]) -> None:
        self._packages: dict[str, _Package] = {}
        self._read_contents = functools.cache(self._parse_record)
        for directory in directories:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                for entry in sorted(os.listdir(directory)):
                    if match := re.fullmatch(r"([^.].*)-([^-]+)-([^-]+)\.json", entry):
                        package = _Package(match[2], match[3], os.path.join(directory, entry))
                        self._packages.setdefault(match[1], package)

    def list_names(self) -> list[str]:
        """Return the packages that can be part of an identity."""
        return [name for name in self._packages if not re.fullmatch(_PLATFORM_PACKAGE, name)]

    def get_version(self, name: str) -> str | None:
        """Return "VERSION=BUILD", as in a match specification, or None if `name` is not installed."""
        package = self._packages.get(name)
        return f"{package.version}={package.build}" if package else None

    def find_distribution_packages(self, metadata_name: str, version: str, installer: str) -> list[str]:
        """Return the package of a Python distribution and its native dependencies, if it has any.

        `metadata_name` names its metadata directory, and `installer` is the content of its INSTALLER file.
        """
        candidates = [name for name, package in self._packages.items() if package.version == version]
        is_from_conda = installer.strip() in ("", "conda")
        if is_from_conda:  # The versions of a package and of its distribution may differ.
            candidates += sorted(self._packages, key=lambda name: metadata_name[:4].lower() not in name)
        owner = next(
            (name for name in candidates if metadata_name in self._read_contents(name).distributions), ""
        )
        if not owner or not (is_from_conda or self._has_content(owner, installer)):
            return []
        packages = self.find_native_closure([owner])
        return packages if len(packages) > 1 else []

    def find_library_packages(self, file_name: str) -> list[str]:
        """Return the package that has the shared library `file_name`, and its native dependencies."""
        owners = [name for name in self.list_names() if file_name in self._read_contents(name).libraries]
        return self.find_native_closure(owners)

    def find_native_closure(self, roots: list[str]) -> list[str]:
        """Return the installed `roots` and what they depend on, except Python and platform packages."""
        names: set[str] = set()
        pending = list(roots)
        while pending:
            name = pending.pop()
            if name in names or name not in self._packages or re.fullmatch(_PLATFORM_PACKAGE, name):
                continue
            contents = self._read_contents(name)
            if name in roots or contents.libraries or not contents.distributions:
                names.add(name)
                pending += contents.dependencies
                if name in _OPTIONAL_DEPENDENCIES:
                    pending += fnmatch.filter(self._packages, _OPTIONAL_DEPENDENCIES[name])
        return sorted(names)

    def _has_content(self, name: str, text: str) -> bool:
        """Tell a package that was built with pip from one that pip has since replaced by the same version."""
        import hashlib

        return hashlib.sha256(text.encode()).hexdigest().encode() in self._read_record(name)

    def _read_record(self, name: str) -> bytes:
        try:
            return read_untraced(self._packages[name].record_path)
        except FileNotFoundError:  # The package was removed, and the next refresh will notice.
            return b"{}"

    def _parse_record(self, name: str) -> _Contents:
        try:
            record = msgspec.json.decode(self._read_record(name), type=_Record)
        except msgspec.DecodeError as error:
            raise InvalidInputError(
                f"The conda record {self._packages[name].record_path} is corrupt ({error}); reinstall {name}"
            ) from error
        files = "\n" + "\n".join([path for path in record.files if "-info" in path or ".so" in path])
        return _Contents(
            [re.split(r"[ =<>!~\[]", item.rpartition("::")[2])[0] for item in record.depends],
            frozenset(re.findall(r"site-packages/([^/\n]+\.(?:dist|egg)-info)", files)),
            frozenset(re.findall(r"\nlib/([^/\n]+\.so[.\d]*)(?=\n|\Z)", files)),
        )
