"""The catalog's records and RPC methods. Times are Unix seconds, and no safety property depends on them."""

import enum
import math
from collections.abc import Iterable

import msgspec

from recell.formats.blob import Blob
from recell.formats.content import NO_CONTENT, Content
from recell.formats.entry import SHARED_NAMESPACE
from recell.formats.errors import InvalidInputError
from recell.rpc.method import Method

SESSION_RENEWAL_INTERVAL = 10.0
SESSION_TIMEOUT = 60.0
MAX_NAME_LENGTH = 512


class NotebookNotFoundError(InvalidInputError):
    """The catalog has no such notebook, or the notebook has no such checkpoint."""


class SessionToken(msgspec.Struct, frozen=True):
    session_id: str
    epoch: int
    nonce: bytes = b""
    """Distinguishes the session from one that a delayed request opens under its id after it has closed."""


class SessionRecord(msgspec.Struct, frozen=True):
    user: str
    epoch: int
    is_expired: bool = False
    """A renewal clears this. The session stays valid until a GC cycle removes it."""
    nonce: bytes = b""
    request_number: int = 0
    """The number of the session's last finished change. No request with this or a lower number executes."""
    response: bytes = b""
    """The encoded response to that change."""


# The statuses of a cell at which a run ended. An `unfinished` one was running when its run last committed.
EARLY_ENDS = ("failed", "unfinished")


class Run(msgspec.Struct, frozen=True):
    """The last checkpoint that one run of notebook `name` committed.

    `commit_number` orders the commits of the client `client_id`. The catalog sets `user` and `committed_at`.
    """

    name: str
    run_id: str
    checkpoint: Content
    namespace: str = SHARED_NAMESPACE
    client_id: str = ""
    commit_number: int = 0
    cell_outcomes: tuple[tuple[str, str], ...] = ()
    """The status and reason of each code cell, for display.

    After the checkpoint's cells may come one that is `failed` or `unfinished`, and cells that are `skipped`.
    """
    user: str = ""
    committed_at: float = 0.0
    required_imports: tuple[str, ...] = ()
    """The namespaces of the imports whose bundles, while attached, may hold blobs of the checkpoint."""
    is_restored: bool = False
    """Whether the record comes from a backup, since which the run may have been pruned and collected."""
    adjusted_time: float = 0.0
    """Set if `committed_at` does not exceed the logical time of the notebook's previous run."""
    remarks: tuple[str, ...] = ()
    """How the checkpoint may differ from a fresh run by a user's decision, for display."""
    root_ids: tuple[bytes, ...] = ()
    """Identify the notebook's directory and the data roots of the run (client/file_ages.py)."""

    @property
    def commit_id(self) -> tuple[str, int]:
        return self.client_id, self.commit_number

    @property
    def logical_time(self) -> float:
        """Increases along a notebook's history, whatever the store nodes' clocks do."""
        return self.adjusted_time or self.committed_at

    def describe_early_end(self) -> str:
        """Return a phrase such as "cell 3 failed", or "" if the run completed."""
        outcomes = enumerate(self.cell_outcomes, 1)
        return next((f"cell {index} {status}" for index, (status, _) in outcomes if status in EARLY_ENDS), "")


def order_run_after(previous: Run, run: Run) -> Run:
    """Return `run` with a higher logical time than `previous`."""
    if run.logical_time > previous.logical_time:
        return run
    return msgspec.structs.replace(run, adjusted_time=math.nextafter(previous.logical_time, math.inf))


class NotebookRef(msgspec.Struct, frozen=True):
    owner: str
    head: Run


class PinKind(enum.Enum):
    EXPORT = "export"
    KERNEL = "kernel"


class Pin(msgspec.Struct, frozen=True):
    """A GC root that outlives the deletion of `run`. An export's pin never expires."""

    pin_id: str
    kind: PinKind
    run: Run
    location: str
    user: str
    created_at: float
    other_checkpoints: tuple[Content, ...] = ()
    """Further roots: a kernel's uncommitted state, or the runs of an exported notebook, oldest first."""


