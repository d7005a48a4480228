"""Keeps fsspec's configuration, which has the user's credentials, out of the pickles of file systems.

fsspec merges that configuration into the options of each instance, and does so again when one is loaded.
"""

import json
import sys
from collections.abc import Callable
from typing import Any

from recell.fingerprint.context import get_decoding_context
from recell.formats.digest import hash_parts
from recell.libraries.configuration_files import PUBLIC_STORAGE_OPTIONS, select_result_settings
from recell.libraries.option_stores import is_equal


def omit_configured_options(
    value: Any, function: Callable[..., Any], arguments: tuple[Any, ...]
) -> tuple[Any, ...]:
    """Return the call that rebuilds a file system or an open file, without the configured options.

    `function` is one of `fsspec.spec`, from `value.__reduce__`.
    """
    if function.__name__ == "reopen":
        file_system, *remaining, options = arguments
        function = create_closed_file if value.closed else function
        return function, (file_system, *remaining, _split_options(type(file_system), options or {})[0])
    if function.__name__ != "make_instance":
        return function, arguments
    cls, positional, options = arguments
    kept_options, omitted_options = _split_options(cls, options)
    protocol = cls.protocol if isinstance(cls.protocol, str) else cls.protocol[0]
    if not (settings := select_result_settings("fsspec", {protocol: omitted_options})):
        return function, (cls, positional, kept_options)
    digest = hash_parts(json.dumps(settings, sort_keys=True, default=repr).encode())
    return create_file_system, (cls, positional, kept_options, digest)


def create_file_system(cls: type, arguments: tuple[Any, ...], options: dict[str, Any], digest: bytes) -> Any:
    """`digest` only distinguishes the pickles of instances whose omitted options can give other results."""
    return cls(*arguments, **options)


def create_closed_file(*arguments: Any) -> Any:
    """`arguments` are those of `fsspec.spec.reopen`, which ignores that the pickled file was closed."""
    file = sys.modules["fsspec.spec"].reopen(*arguments)
    if get_decoding_context().namespace is not None:  # A task gets it open, as on Dask's own workers.
        file.close()
    return file


def _split_options(cls: type, options: dict[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the `options` to save, and those that the configuration of `cls` supplies."""
    configured = sys.modules["fsspec.config"].apply_config(cls, {})
    omitted = {
        key: value
        for key, value in options.items()
        if key in configured and key not in PUBLIC_STORAGE_OPTIONS and is_equal(value, configured[key])
    }
    return {key: value for key, value in options.items() if key not in omitted}, omitted
