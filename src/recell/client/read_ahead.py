"""Fetches small results in batches for code that reads them one Ref at a time."""

import contextlib
from collections.abc import Iterable

from recell.client.result_source import current
from recell.client.results import ResultColumn
from recell.cluster.content_client import ContentClient
from recell.formats.content import Content, get_size, is_stored
from recell.formats.errors import ContentMissingError, CorruptDataError

READ_AHEAD_SIZE = 2 * 1024 * 1024
READ_AHEAD_LENGTH = 256


def record_read(column: ResultColumn, index: int) -> None:
    """Note that the result at `index` is about to be read. After its predecessor, read ahead from it."""
    is_sequential = index == column.next_read_index
    column.next_read_index = index + 1
    if is_sequential and index not in column.prefetched_frames and is_stored(column.results[index] or b""):
        column.prefetched_frames.clear()
        indices = range(index, min(index + READ_AHEAD_LENGTH, len(column.results)))
        prefetch_results((column, following) for following in indices)


def prefetch_results(positions: Iterable[tuple[ResultColumn, int]]) -> None:
    """Fill `prefetched_frames` for the first READ_AHEAD_SIZE bytes of the saved results at `positions`."""
    contents: dict[tuple[ResultColumn, int], Content] = {}
    size = 0
    for column, index in positions:
        if (content := column.results[index]) and is_stored(content):
            size += get_size(content)
            if size > READ_AHEAD_SIZE:
                break
            contents[column, index] = content
    if len(contents) > 1 and (source := current.source):
        source.store.run(_fetch_frames(source.store.contents, contents))


async def _fetch_frames(client: ContentClient, contents: dict[tuple[ResultColumn, int], Content]) -> None:
    # Only the result that is then read may report an error or start a recovery.
    with contextlib.suppress(ContentMissingError, CorruptDataError):
        for (column, index), frames in zip(contents, await client.get(list(contents.values())), strict=True):
            column.prefetched_frames[index] = frames
