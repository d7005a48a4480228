"""Keeps a token in the path of an HTTP URL out of the store.

Work can only have taken such a token from an input of which the store has a digest: an environment variable
or a small text file. The URL is encrypted under the contents of those inputs, which are its sources. Whoever
may reuse the work has equal inputs, and so the key. An input of earlier work that the URL quotes is a source
too (url_sources.py): an earlier cell, the import of a module or the caller of a task may have read it.

A sealed subject has three lines: the origin, the sources as JSON, and the ciphertext.
"""

import base64
import contextlib
import itertools
import json
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from types import MappingProxyType

from msgspec.structs import replace

from recell.formats.digest import hash_parts
from recell.formats.file_locks import open_preserving_locks
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.variables import is_host_variable
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.url_sources import (
    has_common_excerpt,
    list_import_files,
    list_quoted_fields,
    list_quoted_variables,
    select_fields,
)
from recell.tracing.observations.urls import HTTP_PREFIXES, VersionUnavailableError, describe_url
from recell.tracing.scope import suspend_tracing

MAX_CREDENTIAL_FILE_SIZE = 64 * 1024
MAX_SOURCE_FILE_COUNT = 16

_URL_PATH = re.compile(r"(.*?/https?:)/")

# A kind and a subject. Any further items are the tags of a file's fields, which then stand for the file.
_Source = tuple[ObservationKind, str, *tuple[str, ...]]
# The URLs that this process has decrypted, by sealed subject. A cell seals those of its tasks again.
_opened_urls: dict[str, str] = {}


def is_sealed(subject: str) -> bool:
    return subject.startswith(HTTP_PREFIXES) and "\n" in subject


def list_source_files(subject: str) -> list[str]:
    """Return the subjects of the files among the sources of `subject`, if it is sealed."""
    sources = json.loads(subject.split("\n")[1]) if is_sealed(subject) else []
    return [name for kind, name, *_ in sources if kind == ObservationKind.FILE]


def open_subject(subject: str, view: View, file_contents: Mapping[str, bytes] = MappingProxyType({})) -> str:
    """Return the plain form of a URL's `subject`. Raises VersionUnavailableError if its sources differ.

    `file_contents` replaces the present contents of files, by subject.
    """
    if not is_sealed(subject):
        return subject
    from cryptography.exceptions import InvalidTag
    from cryptography.hazmat.primitives.ciphers.aead import AESSIV

    try:
        _, sources, ciphertext = subject.split("\n")
        key = _derive_key(json.loads(sources), view, file_contents)
        url = _opened_urls[subject] = AESSIV(key).decrypt(base64.b64decode(ciphertext), None).decode()
    except (InvalidTag, TypeError, ValueError) as error:
        origin = subject.partition("\n")[0]
        raise VersionUnavailableError(f"the inputs from which {origin} was built differ") from error
    return url


def seal_urls(
    observations: set[Observation], own: Collection[Observation], view: View, has_changed_input: bool
) -> set[Observation]:
    """Return the `observations` of work that started under `view`, with the URLs among its `own` sealed.

    The others are those of its tasks. Such a URL is sealed again if the work itself provided a source. If the
    work `has_changed_input`, a source is lost and the work is never reused, so its URLs are left out.
    """
    observations = shorten_url_probes(observations, view)
    url_kind = ObservationKind.URL
    urls = {item for item in observations if item.kind is url_kind}
    if not (urls := {item for item in urls if item.subject.startswith(HTTP_PREFIXES)}):
        return observations
    with suspend_tracing():
        read_files = {item.subject for item in observations if item.kind is ObservationKind.FILE}
        plain_urls = {item: item.subject for item in urls.intersection(own) if not is_sealed(item.subject)}
        for item in urls:
            if item.subject in _opened_urls and not _has_sources(item.subject, read_files, view):
                plain_urls[item] = _opened_urls[item.subject]
        if has_changed_input:
            return observations.difference(plain_urls)
        sources = list(_iterate_sources(observations.intersection(own), view)) if plain_urls else []
        quoted_sources = _find_quoted_sources(plain_urls.values(), view)
        sources += sorted(item for item in quoted_sources if item[:2] not in sources)
        key = _derive_key(sources, view, {})
        return observations.difference(plain_urls).union(
            replace(item, subject=_seal_url(url, sources, key) if sources else url)
            for item, url in plain_urls.items()
        )


