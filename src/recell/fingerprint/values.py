"""Canonical serialization of self-contained values, such as task arguments and results.

Equal values give equal payloads in any process, a payload is unchanged by loading and saving it again,
and values that code can tell apart give different payloads.
"""

import pickle
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from recell.fingerprint.atoms import (
    ATOM_ENCODERS,
    CONTAINER_TYPES,
    HEADER,
    MAX_REPEATED_SIZE,
    encode_plain_values,
    find_plain_containers,
)
from recell.fingerprint.classes import is_user_class
from recell.fingerprint.context import DecodingContext, EncodingContext, Findings, decode_frames
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.late_classes import adopt_module_classes
from recell.fingerprint.objects import create_encoder, encode_value
from recell.fingerprint.shared_scopes import SharedScopes
from recell.fingerprint.verification import encode_verified
from recell.formats.content import (
    INLINE_TAG,
    LINKS_TAG,
    MAX_INLINE_SIZE,
    Content,
    Payload,
    select_payload_links,
)
from recell.formats.digest import Buffer, Digest

_INLINE_TEMPLATE = INLINE_TAG + HEADER + b"%b" + pickle.STOP
_MAX_INLINE_OPCODES_SIZE = MAX_INLINE_SIZE - len(HEADER + pickle.STOP)
_STACK_GLOBAL = pickle.STACK_GLOBAL[0]

_constant_class_encoders: dict[type, Encoder | None] = {}
_shared_scopes: SharedScopes | None = None


def set_shared_scopes(scopes: SharedScopes | None) -> None:
    """Load the functions of later values into `scopes`."""
    global _shared_scopes
    _shared_scopes = scopes


def set_constant_classes(classes: Iterable[type]) -> None:
    """Declare that nothing that `classes` reach will change, so that each is encoded only once."""
    _constant_class_encoders.clear()
    _constant_class_encoders.update(dict.fromkeys(classes))


def serialize(value: object) -> Payload:
    """Return the payload of `value`, or raise SerializationError.

    Frames after the first alias the value's arrays: store or copy them before the value can change.
    """
    return _Batch().encode(value).build_payload()


def serialize_many(
    values: Iterable[object],
    identities: dict[int, Content | Payload] | None = None,
    on_findings: Callable[[Findings], None] | None = None,
) -> list[Content | Payload]:
    """Serialize each of `values`, giving the content of a payload that is inline.

    `identities` receives, by index, the serialization without task resources of each value that has any.
    `on_findings` is called for each value that is more than plain data.
    """
    values = list(values)
    if CONTAINER_TYPES.issuperset(map(type, values)) and find_plain_containers(values) is not None:
        contents = [_INLINE_TEMPLATE % opcodes for opcodes in encode_plain_values(values)]
        return [
            item
            if len(item) <= MAX_INLINE_SIZE + 1 and LINKS_TAG not in item
            else _build_frame_payload(item[1:])
            for item in contents
        ]
    batch = identity_batch = None
    results: list[Content | Payload] = []
    for value in values:
        encode_atom = ATOM_ENCODERS.get(type(value))
        if encode_atom:
            opcodes = encode_atom(value)
            is_inline = len(opcodes) <= _MAX_INLINE_OPCODES_SIZE and LINKS_TAG not in opcodes
            results.append(_INLINE_TEMPLATE % opcodes if is_inline else _build_atom_payload(opcodes))
            continue
        batch = batch or _Batch()
        encoder = batch.encode(value)
        if on_findings:
            on_findings(encoder.findings)
        if identities is not None and encoder.findings.has_scheduling_attributes:
            identity_batch = identity_batch or _Batch(omits_scheduling=True)
            identities[len(results)] = _build_content(identity_batch.encode(value))
        results.append(_build_content(encoder))
    return results


def hash_value(value: object) -> Digest:
    """Return a digest that identifies `value`. It is cheaper than, and differs from, its content digest."""
    return encode_value(value, EncodingContext(is_digest_only=True)).compute_digest()


def deserialize(frames: Sequence[Buffer]) -> Any:
    """Invert `serialize`. This runs code. Arrays adopt the frames after the first if they are writable."""
    if _shared_scopes:
        return _shared_scopes.decode_value(frames)
    value = decode_frames(frames, context := DecodingContext())
    adopt_module_classes(context)
    return value


def deserialize_inline(contents: Iterable[Content]) -> list[Any]:
    """Return the values of inline `contents`."""
    loads = pickle.loads
    return [deserialize([item[1:]]) if _STACK_GLOBAL in item else loads(item[1:]) for item in contents]


def _build_content(encoder: Encoder) -> Content | Payload:
    payload = encoder.build_payload()
    frames = payload.frames
    is_inline = len(frames) == 1 and len(frames[0]) <= MAX_INLINE_SIZE and not payload.links
    return INLINE_TAG + frames[0] if is_inline else payload


def _build_atom_payload(opcodes: bytes) -> Payload:
    """Return what an Encoder gives for the atom with `opcodes`."""
    suffix = pickle.MEMOIZE if len(opcodes) > MAX_REPEATED_SIZE else b""
    return _build_frame_payload(b"".join((HEADER, opcodes, suffix, pickle.STOP)))


def _build_frame_payload(frame: bytes) -> Payload:
    return Payload([frame], b"".join(select_payload_links(frame)))


class _Batch:
    """Serializes values between which no user code runs, encoding and verifying each class once."""

    def __init__(self, omits_scheduling: bool = False) -> None:
        self._context = EncodingContext(omits_scheduling=omits_scheduling)
        self._class_encoders: dict[type, Encoder | None] = {}

    def encode(self, value: object) -> Encoder:
        return encode_verified(value, self._context, self._encode_value)

    def _encode_value(self, value: object, context: EncodingContext) -> Encoder:
        cls = type(value)
        if context is self._context and cls.__module__ != "builtins" and is_user_class(cls):
            return encode_value(value, context, lambda context: self._continue_from_class(cls))
        return encode_value(value, context)

    def _continue_from_class(self, cls: type) -> Encoder:
        omits_scheduling = self._context.omits_scheduling
        is_constant = cls in _constant_class_encoders and not omits_scheduling
        encoders = _constant_class_encoders if is_constant else self._class_encoders
        if (encoder := encoders.get(cls)) is None:
            encoder = create_encoder(EncodingContext(omits_scheduling=omits_scheduling))
            encoder.encode_statement(cls)
            encoders[cls] = encoder
        return encoder.clone()
