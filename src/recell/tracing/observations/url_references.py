"""Keeps the tokens that work copied from an input into an HTTP URL out of the store.

Such a token may be a credential. The subject of the URL has `<digest>` in its place, and one further line for
each source: `$NAME` for an environment variable, or `@` and the subject of a file. A check finds the token in
those sources by its digest, so it never requests a URL that the work did not.
"""

import contextlib
import functools
import os
import re
from collections.abc import Collection, Iterable, Mapping

from recell.formats.digest import hash_parts
from recell.formats.file_locks import open_preserving_locks
from recell.formats.trace import View
from recell.tracing.locations.paths import PathMapper

MAX_SOURCE_SIZE = 64 * 1024
TOKEN = re.compile(r"[A-Za-z0-9_-]{8,}")

_URL = re.compile(r"(https?://[^/?#\s]*)(\S*)")
_REFERENCE = re.compile(r"<[0-9a-f]{32}>")
_DATE = re.compile(r"\d{8,10}|\d{4}-\d\d-\d\d")
_VARIABLE_TAG, _FILE_TAG = "$", "@"


class CopiedTokens:
    """The tokens of the URLs in `texts` that the variables `names` or the small files `subjects` hold."""

    def __init__(
        self, texts: Iterable[str], names: Iterable[str], subjects: Iterable[str], view: View
    ) -> None:
        self._sources: dict[str, str] = {}
        tokens = {token for text in texts for token in _list_url_tokens(text) if not _DATE.fullmatch(token)}
        for tag, items in ((_VARIABLE_TAG, names), (_FILE_TAG, subjects)) if tokens else ():
            for source in sorted(tag + item for item in items if "\n" not in item):
                for token in tokens.intersection(TOKEN.findall(_read_source(source, view))):
                    self._sources.setdefault(token, source)

    def make_subject(self, url: str) -> str:
        """Return the subject of `url`, which may also be that of an S3 object."""
        tokens = self._sources.keys() & _list_url_tokens(url)
        if not (tokens and url.startswith("http")):
            return url
        sources = sorted({self._sources[token] for token in tokens})
        return "\n".join([_replace_tokens(url, {token: make_reference(token) for token in tokens}), *sources])

    def redact_text(self, text: str) -> str:
        return _replace_tokens(text, dict.fromkeys(self._sources.keys() & _list_url_tokens(text), "…"))


def make_reference(token: str) -> str:
    return f"<{hash_parts(token.encode()).hex()[:32]}>"


def list_references(subject: str) -> Collection[str]:
    url, _, sources = subject.partition("\n")
    return _REFERENCE.findall(url) if sources and url.startswith("http") else ()


def replace_references(subject: str, tokens: Mapping[str, str]) -> str:
    """Return the URL of `subject`. An ellipsis stands for each reference that is no key of `tokens`."""
    if not list_references(subject):
        return subject
    return _REFERENCE.sub(lambda match: tokens.get(match[0], "…"), subject.partition("\n")[0])


def resolve_references(subject: str, view: View) -> str | None:
    """Return `subject` with its tokens, or None if its sources under `view` lack one."""
    if not (references := list_references(subject)):
        return subject
    indexes = [_index_tokens(_read_source(source, view)) for source in subject.split("\n")[1:]]
    tokens = {item: index[item] for item in references for index in indexes if item in index}
    return replace_references(subject, tokens) if all(item in tokens for item in references) else None


def _list_url_tokens(text: str) -> list[str]:
    return [token for _, path in _URL.findall(text) for token in TOKEN.findall(path)]


def _replace_tokens(text: str, replacements: Mapping[str, str]) -> str:
    return _URL.sub(
        lambda url: url[1] + TOKEN.sub(lambda token: replacements.get(token[0], token[0]), url[2]), text
    )


@functools.lru_cache(16)  # The URLs of one catalogue share their source.
def _index_tokens(text: str) -> dict[str, str]:
    return {make_reference(token): token for token in TOKEN.findall(text)}


def _read_source(source: str, view: View) -> str:
    text = ""
    if source[:1] == _VARIABLE_TAG:
        text = view.environ.get(source[1:], "")
    elif path := PathMapper(view).to_path(source[1:]):
        with contextlib.suppress(OSError):
            if os.path.isfile(path) and os.path.getsize(path) <= MAX_SOURCE_SIZE:
                with open_preserving_locks(path) as file:
                    text = os.fsdecode(file.read())
    return "" if "\0" in text else text
