"""Withholding the URLs of inputs whose path or query may be a credential.

An HTTP URL is exported only if the bundle shows its words anyway. An S3 key grants no access. The same holds
for a path that spells a URL: libraries test whether a URL is a local file, or save it below its host's name.
"""

import asyncio
import contextlib
import itertools
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from urllib.parse import urlsplit

from msgspec.structs import replace

from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.formats.assumptions import find_zarr_directories
from recell.formats.content import Content, get_digest, get_size
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind, View
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.notebook.records import CellRecord
from recell.tracing.locations.paths import PathMapper, group_by_directory, iterate_ancestors, strip_selector
from recell.tracing.observations.assumptions import PATH_KINDS
from recell.tracing.observations.sealed_urls import (
    MAX_CREDENTIAL_FILE_SIZE,
    is_sealed,
    list_source_files,
    open_subject,
    read_small_text,
)
from recell.tracing.observations.urls import VersionUnavailableError, get_url

WITHHELD_VERSION = b"withheld"
MAX_SEARCHED_VALUE_SIZE = 16 * 2**20
# Shorter text cannot protect a URL. A number of MAX_DIGIT_COUNT digits may be a computed date and hour.
MAX_UNKNOWN_LENGTH, MAX_DIGIT_COUNT = 7, 10

_URL = re.compile(r"https?://(?:[^/\s]*@)?([^/?#\s]*)(.*)", re.DOTALL)
_URL_PATH = re.compile(r"/https?:/(?:[^/]*@)?([^/]*)")
_URL_HOST = re.compile(rb"://(?:[^/\s]*@)?([\w.:-]+)")
_HOST = re.compile(r"[\w-]+(\.[\w-]+)+(:\d+)?|localhost|[\w-]+:\d+")
_WORD = re.compile(rb"[A-Za-z0-9]+")
_NUMBERED_WORD = re.compile(rb"(.*?)\d{1,%d}(\D*)" % MAX_DIGIT_COUNT)
_PATH_KINDS = (*PATH_KINDS, ObservationKind.LISTING)
# A shorter word of a withheld path may occur in a record by chance.
_MIN_SEARCHED_WORD_LENGTH = 16
_ZARR_KEYS = b".zarray .zattrs .zgroup .zmetadata zarr.json"


