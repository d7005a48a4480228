"""Serializes the library settings that a task group carries."""

import contextlib
from collections.abc import Iterable

import msgspec

from recell.fingerprint.task_patches import Absent, Setting, adopt_setting
from recell.fingerprint.values import deserialize, hash_value, serialize
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError


class PackedSetting(msgspec.Struct, array_like=True):
    """`frames` are the payload of a Setting. If its value `is_callable`, it is loaded for each call."""

    frames: list[bytes]
    is_callable: bool

    def adopt_value(self) -> None:
        adopt_setting(deserialize(list(map(bytearray, self.frames))))


def pack_settings(settings: Iterable[Setting]) -> tuple[bytes, dict[str, Digest]]:
    """Return the serializable `settings`, or b"" if there are none, and the digest of each by its name."""
    packed, digests = [], {}
    for setting in settings:
        module_name, path, value = setting
        with contextlib.suppress(SerializationError):
            frames = list(map(bytes, serialize(setting).frames))
            keys = (key if isinstance(key, str) and key.isidentifier() else repr(key) for key in path)
            digests[".".join([module_name, *keys])] = hash_value(value)
            packed.append(PackedSetting(frames, callable(value) and value is not Absent))
    return msgspec.msgpack.encode(packed) if packed else b"", digests


def unpack_settings(data: bytes) -> list[PackedSetting]:
    return msgspec.msgpack.decode(data, type=list[PackedSetting]) if data else []
