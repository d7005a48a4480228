"""Finds the inputs of earlier work that a URL quotes, so that sealed_urls.py can encrypt it under them."""

import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from recell.formats.digest import hash_parts
from recell.formats.trace import View
from recell.tracing.environment.variables import copy_environ, is_session_variable
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.locations.paths import PathMapper
from recell.tracing.scope import make_absolute, state

# A shorter value or excerpt may occur in a URL by chance, and a colleague who lacks it would repeat the work.
MIN_QUOTED_VALUE_LENGTH = 16
MIN_EXCERPT_LENGTH = 12
# Every task group carries these paths, and a task with a URL reads the files.
MAX_IMPORT_FILE_COUNT = 64

_WORD = re.compile(r"[A-Za-z0-9]+")
_FIELD = re.compile(rb"""[^\s"',]+""")


def record_import_read(path: Any, mode: object, flags: int) -> None:
    """Handle the audit event "open" during the import of a local module. The cell may submit tasks next."""
    if isinstance(path, str | bytes | os.PathLike) and flags & os.O_ACCMODE == os.O_RDONLY:
        path, paths = os.path.normpath(make_absolute(os.fsdecode(path))), state.url_context.import_paths
        is_code = path.endswith((".py", ".pyc")) or path.startswith(get_library_prefixes())
        if not (is_code or path in paths) and len(paths) < MAX_IMPORT_FILE_COUNT and path.isprintable():
            state.url_context = replace(state.url_context, import_paths=[*paths, path])


def update_url_context(import_subjects: Iterable[str], source_text: str) -> None:
    """Describe a notebook's earlier cells. `source_text` has their code, which the store holds anyway."""
    subjects = sorted(set(import_subjects), key=lambda item: ("/." not in item, item))  # Hidden files first.
    state.url_context = replace(
        state.url_context,
        import_subjects=subjects[:MAX_IMPORT_FILE_COUNT],
        public_variables=[
            name
            for name, value in _iterate_long_values(copy_environ())
            if all(word in source_text for word in _WORD.findall(value))
        ],
    )


def list_quoted_variables(text: str, view: View) -> list[str]:
    """Return the variables whose values occur in `text`, except those that the notebook's code spells."""
    return [
        name
        for name, value in _iterate_long_values(view.environ)
        if value in text and name not in view.url_context.public_variables
    ]


def list_import_files(view: View) -> list[str]:
    """Return the subjects of the files that local modules read at import. A recorded one has its root."""
    mapper, context = PathMapper(view), view.url_context
    recorded_paths = set(map(mapper.to_path, context.import_subjects))
    other_paths = (path for path in context.import_paths if path not in recorded_paths)
    return [*context.import_subjects, *map(mapper.to_subject, other_paths)]


def list_quoted_fields(text: str, content: bytes) -> list[str]:
    """Return the tags of the fields of `content` that `text` quotes. A space, quote or comma ends one."""
    excerpts = set(_iterate_excerpts(os.fsencode(text)))
    fields = (item for item in _FIELD.findall(content) if not excerpts.isdisjoint(_iterate_excerpts(item)))
    return sorted(set(map(_compute_tag, fields)))


def select_fields(content: bytes, tags: Collection[str]) -> bytes:
    """Return the fields of `content` that have `tags`, or all of it without `tags`."""
    if not tags:
        return content
    fields = {item for item in _FIELD.findall(content) if len(item) >= MIN_EXCERPT_LENGTH}
    return b"\n".join(sorted(item for item in fields if _compute_tag(item) in tags))


def _compute_tag(field: bytes) -> str:
    """A tag is stored. It tests a guess of `field` no better than the ciphertext does."""
    return hash_parts(b"URL source", field)[:3].hex()


def has_common_excerpt(text: str, content: bytes) -> bool:
    """Return whether MIN_EXCERPT_LENGTH consecutive bytes of `text` occur in `content`."""
    shorter, longer = sorted([os.fsencode(text), content], key=len)
    excerpts = set(_iterate_excerpts(shorter))
    return bool(excerpts) and not excerpts.isdisjoint(_iterate_excerpts(longer))


def _iterate_excerpts(data: bytes) -> Iterator[bytes]:
    return (data[start : start + MIN_EXCERPT_LENGTH] for start in range(len(data) - MIN_EXCERPT_LENGTH + 1))


def _iterate_long_values(environ: Mapping[str, str]) -> Iterator[tuple[str, str]]:
    """A path is no token."""
    for name, value in environ.items():
        if len(value) >= MIN_QUOTED_VALUE_LENGTH and not (value.startswith("/") or is_session_variable(name)):
            yield name, value
