"""Passes blocks between tasks through the workers' disks (execution/worker/transient_values.py).

A producer's result has only the BlockDigest of each block. A consumer that finds no intact copy raises
ContentMissingError for that result, and the client then executes the producer again.
"""

import contextlib
import os
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, cast

from recell.cluster.process_store import get_process_store
from recell.execution.child.channel import TransientCopy, TransientValue
from recell.fingerprint.values import deserialize, hash_value, serialize
from recell.formats.content import Payload, get_digest
from recell.formats.digest import DIGEST_SIZE, Buffer, Digest, hash_parts
from recell.formats.errors import ContentMissingError
from recell.formats.merkle import build_tree
from recell.tracing.scope import suspend_tracing

if TYPE_CHECKING:
    from recell.execution.child.worker_store import WorkerStore

# A copy starts with the checksum and the number of its frames. Their sizes and bytes follow.
_HEADER = struct.Struct(f"<{DIGEST_SIZE}sQ")


@dataclass(frozen=True)
class BlockDigest:
    """Stands for a block that is transient, or cheaper to recompute than to store."""

    digest: Digest

    # The serialized name is part of each consumer's fingerprint, and saved results refer to it.
    __module__ = "recell.client.dask.program"


def keep_blocks(blocks: Sequence[Any], use_counts: Sequence[int]) -> list[BlockDigest]:
    """Keep each of `blocks` until tasks have loaded it `use_counts` times."""
    store = _get_store()
    digests, payloads = list(map(hash_value, blocks)), list(map(serialize, blocks))
    records = list(map(_encode_record, digests, payloads))
    sizes = [sum(memoryview(item).nbytes for item in record) for record in records]
    values = list(map(TransientValue, digests, sizes, use_counts))
    if not (
        _write_records(store.create_transient_file(sum(sizes)), records) and not store.add_transients(values)
    ):
        for value, content in zip(values, store.put(payloads), strict=True):
            value.content = content
        store.add_transients(values)
    return list(map(BlockDigest, digests))


class TransientInputs:
    """The transient blocks that one task loads. `uses` has the holder and the digest of each."""

    def __init__(self) -> None:
        self.uses: list[tuple[str, Digest]] = []

    def load_blocks(self, inputs: list[Any]) -> None:
        """Replace each BlockDigest in `inputs` by its transient block."""
        if not (
            digests := {index: item.digest for index, item in enumerate(inputs) if type(item) is BlockDigest}
        ):
            return
        copies = _get_store().get_transients(list(digests.values()))
        frame_lists = dict(zip(digests, map(_read_copy, digests.values(), copies), strict=True))
        if lost := [inputs[index] for index, frames in frame_lists.items() if not frames]:
            results = tuple(get_digest(build_tree(serialize(item)).content) for item in lost)
            raise ContentMissingError(f"No worker has {len(lost)} transient block(s) of this task", results)
        for (index, frames), copy in zip(frame_lists.items(), copies, strict=True):
            inputs[index] = deserialize(frames)
            self.uses += [(copy.holder, digests[index])] if copy and copy.holder else []

    def release_blocks(self) -> None:
        if self.uses:
            _get_store().release_transients(self.uses)


def _get_store() -> "WorkerStore":
    return cast("WorkerStore", get_process_store())


def _encode_record(digest: Digest, payload: Payload) -> list[Buffer]:
    frames = payload.frames
    sizes = struct.pack(f"<{len(frames)}Q", *(memoryview(frame).nbytes for frame in frames))
    return [_HEADER.pack(hash_parts(digest, *frames), len(frames)) + sizes, *frames]  # type: ignore[arg-type]


def _write_records(path: str, records: list[list[Buffer]]) -> bool:
    with contextlib.suppress(OSError), suspend_tracing():
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            for record in records:
                file.writelines(record)
        return True
    return False


def _read_copy(digest: Digest, copy: TransientCopy | None) -> list[Buffer]:
    """Return the frames of `copy`, or none if it is absent or damaged."""
    if copy is None:
        return []
    with contextlib.suppress(OSError, struct.error, ContentMissingError), suspend_tracing():
        if copy.content:
            return _get_store().get([copy.content])[0]
        with open(copy.path, "rb") as file:
            file.seek(copy.offset)
            checksum, frame_count = _HEADER.unpack(file.read(_HEADER.size))
            sizes = struct.unpack(f"<{frame_count}Q", file.read(min(8 * frame_count, copy.size)))
            if sum(sizes) > copy.size:
                return []
            frames = list(map(bytearray, sizes))
            for frame in frames:
                file.readinto(frame)
        if hash_parts(digest, *frames) == checksum:  # type: ignore[arg-type]
            return [bytes(frames[0]), *frames[1:]]
    return []
