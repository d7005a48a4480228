"""Index keys and entries.

A key holds an ordered list of entries with distinct variants. Publishing appends an entry unless its
variant is present, and a reader uses the oldest entry whose observations match its own view. Readers move
older entries out of the list (history.py).
"""

import enum
from typing import TypeAlias

import msgspec

from recell.formats.content import NO_CONTENT, Content, get_roots
from recell.formats.digest import DIGEST_SIZE, Digest, hash_parts

Key: TypeAlias = bytes

KEY_SIZE = 1 + DIGEST_SIZE
SHARED_NAMESPACE = ""
_ALTERNATE_SUFFIX_SIZE = 16
_PROOF_PREFIX = b"proof in namespace "

# `Entry.flags`: the result is known only by digest (lost, thin or cheap to recompute). The entry does
# not count as saved, and GC and fsck tolerate the absence of its result's blobs.
DIGEST_ONLY = 1
# `Entry.flags`: the work drew from an unseeded random generator.
NONDETERMINISTIC = 2
# `Entry.flags`: the task ran under an import and submitted tasks, whose results may exist only there.
USES_IMPORT = 4
# `Entry.flags`: the item is not an outcome, but leads to archived entries (history.py).
SELECTOR = 64
LINK = 32


class EntryKind(enum.IntEnum):
    """The first byte of a key. cluster/gc/inventory.py says in which phase GC sweeps each kind."""

    TASK = 1
    CELL = 2
    CELL_READS = 3
    FILE_DIGEST = 4
    SUPERSEDED = 5  # Occurs only in the stores of releases 0.1.0 and 0.2.0, until GC removes it.
    RETIRED = 7  # Discarded entries, which keep their blobs alive for sessions that already hit them.
    PROOF = 8  # A cell was complete (client/proofs.py). The key holds only the last one published.
    CHANGE_LOG = 9  # One for each partition (cluster/change_logs.py). GC never removes it.
    GC_MARKS = 10  # The marks of the last GC cycles, or of a running fsck (cluster/gc/mark_log.py).


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One saved outcome of a task or cell.

    `variant` identifies the observed inputs (trace.compute_variant) and is empty if there are none.
    `observations` is a record of type list[Observation], and `effects` one of type Effects.
    `tasks` is the tree of the tasks that it submitted (task_tree.py). `duration` is in seconds.
    """

    variant: bytes
    result: Content
    observations: Content = NO_CONTENT
    effects: Content = NO_CONTENT
    duration: float = 0.0
    flags: int = 0
    tasks: Content = NO_CONTENT

    def get_contents(self) -> tuple[Content, ...]:
        return (self.result, self.observations, self.effects, self.tasks)

    def get_roots(self) -> list[Digest]:
        """Return the digests of the blobs that this entry references directly."""
        return get_roots(self.get_contents())


def make_key(kind: EntryKind, fingerprint: Digest, namespace: str = SHARED_NAMESPACE) -> Key:
    """Return the index key of `fingerprint`. Store nodes are unaware of namespaces."""
    return bytes([kind]) + (hash_parts(namespace.encode(), fingerprint) if namespace else fingerprint)


def make_proof_key(cell: Entry, namespace: str = SHARED_NAMESPACE) -> Key:
    """A cell without tasks has one proof for all namespaces."""
    digest = hash_parts(msgspec.msgpack.encode(cell.get_contents()))
    return make_key(EntryKind.PROOF, digest, namespace if cell.tasks else SHARED_NAMESPACE)


def make_verdict_key(cell: Entry) -> Key:
    """Return the key of the race verdicts on the CELL entry `cell` (notebook/race_verdicts.py).

    GC derives it from the entry alone, and sweeps task entries after it has marked from the surviving cells.
    """
    return make_key(EntryKind.TASK, hash_parts(b"verdict", msgspec.msgpack.encode(cell)))


def make_legacy_verdict_key(fingerprint: Digest, cell: Entry, namespace: str) -> Key:
    """Return the key under which releases before 0.4.0 saved the verdict on `cell`."""
    return make_key(
        EntryKind.CELL, hash_parts(b"verdict", fingerprint, msgspec.msgpack.encode(cell)), namespace
    )


def make_proof_variant(position: bytes, namespace: str) -> bytes:
    """The variant names `namespace` for GC, because a key does not show it."""
    return b"%s%s\0%s" % (_PROOF_PREFIX, namespace.encode(), position) if namespace else position


def split_proof_variant(variant: bytes) -> tuple[bytes, str]:
    """Invert `make_proof_variant`. The variant of any other entry gives SHARED_NAMESPACE."""
    if not variant.startswith(_PROOF_PREFIX):
        return variant, SHARED_NAMESPACE
    namespace, _, position = variant.removeprefix(_PROOF_PREFIX).partition(b"\0")
    return position, namespace.decode(errors="replace")


def make_reimport_key(namespace: str) -> Key:
    """Return the key that a repeated import logs as changed. Its entries may hide shared ones again."""
    return make_key(EntryKind.TASK, hash_parts(b"repeated import"), namespace)


def make_alternate_variant(variant: bytes, task_tree: Content) -> bytes:
    """Return the variant of a task that has the inputs of `variant`, but other results of nested tasks."""
    return variant + hash_parts(task_tree)[:_ALTERNATE_SUFFIX_SIZE]


def get_base_variant(variant: bytes) -> bytes:
    """Invert `make_alternate_variant`. Any other variant is returned unchanged."""
    return variant[:-_ALTERNATE_SUFFIX_SIZE] if is_alternate_variant(variant) else variant


def is_alternate_variant(variant: bytes) -> bool:
    return len(variant) % DIGEST_SIZE == _ALTERNATE_SUFFIX_SIZE
