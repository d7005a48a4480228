"""Tokens, which make separately saved copies of one class or function load as one object.

A saved variable names a definition by its digest when it was first saved, which survives later changes
to its attributes. A self-contained value names a class by its present digest and, if the class is a
module's attribute, also by a structure key: like a plain pickle, it then loads as the live class.
"""

import contextlib
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from recell.fingerprint.context import DecodingContext, get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.local_references import hash_definition
from recell.fingerprint.modules import MAIN_MODULE, find_attribute
from recell.formats.class_keys import make_class_key
from recell.formats.digest import Digest

_first_tokens: "weakref.WeakKeyDictionary[Any, Digest]" = weakref.WeakKeyDictionary()
# (id of the namespace, token) -> definition
_definitions: "weakref.WeakValueDictionary[tuple[int, Digest], Any]" = weakref.WeakValueDictionary()
_outdated_definitions: "weakref.WeakSet[Any]" = weakref.WeakSet()
_variable_resolver: Callable[[str], Any] | None = None


def set_variable_resolver(resolver: Callable[[str], Any] | None) -> None:
    """Install the function that returns a notebook variable, or None, when a value names its class."""
    global _variable_resolver
    _variable_resolver = resolver


def find_live_definition(module_name: str, qualified_name: str) -> Any:
    """Return the object that has this name in the notebook or in an imported module, or None."""
    if module_name != MAIN_MODULE or _variable_resolver is None:
        return find_attribute(module_name, qualified_name)
    name, *attributes = qualified_name.split(".")
    value = _variable_resolver(name)
    for attribute in attributes:
        value = getattr(value, attribute, None)
    return value


def assign_token(definition: object, encoder: Encoder) -> tuple[Digest, bool]:
    """Return the token of `definition`, and whether its saved attributes replace a live copy's."""
    context = encoder.context
    if context.is_digest_only:
        return b"", False
    if context.namespace is None:
        token = hash_definition(definition, encoder)
    elif (token := _first_tokens.get(definition, b"")) == b"":
        token = _first_tokens[definition] = hash_definition(definition, encoder, context.namespace)
    _definitions[id(context.namespace), token] = definition
    return token, id(definition) in context.variable_ids


def resolve_token(token: Digest, replaces_attributes: bool, create: Callable[[], Any]) -> Any:
    """Return the live definition for `token`, or register the result of `create` as it."""
    context = get_decoding_context()
    if context.is_isolated:
        return create()
    key = (id(context.namespace), token)
    definition = _definitions.get(key)
    # Two definitions of one payload are distinct objects even if they are equal.
    if definition is None or token in context.resolved_tokens:
        definition = _definitions[key] = create()
        if context.namespace is not None:
            _first_tokens[definition] = token
    elif context.namespace is not None and definition in _outdated_definitions:
        _outdated_definitions.remove(definition)
    elif not replaces_attributes:
        context.reused_ids.add(id(definition))
    context.resolved_tokens.add(token)
    return definition


def list_saved_classes() -> list[tuple[str, type]]:
    """Return each live class that a variable was saved or loaded with, after its key."""
    tokens = list(_first_tokens.items())
    return [(make_class_key(cls, token), cls) for cls, token in tokens if isinstance(cls, type)]


def has_token(definition: object) -> bool:
    return definition in _first_tokens


def set_token(definition: object, token: Digest) -> None:
    """Save `definition` under `token` from now on. A copy with an earlier token loads as a new object."""
    if definition in _first_tokens:
        for key in [key for key, item in _definitions.items() if item is definition]:
            del _definitions[key]
    _first_tokens[definition] = token


def mark_outdated(definition: object) -> None:
    """Make the next variable that is loaded with a copy of `definition` replace its attributes."""
    _outdated_definitions.add(definition)


@contextlib.contextmanager
def preserve_outdated_marks() -> Iterator[None]:
    """Undo the calls of `mark_outdated` in this context, and the loads that cleared a mark."""
    definitions = list(_outdated_definitions)
    try:
        yield
    finally:
        _outdated_definitions.clear()
        _outdated_definitions.update(definitions)


def discard_definitions(context: DecodingContext) -> None:
    """Let no later payload reuse the definitions that the payload of `context` created."""
    for key in ((id(context.namespace), token) for token in context.resolved_tokens):
        if id(_definitions.get(key)) not in context.reused_ids:
            _definitions.pop(key, None)


def clear_definitions() -> None:
    if _definitions:
        _definitions.clear()