class PrivateUrls:
    """`hosts` collects the servers of the withheld URLs, and `sealed_hosts` those that no `views` decrypt.

    `withheld_path_words` has the long unknown words of the withheld paths, each with its server.
    """

    def __init__(self, store: StoreClient) -> None:
        self.hosts: set[str] = set()
        self.sealed_hosts: set[str] = set()
        self.withheld_path_words: dict[bytes, str] = {}
        self._source_texts: list[bytes] = []
        self._url_paths: set[str] = set()  # Each starts at its host.
        self._path_pattern: re.Pattern[str] | None = None
        self.views: list[View] = []
        self._client, self._store = ContentClient(store), store
        self._known_words = set(_WORD.findall(_ZARR_KEYS))
        self._unsearched_contents: list[Content] = []
        self._written_contents: dict[bytes, Content] = {}

    def add_known_texts(self, records: CheckpointRecords) -> None:
        """`records` must hold only what is exported."""
        source = records.source
        self._source_texts = [source.notebook, *map(str.encode, source.cells), *source.modules.values()]
        for text in self._source_texts:
            self._known_words.update(_WORD.findall(text))
        contents = {group.content for cell in records.cells for group in cell.groups}
        contents.update(cell.outputs for cell in records.cells)
        self._unsearched_contents = sorted(
            (item for item in contents if item and get_size(item) <= MAX_SEARCHED_VALUE_SIZE),
            key=get_size,
            reverse=True,
        )

    def add_written_files(self, effects: Iterable[Effects]) -> None:
        """The source of a sealed URL may be an intermediate that a later cell replaced or deleted."""
        files = (item for record in effects for item in record.files if item.kind is EffectKind.WRITE)
        small_contents = (
            item.content for item in files if get_size(item.content) <= MAX_CREDENTIAL_FILE_SIZE
        )
        self._written_contents = {get_digest(content): content for content in small_contents}

    async def add_paths(self, observations: Iterable[Observation], written_paths: set[str]) -> None:
        """Find the paths of a run that spell a withheld URL. Call `add_known_texts` and set `views` first.

        A path below a host's name may also be a mirror that the author made. It counts only if the notebook
        wrote it, or it quotes an environment variable or a hidden file.
        """
        hosts, paths, read_paths = set[str](), set(written_paths), set[str]()
        for item in observations:
            if item.kind is ObservationKind.URL and (match := _URL.match(item.subject)):
                hosts.add(match[1])
            elif item.kind in _PATH_KINDS:
                paths.add(item.subject)
                if item.kind is ObservationKind.FILE:
                    read_paths.add(item.subject)
        hosts |= await asyncio.to_thread(self._find_host_directories, paths, read_paths)
        hosts.update(match[1] for path in paths if (match := _URL_PATH.search(path)))
        if not (names := "|".join(map(re.escape, sorted(filter(None, hosts))))):
            return
        pattern = re.compile(f"/((?:[^/]*@)?)({names})(?![^/?#])(.*)", re.DOTALL)
        hidden_paths = (path for path in read_paths if "/." in path)
        secret_texts = await asyncio.to_thread(b"\0".join, self._iterate_input_texts(hidden_paths))
        self._path_pattern = pattern
        for path in paths:
            if not ((match := pattern.search(path)) and await self._has_unknown_words(match[1] + match[3])):
                continue
            words = self._list_unknown_words(match[1] + match[3])
            is_quoted = any(len(word) > MAX_UNKNOWN_LENGTH and word in secret_texts for word in words)
            if is_quoted or path in written_paths or _URL_PATH.search(path):
                self.hosts.add(match[2])
                tail = strip_selector(match[0])
                self._url_paths.update([tail, *iterate_ancestors(tail)])
                self.withheld_path_words |= {
                    word: match[2] for word in words if len(word) >= _MIN_SEARCHED_WORD_LENGTH
                }

    def _find_host_directories(self, paths: set[str], read_paths: set[str]) -> set[str]:
        """Return the directory names in `paths` that are the host of a URL in a source, variable or input.

        `numpy.loadtxt` saves a download there, and reads that copy from then on without any request.
        """
        directories = group_by_directory(paths).keys() - find_zarr_directories(paths)
        if not (names := set(filter(_HOST.fullmatch, map(os.path.basename, directories)))):
            return set()
        texts = itertools.chain(self._source_texts, self._iterate_input_texts(read_paths))
        return names.intersection(os.fsdecode(host) for text in texts for host in _URL_HOST.findall(text))

    def _iterate_input_texts(self, paths: Iterable[str]) -> Iterator[bytes]:
        """Yield the values of the environment variables, and the small text files among `paths`."""
        yield from {os.fsencode(value) for view in self.views for value in view.environ.values()}
        mapper = PathMapper(self.views[0])
        yield from (read_small_text(mapper.to_path(path) or "") for path in paths)

    def find_path_host(self, subject: str) -> str | None:
        """Return the server of the withheld URL that the path `subject` spells."""
        if not (match := self._path_pattern and self._path_pattern.search(subject)):
            return None
        if strip_selector(match[0]).rstrip(",") not in self._url_paths:
            return None
        unknown_length = sum(map(len, self._list_unknown_words(match[1] + match[3])))
        return match[2] if unknown_length > MAX_UNKNOWN_LENGTH else None

    async def redact_observations(self, observations: Sequence[Observation]) -> list[Observation]:
        """A withheld URL has no version to check, so the work that read it is never reused."""
        result, written_sources = [], await self._load_written_sources(observations)
        for item in observations:
            if item.kind is ObservationKind.URL and is_sealed(item.subject):
                item = self._open_url(item, written_sources)
            if item.kind is ObservationKind.URL and (host := await self._find_private_host(item.subject)):
                self.hosts.add(host)
                item = create_withheld_observation(host)
            elif item.kind in _PATH_KINDS and (host := self.find_path_host(item.subject)):
                item = create_withheld_observation(host)
            result.append(item)
        return result

    async def redact_reasons(self, cell: CellRecord) -> CellRecord:
        reasons = []
        for reason in cell.volatile_reasons:
            subject = reason.subject
            for word in subject.split():
                if host := await self._find_private_host(word) or self.find_path_host(f"/{word}"):
                    subject = subject.replace(word.rstrip(","), _describe_url(host))
            reasons.append(replace(reason, subject=subject))
        return replace(cell, volatile_reasons=reasons)

    async def _load_written_sources(self, observations: Sequence[Observation]) -> dict[str, bytes]:
        subjects = {name for item in observations for name in list_source_files(item.subject)}
        contents = {
            item.subject: self._written_contents[item.state]
            for item in (observations if subjects else ())
            if item.subject in subjects and item.state in self._written_contents
        }
        frames = await self._client.get(list(contents.values())) if contents else []
        return {subject: bytes(item[0]) for subject, item in zip(contents, frames, strict=True)}

    def _open_url(self, item: Observation, file_contents: dict[str, bytes]) -> Observation:
        """The partner may lack the sources of a sealed URL, so a bundle has it plain or not at all."""
        for view in self.views:
            with contextlib.suppress(VersionUnavailableError):
                return replace(item, subject=open_subject(item.subject, view, file_contents))
        self.sealed_hosts.add(host := urlsplit(get_url(item.subject)).netloc)
        return create_withheld_observation(host)

    async def _find_private_host(self, text: str) -> str | None:
        """Return the host of the URL in `text`, if that must be withheld."""
        match = _URL.search(text)
        return match[1] if match and await self._has_unknown_words(match[2]) else None

    async def _has_unknown_words(self, text: str) -> bool:
        while sum(map(len, self._list_unknown_words(text))) > MAX_UNKNOWN_LENGTH:
            if not self._unsearched_contents:
                return True
            (frames,) = await self._client.get([self._unsearched_contents.pop()])
            self._add_serialized_words(bytes(frames[0]))
        return False

    def _list_unknown_words(self, text: str) -> list[bytes]:
        return [word for word in _WORD.findall(os.fsencode(text)) if not self._is_known_word(word)]

    def _is_known_word(self, word: bytes) -> bool:
        """One number may stand alone, or be joined to a known word on each side."""
        match = _NUMBERED_WORD.fullmatch(word)
        return word in self._known_words or bool(
            match and self._known_words.issuperset(filter(None, match.groups()))
        )

    def _add_serialized_words(self, data: bytes) -> None:
        """The length before a serialized string, and the opcode after it, may each be a letter."""
        for word in set(_WORD.findall(data)):
            self._known_words.update((word, word[1:], word[:-1], word[1:-1]))


def create_withheld_observation(host: str) -> Observation:
    return Observation(ObservationKind.URL, _describe_url(host), WITHHELD_VERSION)


def _describe_url(host: str) -> str:
    return f"a withheld URL of {host}"
