"""Withholding the URLs of inputs whose path or query may be a credential.

An HTTP URL is exported only if the bundle shows its words anyway. An S3 key grants no access.
"""

import contextlib
import re
from collections.abc import Iterable, Sequence
from urllib.parse import urlsplit

from msgspec.structs import replace

from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.formats.content import Content, get_digest, get_size
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind, View
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.notebook.records import CellRecord
from recell.tracing.observations.sealed_urls import (
    MAX_CREDENTIAL_FILE_SIZE,
    is_sealed,
    list_source_files,
    open_subject,
)
from recell.tracing.observations.urls import VersionUnavailableError, get_url

WITHHELD_VERSION = b"withheld"
MAX_SEARCHED_VALUE_SIZE = 16 * 2**20
# Shorter text cannot protect a URL. A number of MAX_DIGIT_COUNT digits may be a computed date and hour.
MAX_UNKNOWN_LENGTH, MAX_DIGIT_COUNT = 7, 10

_URL = re.compile(r"https?://(?:[^/\s]*@)?([^/?#\s]*)(.*)", re.DOTALL)
_WORD = re.compile(rb"[A-Za-z0-9]+")
_NUMBERED_WORD = re.compile(rb"(.*?)\d{1,%d}(\D*)" % MAX_DIGIT_COUNT)
_ZARR_KEYS = b".zarray .zattrs .zgroup .zmetadata zarr.json"


class PrivateUrls:
    """`hosts` collects the servers of the withheld URLs, and `sealed_hosts` those that no `views` decrypt."""

    def __init__(self, store: StoreClient) -> None:
        self.hosts: set[str] = set()
        self.sealed_hosts: set[str] = set()
        self.views: list[View] = []
        self._client, self._store = ContentClient(store), store
        self._known_words = set(_WORD.findall(_ZARR_KEYS))
        self._unsearched_contents: list[Content] = []
        self._written_contents: dict[bytes, Content] = {}

    def add_known_texts(self, records: CheckpointRecords) -> None:
        """`records` must hold only what is exported."""
        source = records.source
        for text in (source.notebook, *map(str.encode, source.cells), *source.modules.values()):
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

    async def redact_observations(self, observations: Sequence[Observation]) -> list[Observation]:
        """A withheld URL has no version to check, so the work that read it is never reused."""
        result, written_sources = [], await self._load_written_sources(observations)
        for item in observations:
            if item.kind is ObservationKind.URL and is_sealed(item.subject):
                item = self._open_url(item, written_sources)
            if item.kind is ObservationKind.URL and (host := await self._find_private_host(item.subject)):
                self.hosts.add(host)
                item = Observation(item.kind, _describe_url(host), WITHHELD_VERSION)
            result.append(item)
        return result

    async def redact_reasons(self, cell: CellRecord) -> CellRecord:
        reasons = []
        for reason in cell.volatile_reasons:
            subject = reason.subject
            for word in subject.split():
                if host := await self._find_private_host(word):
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
        return Observation(item.kind, _describe_url(host), WITHHELD_VERSION)

    async def _find_private_host(self, text: str) -> str | None:
        """Return the host of the URL in `text`, if that must be withheld."""
        if not (match := _URL.search(text)):
            return None
        words = _WORD.findall(match[2].encode())
        while sum(len(word) for word in words if not self._is_known_word(word)) > MAX_UNKNOWN_LENGTH:
            if not self._unsearched_contents:
                return match[1]
            (frames,) = await self._client.get([self._unsearched_contents.pop()])
            self._add_serialized_words(bytes(frames[0]))
        return None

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


def _describe_url(host: str) -> str:
    return f"a withheld URL of {host}"
