"""The methods that concern files. If a file request's response is None, its sender does the work."""

import msgspec

from recell.formats.digest import Digest, hash_parts
from recell.formats.trace import AbandonedWriter
from recell.rpc.method import Method


class FileRequest(msgspec.Struct, array_like=True):
    """Work on `body` that began less than `max_age` seconds before this request arrives may answer it.

    Another worker is asked too after `expected_duration` seconds, or once a ping has been unanswered for
    `max_silent_time`. Only `node_id` is asked, if it is registered. The request is shard `index` of the
    `count` shards of `group`, which go to different workers.
    If `host` is set, only the workers of that machine are asked.
    """

    body: bytes
    max_age: float
    expected_duration: float
    node_id: str = ""
    group: bytes = b""
    index: int = 0
    host: str = ""
    count: int = 1
    max_silent_time: float = 1.0

    def compute_key(self) -> Digest:
        """Return the digest that requests share if they may be merged."""
        return hash_parts(self.body, b"%d" % self.index)


class FileResponse(msgspec.Struct, array_like=True):
    """`duration` is the seconds that the worker took, without any wait for an earlier request."""

    body: bytes
    duration: float


class PathComparison(msgspec.Struct, array_like=True):
    """`path_lists` has, for each of some tasks, paths that the client has and the worker `node_id` lacked."""

    node_id: str
    task_name: str
    path_lists: list[list[str]]
    max_age: float = 0.0
    """The tasks were leased at least this many seconds ago, so a comparison since then applies to them."""


ROUTE_FILE_REQUEST: Method[FileRequest, FileResponse | None] = Method(
    "files.route", FileRequest, FileResponse | None
)
HEDGE_FILE_REQUEST = Method("files.hedge", tuple[Digest, float], None)
"""Takes the key of a running request, and the seconds after which a second worker is asked too."""
SERVE_FILE_REQUEST: Method[bytes, bytes | None] = Method("files.serve", bytes, bytes | None)
PING_FILE_SERVER = Method("files.ping", None, None)
COMPARE_WORKER_PATHS = Method("files.compare_worker_paths", PathComparison, tuple[list[str], list[str]])
"""Returns for each task a path that the worker lacks and most others have, or "", and those most lack."""
SELECT_PRESENT_PATHS = Method("files.select_present_paths", list[str], list[str])
LIST_ABANDONED_WRITERS = Method("files.list_abandoned_writers", str, list[AbandonedWriter])
"""Takes a `View.directory`. Describes its attempts that change real files, and whose run has ended."""
