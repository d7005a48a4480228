"""What compiled code depends on, read from its ELF file: shared libraries and environment variables."""

import functools
import mmap
import os
import re
import struct
import sys
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from recell.fingerprint.environment import is_library_path
from recell.formats.file_content import hash_file

# Fortran strings have no terminator and linkers merge suffixes, so a long name matches anywhere.
MIN_UNDELIMITED_LENGTH = 6

_ELF64_MAGIC = b"\x7fELF\x02\x01"
_SECTION_TABLE = struct.Struct("<40xQ10xHHH")  # offset, entry size, entry count, index of the names
_SECTION = struct.Struct("<I20xQQ")  # name, offset, size
_DT_NEEDED, _DT_RPATH, _DT_RUNPATH = 1, 15, 29
_MULTIARCH = f"{os.uname().machine}-linux-gnu"
_SYSTEM_DIRECTORIES = ("/usr/local/lib", f"/usr/lib/{_MULTIARCH}", "/usr/lib64", "/usr/lib")
# The dynamic loader reads this variable only when the process starts.
_INITIAL_ENVIRON = {"LD_LIBRARY_PATH": os.environ.get("LD_LIBRARY_PATH", "")}
# Language runtimes, and libraries for terminals, displays, networking and access control.
_PLATFORM_LIBRARY = re.compile(
    r"ld-|lib(c|m|mvec|dl|rt|util|pthread|resolv|gcc_s|stdc\+\+|gomp|quadmath|z|ssl|crypto?|curl|gnutls|krb5"
    r"|gssapi_krb5|ssh2?|selinux|acl|attr|cap|systemd|tinfo|n?cursesw?|readline|icu\w+|X\w+|xcb)[.-]"
)


class _Binary(NamedTuple):
    library_names: list[str]
    search_path: list[str]
    constants_range: tuple[int, int]
    variable_matches: dict[str, bool]


def find_library(name: str, environ: Mapping[str, str], search_path: Iterable[str] = ()) -> str | None:
    """Return the path of the shared library `name`."""
    directories = [*search_path, *environ.get("LD_LIBRARY_PATH", "").split(":"), *_SYSTEM_DIRECTORIES]
    paths = (os.path.join(directory, name) for directory in [*directories, f"{sys.prefix}/lib"] if directory)
    return next(filter(os.path.isfile, paths), None)


def is_platform_library(name: str) -> bool:
    return _PLATFORM_LIBRARY.match(name) is not None


def list_shared_libraries(paths: Iterable[str], environ: Mapping[str, str]) -> list[str]:
    """Return the libraries that the files at `paths` link to, transitively, except platform libraries."""
    libraries: dict[str, str | None] = {}
    pending = list(paths)
    while pending:
        binary = _read_binary(pending.pop())
        for name in binary.library_names:
            if name not in libraries and not is_platform_library(name):
                path = libraries[name] = find_library(name, environ, binary.search_path)
                pending += [path] if path else []
    return [path for _, path in sorted(libraries.items()) if path]


def hash_local_libraries(path: str) -> list[bytes]:
    """Return the digests of the libraries that the binary `path` links to, except the installed ones."""
    prefixes = tuple(f"{directory}/" for directory in (*_SYSTEM_DIRECTORIES, f"{sys.prefix}/lib"))
    return [
        _hash_binary(item, _read_signature(item))
        for item in map(os.path.normpath, list_shared_libraries([path], _INITIAL_ENVIRON))
        if not (item.startswith(prefixes) or is_library_path(item))
    ]


def select_variables(path: str, names: Iterable[str]) -> set[str]:
    """Return the `names` that are constants of the binary at `path`, or start with its name (`GDAL_*`)."""
    binary, names = _read_binary(path), set(names)
    matches = binary.variable_matches
    if any(binary.constants_range) and (new_names := names - matches.keys()):
        prefix = re.split(r"[\W_]", os.path.basename(path).removeprefix("lib"))[0].upper() + "_"
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
            for name in new_names:
                constant = name if len(name) >= MIN_UNDELIMITED_LENGTH else f"\0{name}\0"
                has_prefix = prefix != "_" and name.startswith(prefix)
                matches[name] = has_prefix or data.find(constant.encode(), *binary.constants_range) >= 0
    return set(filter(matches.get, names))


def may_contain_constant(path: str, text: str, environ: Mapping[str, str]) -> bool:
    """Return False if `path` is an ELF file, and no constant of it or of its libraries contains `text`."""
    for item in [path, *list_shared_libraries([path], environ)]:
        if not any(bounds := _read_binary(item).constants_range):
            return True
        with open(item, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
            if data.find(os.fsencode(text), *bounds) >= 0:
                return True
    return False


def _read_signature(path: str) -> tuple[int, ...]:
    status = os.stat(path)
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino


@functools.lru_cache(maxsize=256)
def _hash_binary(path: str, signature: tuple[int, ...]) -> bytes:
    return hash_file(path)


def _read_binary(path: str) -> _Binary:
    """A file that is not a readable 64-bit ELF file has no libraries and no constants."""
    try:
        return _parse_binary(path, _read_signature(path))
    except (OSError, ValueError, LookupError, OverflowError, struct.error):
        return _Binary([], [], (0, 0), {})


@functools.lru_cache(maxsize=4096)
def _parse_binary(path: str, signature: tuple[int, ...]) -> _Binary:
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        if data[: len(_ELF64_MAGIC)] != _ELF64_MAGIC:
            raise ValueError(f"{path} is not a 64-bit little-endian ELF file")

        def read_string(offset: int) -> str:
            return os.fsdecode(data[offset : data.find(b"\0", offset)])

        table_offset, entry_size, entry_count, names_index = _SECTION_TABLE.unpack_from(data)
        headers = [
            _SECTION.unpack_from(data, table_offset + index * entry_size) for index in range(entry_count)
        ]
        sections = {
            read_string(headers[names_index][1] + name): (offset, offset + size)
            for name, offset, size in headers
        }
        entries = [
            (tag, read_string(sections[".dynstr"][0] + value))
            for tag, value in struct.iter_unpack("<qQ", data[slice(*sections.get(".dynamic", (0, 0)))])
            if tag in (_DT_NEEDED, _DT_RPATH, _DT_RUNPATH)
        ]
        start, stop = sections.get(".rodata", (1, len(data)))
    search_path = ":".join(text for tag, text in entries if tag != _DT_NEEDED).replace("${ORIGIN}", "$ORIGIN")
    return _Binary(
        [text for tag, text in entries if tag == _DT_NEEDED],
        search_path.replace("$ORIGIN", os.path.dirname(os.path.realpath(path))).split(":"),
        (start - 1, stop),  # The padding before the section delimits its first constant.
        {},
    )
