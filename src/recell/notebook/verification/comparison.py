"""Compares a saved execution with a fresh one, in items that are as small as their records allow."""

import collections
import datetime
import itertools
import re
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from recell.formats.digest import hash_parts
from recell.notebook.outputs import WIDGET_MIME_TYPE
from recell.notebook.records import Message, Variable
from recell.notebook.variables.parts import select_outer_parts
from recell.notebook.verification.report import Difference

NOTHING = "nothing"
MAX_PREVIEW_LENGTH = 120

# Memory addresses, and the identifiers that libraries put into each HTML representation.
_INCIDENTAL_TEXT = re.compile(r"(?<=at )0x[0-9a-f]{6,}|[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}")
# IPython reads the true clock, and its rounded timings can repeat.
_MAGIC_TIMING = re.compile(r"CPU times: |Wall time: |.* per loop \(mean ")
_WORD = re.compile(r"[-+]?\w+(?:[-+.:/]\w+)*")
# Libraries such as logging read the true clock, so the dates and times that they print can repeat.
_TIME = re.compile(r"\d:\d")
_DATE = re.compile(r"\d[-/]\d")


class _Output(NamedTuple):
    kind: str
    name: str
    text: str


def compare_variables(name: str, saved: Variable | None, fresh: Variable | None) -> list[Difference]:
    """Return one difference for each item or attribute that has a digest, or else one for the whole value."""
    if saved and fresh:
        if saved.get_content_digest() == fresh.get_content_digest():
            return []
        saved_parts, fresh_parts = select_outer_parts(saved), select_outer_parts(fresh)
        parts = {part: digest for part, digest in fresh_parts.items() if digest != saved_parts.get(part)}
        if saved_parts.keys() != fresh_parts.keys() or not parts:
            parts = {"": fresh.get_content_digest()}
    else:
        parts = {"": fresh.get_content_digest() if fresh else b""} if saved or fresh else {}
    saved_text, fresh_text = (item.preview or item.type_name if item else NOTHING for item in (saved, fresh))
    return [
        Difference("variable", name + part, saved_text, fresh_text, digest.hex())
        for part, digest in parts.items()
    ]


def compare_files(saved: Mapping[str, str], fresh: Mapping[str, str]) -> list[Difference]:
    """Compare the states of the paths that each execution changed."""
    # A file whose name varies is never written again. It is explained together with its successor.
    new_paths = _hash_text("\0".join(sorted(fresh.keys() - saved.keys())))
    return [
        Difference(
            "file",
            path,
            saved.get(path, "not written")[:12],
            fresh.get(path, "not written")[:12],
            fresh.get(path, new_paths),
        )
        for path in sorted(saved.keys() | fresh.keys())
        if saved.get(path) != fresh.get(path)
    ]


def compare_outputs(saved: Sequence[Message], fresh: Sequence[Message], is_ordered: bool) -> list[Difference]:
    """Compare lines of text, figures and other representations. Standard error is not compared."""
    saved_items, fresh_items = list(_split_outputs(saved)), list(_split_outputs(fresh))
    saved_counts, fresh_counts = collections.Counter(saved_items), collections.Counter(fresh_items)
    if saved_counts == fresh_counts:
        if saved_items == fresh_items or not is_ordered:
            return []
        return [Difference("output", "order", "", "", _hash_text(repr(fresh_items)))]
    texts: dict[tuple[str, str], tuple[list[str], list[str]]] = collections.defaultdict(lambda: ([], []))
    for side, counts in enumerate((saved_counts - fresh_counts, fresh_counts - saved_counts)):
        for item in counts.elements():
            texts[item.kind, item.name][side].append(item.text)
    return [
        Difference(kind, name, _format_preview(kind, old), _format_preview(kind, new), _hash_text(new or ""))
        for (kind, name), sides in texts.items()
        for old, new in itertools.zip_longest(*sides)
    ] + [
        item
        for (kind, name), sides in texts.items()
        if kind == "output"
        for item in _compare_words(name, *sides)
    ]


def _compare_words(name: str, saved_lines: list[str], fresh_lines: list[str]) -> Iterator[Difference]:
    """Yield the words that only `fresh_lines` have, so that a word that varies does not explain its line."""
    saved_counts, fresh_counts = (
        collections.Counter(_WORD.findall("\n".join(lines))) for lines in (saved_lines, fresh_lines)
    )
    new_counts = fresh_counts - saved_counts
    for old, new in zip(saved_lines, fresh_lines, strict=False):
        for word in _WORD.findall(new):
            if (count := new_counts.pop(word, 0)) and not _may_be_present_time(word):
                previews = _format_preview("output", old), _format_preview("output", new)
                yield Difference("output", name, *previews, _hash_text(f"{count} {word}"))


def _may_be_present_time(word: str) -> bool:
    """Return whether `word` is a time of day, or today's date in any time zone and order of fields."""
    if not _DATE.search(word):
        return bool(_TIME.search(word))
    numbers = set(map(int, re.findall(r"(?<!\d)\d{1,4}(?!\d)", word)))
    dates = (datetime.date.today() + datetime.timedelta(days) for days in (-1, 0, 1))
    return any(date.day in numbers and {date.year, date.year % 100} & numbers for date in dates)


def _split_outputs(messages: Sequence[Message]) -> Iterator[_Output]:
    # Where a stream is cut into messages depends on timing.
    printed = "".join(item.content["text"] for item in messages if item.content.get("name") == "stdout")
    yield from _split_lines("stdout", printed)
    for message in messages:
        if message.type == "error":
            yield from _split_lines("error", f"{message.content['ename']}: {message.content['evalue']}")
        data = message.content.get("data", {})
        for mime_type, value in sorted(data.items()) if WIDGET_MIME_TYPE not in data else ():
            text = value if isinstance(value, str) else msgspec.json.encode(value, order="sorted").decode()
            if mime_type.startswith("image/"):
                yield _Output("figure", mime_type, text.strip())
            else:
                yield from _split_lines(mime_type, text)


def _split_lines(name: str, text: str) -> Iterator[_Output]:
    for line in _INCIDENTAL_TEXT.sub("", text).split("\n"):
        visible_text = line.rstrip("\r").rpartition("\r")[2]
        if visible_text and not _MAGIC_TIMING.match(visible_text):
            yield _Output("output", name, visible_text)


def _format_preview(kind: str, text: str | None) -> str:
    if text is None:
        return NOTHING
    return _hash_text(text)[:12] if kind == "figure" else repr(text[:MAX_PREVIEW_LENGTH])


def _hash_text(text: str) -> str:
    return hash_parts(text.encode(errors="replace")).hex()
