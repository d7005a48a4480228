"""The check that a payload restores the value that it was made from.

That a pickle loads does not show that it is complete. An image's pickle may hold one frame of several, a
catalog's may leave out its registry, and a store's may open its file for writing. So wherever a class outside
the exact types decides what its pickle holds, the payload is loaded with writes denied, and each such object
is compared with its copy. If they differ, the instances of that class are saved by their attributes instead
or, if one of those is native, by their pickle and the attributes that it loses. Beside native state that
cannot be read, that may only add attributes, and not replace those that loading has set.

Two gaps remain: native state cannot be read, and an attribute that the pickle drops may be unserializable.
Such a variable is not saved, so its cells are replayed. A task has no such alternative, so its value is
rejected if data is certainly lost, and is accepted otherwise.
"""

import functools
from collections.abc import Callable

import msgspec

from recell.fingerprint.classes import is_user_class
from recell.fingerprint.comparison import Comparison, Mismatch
from recell.fingerprint.context import DecodingContext, EncodingContext, decode_frames
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value
from recell.fingerprint.write_guard import deny_writes
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.libraries.core import TESTED_VERSIONS, is_core


def encode_verified(
    value: object,
    context: EncodingContext,
    encode: Callable[[object, EncodingContext], Encoder] = encode_value,
) -> Encoder:
    """Return the encoder that `encode` gives for `value`, after the check. Raises SerializationError."""
    encoder, failure = encode(value, context), None
    try:
        mismatches = _find_mismatches(encoder)
    except SerializationError as error:
        failure = error
        mismatches = [Mismatch(owner, "", owner, True) for owner in encoder.findings.unchecked_objects]
    if any(item.is_certain for item in mismatches):
        for keeps_pickle in (False, True):
            if repaired := _repair_payload(
                functools.partial(encode, value), context, mismatches, keeps_pickle
            ):
                (encoder, mismatches), failure = repaired, None
                break
    if failure:
        raise failure
    if context.namespace is None:
        mismatches = list(filter(_is_data_loss, mismatches))
    if mismatches:
        mismatch = max(mismatches, key=lambda item: item.is_certain)
        cls = type(mismatch.owner)
        raise SerializationError(
            f"Cannot serialize an object of type {cls.__module__}.{cls.__qualname__}: {mismatch.describe()}. "
            "recell.register_serializer can define its state"
        )
    return encoder


def _repair_payload(
    encode: Callable[[EncodingContext], Encoder],
    context: EncodingContext,
    mismatches: list[Mismatch],
    keeps_pickle: bool,
) -> tuple[Encoder, list[Mismatch]] | None:
    """Save attributes until no mismatch is certain. Return the encoder and the others, or None on failure.

    Each round can reach objects that the pickles of the round before left out.
    """
    overwritten_types = set[type]()
    while True:
        overwritten_types.update(type(item.owner) for item in mismatches if _is_rebuilt_differently(item))
        repairs = dict(context.repairs)
        for item in filter(lambda item: item.is_certain, mismatches):
            names = repairs.get(type(item.owner)) or frozenset()
            repairs[type(item.owner)] = names | {item.attribute_name} if keeps_pickle else None
        if repairs == context.repairs:
            return None
        context = msgspec.structs.replace(context, repairs=repairs)
        try:
            mismatches = _find_mismatches(encoder := encode(context))
        except SerializationError:
            return None
        if encoder.findings.has_finalizers:  # The pickle left out the owner of a resource, such as a pointer.
            return None
        if not any(item.is_certain for item in mismatches):
            # What `__setstate__` assigned may describe native state, as a flag for a pending update does.
            is_doubtful = keeps_pickle and any(type(item.owner) in overwritten_types for item in mismatches)
            return None if is_doubtful else (encoder, mismatches)


def _is_rebuilt_differently(mismatch: Mismatch) -> bool:
    """Return whether the copy has the attribute that leads to `mismatch`, with another value."""
    return mismatch.is_certain and not (
        mismatch.is_dropped and mismatch.path == f".{mismatch.attribute_name}"
    )


def _find_mismatches(encoder: Encoder) -> list[Mismatch]:
    """Load the payload of `encoder` if it is not exact. Raises SerializationError if that fails."""
    findings, context = encoder.findings, encoder.context
    owners = findings.unchecked_objects
    if not owners and findings.unfamiliar_types <= context.loadable_types and not _is_untested(encoder):
        return []
    if findings.has_finalizers:  # Discarding the copy could release what the original owns.
        return [Mismatch(owner, "", owner, False) for owner in owners]
    frames = [bytearray(frame) for frame in encoder.build_payload().frames]
    memo: dict[int, object] = {}
    failure = None
    with deny_writes() as written_paths:
        try:
            decode_frames(frames, DecodingContext(context.namespace, is_isolated=True), memo)
        except SerializationError as error:
            failure = error
    if written_paths or failure:
        names = {cls.__qualname__ for cls in (*findings.unfamiliar_types, *map(type, owners))}
        reason = f"Loading it would write to {written_paths[0]}" if written_paths else failure
        raise SerializationError(
            f"Cannot serialize a value that contains {', '.join(sorted(names)) or 'untested types'}. {reason}"
        ) from failure
    context.loadable_types |= findings.unfamiliar_types
    return list(Comparison(encoder, encoder.match_copies(memo)).find_mismatches(owners)) if owners else []


def _is_untested(encoder: Encoder) -> bool:
    """Return whether the payload was written by reducers that are not tested with the installed library."""
    modules = {name.removeprefix("recell.fingerprint.adapters.") for name in encoder.findings.modules}
    return not all(map(is_core, TESTED_VERSIONS.keys() & map(get_package, modules)))


def _is_data_loss(mismatch: Mismatch) -> bool:
    """Return whether a library's pickle loses data, as opposed to a connection or another resource.

    The pickling methods of a user's class are that user's statement of what a task receives.
    """
    if not mismatch.is_certain or is_user_class(type(mismatch.owner)):
        return False
    try:
        encode_value(mismatch.part, EncodingContext(is_digest_only=True))
    except SerializationError:
        return False
    return True
