"""Locators: absolute paths that a task uses only to find files, identified relative to their root."""

import functools
import os
import pathlib
import pickle
import types
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from recell.fingerprint.atoms import ATOM_ENCODERS, HEADER, encode_string
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import restore_path
from recell.fingerprint.path_flow import PathKind, is_locator_global
from recell.fingerprint.registry import Reduction, make_call, register_reducer
from recell.formats.content import INLINE_TAG, MAX_INLINE_SIZE, Content

PATH_TYPES = frozenset({str, pathlib.PosixPath})

_FUNCTION_OPCODES = pickle.GLOBAL + f"{__name__}\nrestore_locator\n".encode()
_CONTENT_TEMPLATE = (
    INLINE_TAG + HEADER + _FUNCTION_OPCODES + b"%b%b" + pickle.TUPLE2 + pickle.REDUCE + pickle.STOP
)
_MAX_PATH_SIZE = MAX_INLINE_SIZE - 2 * len(_CONTENT_TEMPLATE)

# The root of each locator that this process has loaded since the set was cleared.
restored_roots: set[str] = set()


class Locator(NamedTuple):
    """Loads as the absolute form of `logical_path`: a string, or a Path if `is_path_object`."""

    logical_path: str
    is_path_object: bool


def create_path_converter(
    roots: Mapping[str, str], is_locator: Callable[[PathKind], bool]
) -> Callable[[Any], Any]:
    """Return a function that replaces a path in `roots`, which are by name, with a Locator if it is one."""
    directories = sorted(roots.items(), key=lambda root: -len(root[1]))
    is_locator = functools.cache(is_locator)

    def convert_path(value: Any) -> Any:
        if type(value) in PATH_TYPES:
            path = str(value)
            for name, directory in directories:
                if f"{path}/".startswith(f"{directory}/") and os.path.normpath(path) == path:
                    logical_path = f"{name}/{path[len(directory) + 1 :]}"
                    kind = PathKind.ROOT if path == directory else PathKind.BELOW_ROOT
                    if is_locator(kind) and len(os.fsencode(logical_path)) <= _MAX_PATH_SIZE:
                        return Locator(logical_path, type(value) is not str)
                    break
        return value

    return convert_path


def find_global_locator(function: types.FunctionType, name: str, encoder: Encoder) -> Locator | None:
    """Return the global `name` as a Locator, if it is one for `function`.

    If another function uses its text, the payload has both forms and is specific to this location.
    """
    roots = encoder.context.portable_roots
    if not roots or type(value := function.__globals__.get(name)) not in PATH_TYPES:
        return None
    locator = create_path_converter(roots, functools.partial(is_locator_global, function, name))(value)
    if not isinstance(locator, Locator):
        return None
    encoder.findings.global_values[f"path {name}"] = locator
    return locator


def encode_locator(locator: Locator) -> Content:
    """Return the inline content of a task argument."""
    return _CONTENT_TEMPLATE % (
        encode_string(locator.logical_path),
        ATOM_ENCODERS[bool](locator.is_path_object),
    )


@register_reducer(Locator)
def _reduce_locator(locator: Locator, encoder: Encoder) -> Reduction:
    encoder.findings.has_mutable_code_state = True  # Each task then loads it, and is seen to use it.
    return make_call(restore_locator, *locator)


def restore_locator(logical_path: str, is_path_object: bool) -> str | pathlib.Path:
    restored_roots.add(logical_path.partition("/")[0])
    path = restore_path(logical_path, is_retained=False)
    return pathlib.Path(path) if is_path_object else path