class ImportRecord(msgspec.Struct, frozen=True):
    """The bundle at `location`, imported as `name`. `details` is a GC root that the catalog never reads.

    While `is_attached`, the store may lack content of the checkpoints in `namespace`. GC removes the
    record once no run or pin uses the namespace, and no attached import in use extends it.
    """

    namespace: str
    name: str
    location: str
    details: Content = NO_CONTENT
    is_attached: bool = False
    checkpoint: Content = NO_CONTENT
    """The imported checkpoint, which is also a GC root. The catalog sets it at the first commit."""
    is_indexed: bool = True
    """False until the index has the task entries of an attached bundle."""
    bases: tuple[str, ...] | None = None
    """The namespaces of the imports that it extends. Releases 0.1.0 and 0.2.0 did not record them."""
    is_damaged: bool = False
    """The attached bundle has corrupt records, which count as lost. Its intact ones have been copied."""

    @property
    def digest(self) -> str:
        """That of the bundle. `namespace` is DIGEST-NAME_HASH.NONCE, or DIGEST before release 0.3.0."""
        return self.namespace.partition("-")[0]


def strip_nonce(namespace: str) -> str:
    """Return the form that a notebook carries, which stays valid if its import is removed and repeated."""
    return namespace.partition(".")[0]


def is_run_pending(run: Run, imports: Iterable[ImportRecord]) -> bool:
    """Return whether `run` needs one of the attached `imports`. Detaching the last of them commits it."""
    namespaces = {run.namespace, *run.required_imports}
    return any(record.is_attached and record.namespace in namespaces for record in imports)


class AuditEvent(msgspec.Struct, frozen=True):
    time: float
    user: str
    action: str
    name: str
    detail: str


class PruneEvent(AuditEvent, frozen=True):
    """The stored form of an AuditEvent, with the `commit_id` of each run that it dropped."""

    dropped_commits: tuple[tuple[str, int], ...] = ()


class OpenSessionRequest(msgspec.Struct):
    session_id: str
    protects_content: bool
    """If False, the session has NO_SESSION_EPOCH and does not hold back GC."""


class CommitRequest(msgspec.Struct):
    """The node stores `blobs` before the commit. If that `closes_session`, it does so in its transaction."""

    session: SessionToken
    run: Run
    import_record: ImportRecord | None = None
    blobs: list[Blob] = []
    closes_session: bool = False


class PinRequest(msgspec.Struct):
    session: SessionToken
    pin_id: str
    kind: PinKind
    name: str
    checkpoint: Content
    location: str
    other_checkpoints: tuple[Content, ...] = ()
    namespace: str | None = None
    """That of a kernel whose open session protects `checkpoint`. Its pin then needs no run of `name`."""


class UnpinRequest(msgspec.Struct):
    session: SessionToken
    pin_id: str
    outcome: str


class PruneRequest(msgspec.Struct):
    session: SessionToken
    name: str
    keep_count: int


OPEN_SESSION = Method("catalog.open_session", OpenSessionRequest, SessionToken)
RENEW_SESSION = Method("catalog.renew_session", SessionToken, None)
CLOSE_SESSION = Method("catalog.close_session", str, None)
COMMIT = Method("catalog.commit", CommitRequest, None)
GET_HEAD: Method[str, Run | None] = Method("catalog.get_head", str, Run | None)
# Also returns the head's manifest, if that is small and available at once.
GET_HEAD_AND_MANIFEST = Method("catalog.get_head_and_manifest", str, tuple[Run | None, list[Blob]])
GET_LOG = Method("catalog.get_log", str, list[Run])
LIST_NOTEBOOKS = Method("catalog.list_notebooks", None, list[NotebookRef])
CHECK_WRITABLE = Method("catalog.check_writable", str, None)
PRUNE = Method("catalog.prune", PruneRequest, int)
PIN = Method("catalog.pin", PinRequest, Pin)
UNPIN = Method("catalog.unpin", UnpinRequest, None)
LIST_PINS = Method("catalog.list_pins", None, list[Pin])
LIST_IMPORTS = Method("catalog.list_imports", None, list[ImportRecord])
LIST_AUDIT_EVENTS = Method("catalog.list_audit_events", None, list[AuditEvent])


def validate_name(name: str) -> None:
    if not 0 < len(name) <= MAX_NAME_LENGTH or any(character < " " for character in name):
        raise InvalidInputError(
            f"Notebook name {name[:MAX_NAME_LENGTH]!r} must have 1 to {MAX_NAME_LENGTH} characters "
            "and no control characters"
        )
