"""A task group in a form that may be written to a disk: without the values of environment variables.

The process that restores it supplies the values (journal/profiles.md).
"""

import ast
import contextlib
import os
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from recell.execution.messages import TaskGroup
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import InvalidInputError
from recell.tracing.environment.script_arguments import VARIABLE_NAME as ARGUMENTS_NAME
from recell.tracing.environment.variables import (
    copy_environ,
    is_host_variable,
    is_path_list,
    is_session_variable,
    public_values,
    saved_variables,
)
from recell.tracing.options.configuration import capture_configuration


class RedactedGroup(msgspec.Struct):
    """`digests` has each variable that is not in `public_environ`, hashed with `salt`.

    `ciphertext` is the group, encrypted under the `quoted_variables`, whose values its globals contain.
    The string constants of `script_path` may supply values.
    """

    salt: bytes
    public_environ: dict[str, str]
    digests: dict[str, Digest]
    quoted_variables: tuple[str, ...]
    script_path: str
    ciphertext: bytes


def redact_group(group: TaskGroup, quoted_variables: tuple[str, ...]) -> RedactedGroup:
    environ, salt = group.view.environ, os.urandom(16)
    public_environ = {
        name: value
        for name, value in environ.items()
        if name == ARGUMENTS_NAME
        or value in public_values
        or (name, value) in saved_variables
        or is_path_list(value)
    }
    digests = {name: _hash_values(salt, name, environ[name]) for name in environ.keys() - public_environ}
    view = replace(group.view, environ={}, replaced_variables={}, configuration={})
    plaintext = msgspec.msgpack.encode(replace(group, view=view))
    ciphertext = AESGCM(_derive_key(salt, quoted_variables, environ)).encrypt(salt, plaintext, None)
    script_path = getattr(sys.modules["__main__"], "__file__", None) or ""
    return RedactedGroup(salt, public_environ, digests, quoted_variables, script_path, ciphertext)


def restore_group(redacted: RedactedGroup) -> tuple[TaskGroup, list[str]]:
    """Return the group with this process's variables and configuration files, and the variables that differ.

    Raises InvalidInputError if one of its `quoted_variables` differs.
    """
    own_environ, known_texts = copy_environ(), _list_string_constants(redacted.script_path)
    # A user's or a project's name occurs in paths, and so in globals, although this shell may not set it.
    paths = (redacted.script_path, os.getcwd(), *redacted.public_environ.values())
    known_texts.update(own_environ.values(), *(path.split("/") for path in paths))
    environ, changed_names = dict(redacted.public_environ), []
    for name, digest in sorted(redacted.digests.items()):
        own_values = [own_environ[name]] if name in own_environ else []
        candidates = own_values if is_host_variable(name) else (*own_values, *known_texts)
        value = next((item for item in candidates if _hash_values(redacted.salt, name, item) == digest), None)
        if value is None:
            changed_names.append(name)
        if value is not None or own_values:
            environ[name] = own_values[0] if value is None else value
    if missing_names := [name for name in redacted.quoted_variables if name in changed_names]:
        raise InvalidInputError(
            f"The task's globals contain the values of {', '.join(missing_names)}, which are not saved. "
            "Set each of these environment variables as it was in the failed run"
        )
    key = _derive_key(redacted.salt, redacted.quoted_variables, environ)
    plaintext = AESGCM(key).decrypt(redacted.salt, redacted.ciphertext, None)
    group = msgspec.msgpack.decode(plaintext, type=TaskGroup)
    view = replace(group.view, environ=environ, configuration=capture_configuration())
    return replace(group, view=view), [name for name in changed_names if not is_session_variable(name)]


def _derive_key(salt: bytes, names: Iterable[str], environ: Mapping[str, str]) -> bytes:
    """The empty string, which is no variable's name, separates the key from the saved digests."""
    return _hash_values(salt, "", *map(environ.__getitem__, names))


def _hash_values(salt: bytes, *values: str) -> Digest:
    return hash_parts(salt, *(value.encode(errors="surrogatepass") for value in values))


def _list_string_constants(script_path: str) -> set[str]:
    with contextlib.suppress(OSError, SyntaxError, ValueError):
        nodes = ast.walk(ast.parse(Path(script_path).read_bytes()))
        return {node.value for node in nodes if isinstance(node, ast.Constant) and type(node.value) is str}
    return set()
