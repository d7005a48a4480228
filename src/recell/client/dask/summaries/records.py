"""A summary says which tasks computed the saved blocks of one segment (layers/segments.py).

Without it, finding a saved block means loading and translating every layer above it, and looking up each task
on the way, because a task's fingerprint depends on the results of the tasks before it. The key of a summary
needs none of that: it is made of the segment's digest and the present values of its exposed objects.

A summary only abbreviates task entries, and holds no result. A block is used if the index still has the entry
of each task behind it, with the same result, and if what those tasks observed still holds. Any other block is
translated as if there were no summary.

Each computation adds one table, with the blocks that the summary lacked. The tasks of a table are in pages,
so a computation that uses a few of 40,000 blocks loads a few pages.
"""

import msgspec

from recell.formats.content import Content
from recell.formats.digest import Digest
from recell.formats.trace import Observation

PAGE_LENGTH = 512
# The name of the table in a cell's task tree that keeps its summaries alive.
SUMMARY_TABLE_NAME = "dask:summary"
# An empty table of this name says that the kernel itself read blocks from input files.
LOCAL_READS_TABLE_NAME = "dask:local reads"


class TaskRow(msgspec.Struct, array_like=True, gc=False):
    """`inputs` are the numbers of other rows of the table. `group` and `observations` index the page's."""

    fingerprint: Digest
    variant: bytes
    result_digest: Digest
    inputs: tuple[int, ...]
    group: int
    observations: tuple[int, ...]


class RowGroup(msgspec.Struct, array_like=True, frozen=True, order=True, cache_hash=True):
    """What the tasks of one batch share. `environment` has the versions of their distributions."""

    depth: int
    name: str
    environment: tuple[tuple[str, str], ...]


class Page(msgspec.Struct, array_like=True, eq=False):
    rows: list[TaskRow]
    groups: list[RowGroup]
    observations: list[Observation]


class Block(msgspec.Struct, array_like=True, gc=False):
    """The `row` whose result is the block, and the fields of its node that planning uses.

    If `part_count` is not 0, the result is a list of that many Refs, and the block is at `position`.
    """

    row: int
    size: int
    is_block: bool
    level: int
    is_library_step: bool = False
    part_count: int = 0
    position: int = 0


class Table(msgspec.Struct, array_like=True):
    """`blocks` is by layer digest, and then by the indices in the block's key. `grids` is by layer too.

    The blocks of a table that `is_sampled` depend on unseeded random numbers. A later graph of a run draws
    again, so only the variable of a checkpoint uses them.
    """

    blocks: dict[Digest, dict[tuple[int, ...], Block]]
    pages: list[Content]
    grids: dict[Digest, tuple[int, ...]] = {}
    is_sampled: bool = False


class SummaryRecord(msgspec.Struct, array_like=True):
    """The result of a summary's entry. `pack_digest` is that of a blob that the segment links to.

    `identity` is the part of the entry's key that does not depend on the client's settings.
    """

    identity: Digest
    tables: list[Content]
    pack_digest: Digest