def shorten_url_probes(observations: set[Observation], view: View) -> set[Observation]:
    """Libraries test whether a URL is a local path. It stays absent while no entry has its scheme's name."""
    replacements = {}
    for item in [item for item in observations if item.state == ABSENT and ":/" in item.subject]:
        if item.kind is not ObservationKind.URL and (match := _URL_PATH.match(item.subject)):
            with suspend_tracing():
                if (path := PathMapper(view).to_path(match[1])) and not os.path.lexists(path):
                    replacements[item] = Observation(ObservationKind.PROBE, match[1], ABSENT)
    return (
        observations.difference(replacements).union(replacements.values()) if replacements else observations
    )


def _seal_url(url: str, sources: list[_Source], key: bytes) -> str:
    """Equal work must have equal observations, so the cipher is deterministic."""
    from cryptography.hazmat.primitives.ciphers.aead import AESSIV

    ciphertext = AESSIV(key).encrypt(url.encode(), None)
    return "\n".join([describe_url(url), json.dumps(sources), base64.b64encode(ciphertext).decode()])


def _has_sources(subject: str, read_files: Collection[str], view: View) -> bool:
    """Return whether the sources of the sealed `subject` are inputs of work that read `read_files`."""
    with contextlib.suppress(VersionUnavailableError):
        open_subject(subject, view)
        return all(name in read_files for name in list_source_files(subject))
    return False


def _iterate_sources(observations: Collection[Observation], view: View) -> Iterator[_Source]:
    """Every cell observes TZ, and a worker has its own values of the host variables."""
    inputs = sorted({(item.kind, item.subject) for item in observations if item.state})
    for kind, name in inputs:
        is_variable = kind is ObservationKind.ENVIRONMENT_VARIABLE and name in view.environ
        if is_variable and not (name == "TZ" or is_host_variable(name)):
            yield kind, name
    mapper = PathMapper(view)
    files = [item for item in inputs if item[0] is ObservationKind.FILE]
    files.sort(key=lambda item: "/." not in item[1])  # Hidden files come first.
    texts = (item for item in files if read_small_text(mapper.to_path(item[1]) or ""))
    yield from itertools.islice(texts, MAX_SOURCE_FILE_COUNT)


def _find_quoted_sources(urls: Iterable[str], view: View) -> set[_Source]:
    """Return the variables, and the files that imports read, whose text is in the path or query of `urls`."""
    if not (text := "\0".join(url.partition("://")[2].partition("/")[2] for url in urls)):
        return set()
    mapper = PathMapper(view)
    sources: set[_Source] = {
        (ObservationKind.ENVIRONMENT_VARIABLE, name) for name in list_quoted_variables(text, view)
    }
    for subject in list_import_files(view):
        # The file is no input of the work, so an edit of its other fields must not change the key.
        if has_common_excerpt(text, content := read_small_text(mapper.to_path(subject) or "")):
            sources.add((ObservationKind.FILE, subject, *list_quoted_fields(text, content)))
    return sources


def _derive_key(sources: Iterable[_Source], view: View, file_contents: Mapping[str, bytes]) -> bytes:
    """The key depends on the contents themselves, so it does not follow from their saved digests."""
    mapper = PathMapper(view)
    contents = (
        select_fields(file_contents.get(name) or read_small_text(mapper.to_path(name) or ""), tags)
        if kind == ObservationKind.FILE
        else os.fsencode(view.environ.get(name, ""))
        for kind, name, *tags in sources
    )
    return hash_parts(b"URL key", *contents)


def read_small_text(path: str) -> bytes:
    """Return b"" for a file that is absent, binary or over MAX_CREDENTIAL_FILE_SIZE."""
    with suspend_tracing(), contextlib.suppress(OSError):
        if os.path.isfile(path) and (status := os.stat(path)).st_size <= MAX_CREDENTIAL_FILE_SIZE:
            with open_preserving_locks(path) as file:
                data: bytes = file.read(status.st_size)
            return b"" if b"\0" in data else data
    return b""
