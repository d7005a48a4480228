"""The name under which a kernel commits. Notebooks in different directories often share a file name."""

import contextlib
import os
from pathlib import PurePath

from recell.client.session import Session
from recell.formats.checkpoint import Checkpoint
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import ContentMissingError, RecellError
from recell.notebook.checkpoints import StoredCheckpoint, fetch_head, get_default_name


def hash_location(path: str) -> Digest:
    return hash_parts(os.fsencode(path))


def choose_name(session: Session, path: str) -> str:
    """Return `<user>/<file stem>`, with directories before the stem if another notebook has that name."""
    if name := os.environ.get("RECELL_NAME", ""):
        return name
    parts = PurePath(path).with_suffix("").parts[1:]
    for start in reversed(range(len(parts))):
        name = "/".join([session.user, *parts[start:]])
        if _find_location(session, name) in (b"", hash_location(path)):
            break
    return name


async def prefetch_location(session: Session, path: str) -> None:
    """Fetch the record that `choose_name` will probably need. It meets any error again."""
    with contextlib.suppress(RecellError):
        if head := await fetch_head(session, get_default_name(session, path)):
            (checkpoint,) = await session.store.contents.load_records([head.checkpoint], Checkpoint)
            await session.store.contents.prefetch([checkpoint.source])


def _find_location(session: Session, name: str) -> bytes:
    head = session.store.run(fetch_head(session, name))
    try:
        return StoredCheckpoint(session.store, head).notebook.location if head else b""
    except ContentMissingError:
        return b""
