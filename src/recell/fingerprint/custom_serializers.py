"""Serializers that users register. They travel with each snapshot, so that they apply to results too."""

import functools
from collections.abc import Callable
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, Sharing, convert_reduction, set_overrides
from recell.fingerprint.values import deserialize, serialize

# "module.qualname" of a class -> (reduce function, whether instances are immutable)
_serializers: dict[str, tuple[Callable[[Any], Any], bool]] = {}
_installed_payloads: list[list[bytes]] = []


def register_serializer(cls: type, reduce: Callable[[Any], Any], *, immutable: bool = False) -> None:
    """Save and identify instances of `cls` and its subclasses by `reduce(instance)`.

    `reduce` returns `(function, arguments)`, or anything else that `__reduce__` may return. State that
    it leaves out, such as a cache or a connection, is neither saved nor part of any fingerprint.
    With `immutable`, it makes no difference whether two equal instances are one object.
    """
    _serializers[f"{cls.__module__}.{cls.__qualname__}"] = (reduce, immutable)
    _update_registry()


def get_custom_serializers() -> list[list[bytes]]:
    """Return the frames of each registration, for `install_serializers`."""
    return [list(map(bytes, serialize(item).frames)) for item in _serializers.items()]


def install_serializers(payloads: list[list[bytes]]) -> None:
    """Replace the registrations of this process."""
    if payloads != _installed_payloads:
        _installed_payloads[:] = payloads
        _serializers.clear()
        _serializers.update(deserialize(frames) for frames in payloads)
        _update_registry()


def _update_registry() -> None:
    set_overrides({name: functools.partial(_reduce_custom, *item) for name, item in _serializers.items()})


def _reduce_custom(
    reduce: Callable[[Any], Any], immutable: bool, value: Any, encoder: Encoder
) -> Reduction | Reference:
    encoder.findings.unfamiliar_types.add(type(value))
    return convert_reduction(value, reduce(value), Sharing.IGNORED if immutable else Sharing.ALIASED)
