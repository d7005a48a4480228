"""Serializes the library settings that a task group carries."""

import contextlib
import functools
from collections.abc import Iterable
from typing import Any

import msgspec

from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import make_call
from recell.fingerprint.task_patches import Absent, Setting, adopt_setting, get_original_value
from recell.fingerprint.values import deserialize
from recell.fingerprint.verification import encode_verified
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError

# More data would approach the size limit of a message, and is usually a table that a library has loaded.
MAX_DATA_SIZE = 16 * 2**20


class PackedSetting(msgspec.Struct, array_like=True):
    """`frames` are the arguments of `adopt_setting`. A value that `is_callable` is loaded for each call."""

    frames: list[bytes]
    is_callable: bool

    def adopt_value(self) -> None:
        adopt_setting(*deserialize(list(map(bytearray, self.frames))))


class _SettingEncoder(Encoder):
    """Refers to the callable that `setting` replaced, which a wrapper holds but no name leads to any more."""

    def __init__(self, setting: Setting, context: EncodingContext) -> None:
        super().__init__(reduce_object, context)
        self._setting = setting

    def encode(self, value: Any) -> None:
        is_original = value is self._setting[3] and callable(value) and value is not Absent
        super().encode(make_call(get_original_value, *self._setting[:2]) if is_original else value)


def pack_settings(settings: Iterable[Setting]) -> tuple[bytes, dict[str, Digest]]:
    """Return the serializable `settings`, or b"" if there are none, and the digest of each by its name."""
    packed, digests, data_size = [], {}, 0
    for setting in settings:
        module_name, path, value, _ = setting
        is_callable = callable(value) and value is not Absent
        with contextlib.suppress(SerializationError):
            create = functools.partial(_SettingEncoder, setting)
            encode = functools.partial(encode_value, create=create, create_again=create)
            encoder = encode_verified(setting[:3], EncodingContext(sorts_sets=not is_callable), encode)
            digest, frames = encoder.compute_digest(), encoder.build_payload().frames
            size = 0 if is_callable else sum(memoryview(frame).nbytes for frame in frames)
            if data_size + size > MAX_DATA_SIZE:
                continue
            data_size += size
            keys = (key if isinstance(key, str) and key.isidentifier() else repr(key) for key in path)
            digests[".".join([module_name, *keys])] = digest
            packed.append(PackedSetting(list(map(bytes, frames)), is_callable))
    return msgspec.msgpack.encode(packed) if packed else b"", digests


def unpack_settings(data: bytes) -> list[PackedSetting]:
    return msgspec.msgpack.decode(data, type=list[PackedSetting]) if data else []
