"""Notebook classes, which every variable that references one is saved with.

Such a holder has the class's key in its `global_names`. Its digest covers the class's attributes, so reading
an instance does not read the variable that names the class. A cell that mutates a class saves all of its
holders again. See journal/shared-objects.md.
"""

import contextlib
import os
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import Any

from recell.fingerprint.definitions import (
    has_token,
    list_saved_classes,
    mark_outdated,
    preserve_outdated_marks,
    set_token,
)
from recell.fingerprint.modules import MAIN_MODULE
from recell.fingerprint.variables import hash_class
from recell.formats.class_keys import get_class_name, make_class_key
from recell.formats.digest import DIGEST_SIZE, hash_parts
from recell.notebook.records import Variable
from recell.notebook.state import State


class LiveClasses:
    """Compares the classes that one cell can reach with their digests before it used them."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self._namespace = namespace
        self._digests: dict[tuple[str, type], bytes] = {}

    def reset_classes(self, list_loaded: Callable[[], Iterable[Variable]]) -> None:
        """Begin a new state. Restored cells may have mutated any class that no loaded variable holds."""
        self._digests.clear()
        if classes := list_saved_classes():
            held_keys = _collect_keys(list_loaded())
            for key, cls in classes:
                if key not in held_keys:
                    mark_outdated(cls)

    def watch_classes(self, variables: Iterable[Variable]) -> None:
        """Record the digests of the classes in the loaded `variables`."""
        keys = _collect_keys(variables)
        for key, cls in list_saved_classes() if keys else ():
            if key in keys and (key, cls) not in self._digests:
                self._digests[key, cls] = hash_class(cls, self._namespace)

    def find_mutated_classes(self) -> set[str]:
        """Return the keys of the watched classes that have changed."""
        digests = list(self._digests.items())
        return {key for (key, cls), digest in digests if hash_class(cls, self._namespace) != digest}

    def distinguish_classes(self, values: Mapping[str, object], state: State) -> list[str]:
        """Give the new classes among `values` keys that no variable of `state` holds. Return the keys tried.

        An equal class of an earlier cell, or of an earlier execution of this one, so stays distinct.
        """
        keys = []
        for _, cls in sorted(values.items()):
            is_new = issubclass(type(cls), type) and cls.__module__ == MAIN_MODULE and not has_token(cls)
            if is_new and isinstance(cls, type) and (token := hash_class(cls, self._namespace)):
                keys.append(make_class_key(cls, token))
                while state.list_holders(keys[-1]):
                    keys.append(make_class_key(cls, token := hash_parts(token)))
                set_token(cls, token)
        return keys


def release_class_keys(keys: Container[str]) -> None:
    """Give the live classes with `keys` new ones. All of their holders must then be saved again."""
    for key, cls in list_saved_classes():
        if key in keys:
            set_token(cls, os.urandom(DIGEST_SIZE))


@contextlib.contextmanager
def preserve_classes() -> Iterator[None]:
    """Restore the attributes of the notebook's classes, which loading an earlier version overwrites."""
    attributes = {cls: dict(vars(cls)) for _, cls in list_saved_classes()}
    try:
        with preserve_outdated_marks():
            yield
    finally:
        for cls, expected in attributes.items():
            for name in vars(cls).keys() - expected.keys():
                type.__delattr__(cls, name)
            for name, value in expected.items():
                if name not in vars(cls) or vars(cls)[name] is not value:
                    type.__setattr__(cls, name, value)
        for _, cls in list_saved_classes():
            if cls not in attributes:
                mark_outdated(cls)


def find_class_variables(state: State, variables: Iterable[Variable]) -> list[str]:
    """Return the variables that still name a class in `variables`.

    They are loaded with those, because loading one later would reset the attributes of its class.
    """
    return [
        get_class_name(key)
        for key in sorted(_collect_keys(variables))
        if (variable := state.get_variable(get_class_name(key))) and key in variable.global_names
    ]


def _collect_keys(variables: Iterable[Variable]) -> set[str]:
    return {key for variable in variables for key in variable.global_names if get_class_name(key)}
