"""Serializes the library settings that a task group carries."""

import functools
import gc
import hashlib
from collections.abc import Sequence
from typing import Any

import msgspec

from recell.fingerprint.attribute_names import find_attribute_names
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.context import EncodingContext, Findings
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import make_call
from recell.fingerprint.set_order import uses_order
from recell.fingerprint.task_patches import (
    ALL_ITEMS,
    Absent,
    Setting,
    Unsendable,
    adopt_setting,
    find_added_methods,
    get_original_value,
    required_settings,
    unwatched_settings,
)
from recell.fingerprint.values import deserialize, hash_value
from recell.fingerprint.verification import encode_verified
from recell.formats.digest import Digest
from recell.formats.errors import RecellError, SerializationError
from recell.formats.module_names import get_package
from recell.libraries.core import is_core

# More data would approach the size limit of a message, so it travels encrypted in the function's payload.
MAX_DATA_SIZE = 16 * 2**20


class PackedSetting(msgspec.Struct, array_like=True):
    """`frames` are the arguments of `adopt_setting`. A value that `is_callable` is loaded for each call."""

    frames: list[bytes]
    is_callable: bool

    def adopt_value(self) -> None:
        adopt_setting(*deserialize(list(map(bytearray, self.frames))))


class _SettingEncoder(Encoder):
    """Refers to a callable that a setting replaced, which a wrapper holds but no name leads to any more."""

    def __init__(self, settings_by_original: dict[int, Setting], context: EncodingContext) -> None:
        super().__init__(reduce_object, context)
        self._settings_by_original = settings_by_original

    def encode(self, value: Any) -> None:
        setting = self._settings_by_original.get(id(value))
        super().encode(make_call(get_original_value, *setting[:2]) if setting else value)


def pack_settings(settings: Sequence[Setting], findings: Findings) -> tuple[bytes, dict[str, Digest]]:
    """Return the serializable `settings`, or b"" if there are none, and the digest of each by its name.

    `findings` are those of the task's function.
    """
    packed, digests = [], {}
    for index, encoder in sorted(_encode_used_settings(settings, findings).items()):
        module_name, path, value, _ = settings[index]
        is_callable = callable(value) and value is not Absent
        digest, frames = encoder.compute_digest(), encoder.build_payload().frames
        if encoder.findings.has_random_order and not is_callable and not uses_order(findings, path):
            digest = hash_value(settings[index][:3])  # It omits an order that depends on the hash seed.
        keys = (key if isinstance(key, str) and key.isidentifier() else repr(key) for key in path)
        digests[".".join([module_name, *keys])] = digest
        packed.append(PackedSetting(list(map(bytes, frames)), is_callable))
    return msgspec.msgpack.encode(packed) if packed else b"", digests


def _encode_used_settings(settings: Sequence[Setting], findings: Findings) -> dict[int, Encoder]:
    """Return the encoders by index. A method added to the core counts if the task or a used setting names it.

    Another library may look up methods by computed names, as a visitor does.
    """
    encoders, remaining, pending = {}, dict(enumerate(settings)), [findings]
    methods = find_added_methods(settings)
    originals = {id(item[3]): item for item in settings if callable(item[3]) and item[3] is not Absent}
    while remaining and pending:
        names = _list_names(pending.pop())
        for index, setting in list(remaining.items()):
            if index in methods and is_core(get_package(setting[0])) and setting[1][-1] not in names:
                continue
            del remaining[index]
            if setting[:2] in unwatched_settings and _is_assigned_by_task(setting, findings):
                continue
            create = functools.partial(_SettingEncoder, originals)
            encode = functools.partial(encode_value, create=create, create_again=create)
            # A set that is filled in place cannot keep its order as a subclass.
            context = EncodingContext(keeps_set_tables=setting[1][-1] is ALL_ITEMS)
            try:
                if setting[2] is Unsendable:
                    raise SerializationError("Cannot describe a change of that item")
                encoders[index] = encode_verified(setting[:3], context, encode)
                pending.append(encoders[index].findings)
            except SerializationError as error:
                _check_unsent_setting(setting, findings, error)
    return encoders


def _check_unsent_setting(setting: Setting, findings: Findings, error: SerializationError) -> None:
    """Raise RecellError if user code assigned `setting`, unless the task of `findings` does so too."""
    name = required_settings.get(setting[:2])
    if name and not _is_assigned_by_task(setting, findings):
        raise RecellError(
            f"This process changed {name} in {setting[0]}, and the task would run without that change. "
            f"{error}. Assign {name} inside the task too"
        )


def _is_assigned_by_task(setting: Setting, findings: Findings) -> bool:
    name = required_settings[setting[:2]]
    task_names = map(find_attribute_names, findings.code_objects)
    return any(name in item.stored or name in item.mutated for item in task_names)


def _list_names(findings: Findings) -> set[str]:
    """Return the names used by the code in `findings`, and the strings in its constants and globals."""
    references = list(map(analyze_code, findings.code_objects))
    values = [*findings.global_values.values(), *(value for item in references for value in item.constants)]
    values += gc.get_referents(*(value for value in values if type(value) in (dict, list, tuple)))
    return {value for value in values if type(value) is str}.union(
        *(item.attribute_names | item.global_names for item in references)
    )


def split_settings(data: bytes, max_size: int | None = None) -> tuple[bytes, bytes]:
    """Return the parts of the packed `data` for the task group and for the payload, which is stored.

    Large data may hold a secret too, so the payload gets its ciphertext and the group the key.
    """
    if len(data) <= (max_size or MAX_DATA_SIZE):
        return data, b""
    key = hashlib.sha256(data).digest()
    return key, _apply_cipher(key, data)


def join_settings(group_part: bytes, ciphertext: bytes) -> bytes:
    """Invert `split_settings`."""
    return _apply_cipher(group_part, ciphertext) if ciphertext else group_part


def _apply_cipher(key: bytes, data: bytes) -> bytes:
    """Encrypt or decrypt `data`. The nonce is constant, because each `key` has one plaintext."""
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    return Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor().update(data)


def unpack_settings(data: bytes) -> list[PackedSetting]:
    return msgspec.msgpack.decode(data, type=list[PackedSetting]) if data else []
