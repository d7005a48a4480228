"""Keeps the pickle of a task's function out of the store, because its globals may hold a secret.

The task group, which is never stored, carries the pickle or its key.
See journal/bugs/module-secret-was-saved-with-task.md.
"""

from collections.abc import Sequence

from recell.fingerprint.packed_settings import join_settings, split_settings
from recell.formats.content import Payload
from recell.formats.digest import DIGEST_SIZE, Buffer, hash_parts

# A queue holds every pending group in memory, so a larger pickle is stored encrypted.
MAX_GROUP_PICKLE_SIZE = 32 * 1024


def split_function_payload(payload: Payload) -> tuple[bytes, Payload]:
    """Return the parts of a FunctionSnapshot's `payload` for the task group and for the store.

    The stored part has a digest of the other, so that its content still identifies the function.
    """
    group_part, ciphertext = split_settings(bytes(payload.frames[0]), MAX_GROUP_PICKLE_SIZE)
    return group_part, Payload([hash_parts(group_part) + ciphertext, *payload.frames[1:]], payload.links)


def join_function_frames(group_part: bytes, frames: Sequence[Buffer]) -> list[Buffer]:
    """Invert `split_function_payload`."""
    return [join_settings(group_part, bytes(frames[0][DIGEST_SIZE:])), *frames[1:]]
