"""The user's configuration of Dask, matplotlib and fsspec, which each reads once, when it is imported.

It is read here without importing the library. A restored cell is checked against it, and a task adopts it on
a worker that imported the library earlier, or under another home directory.
"""

import configparser
import contextlib
import functools
import json
import os
import re
import site
import sys
from collections.abc import Callable, Iterator, Mapping
from typing import Any

Configuration = dict[str, Any]

MATPLOTLIB_FILE_NAME = "matplotlibrc"
# Options of a file system that say where and how it connects, and hold no credential.
PUBLIC_STORAGE_OPTIONS = ("anon", "endpoint_url", "region_name", "profile", "requester_pays", "version_aware")

_S3_CREDENTIAL = re.compile(r"key|secret|token|username|password|aws_\w+")
_NON_COMMENT_LINE = re.compile(r"^\s*[^#\s].*", re.MULTILINE)
# These decide where and how work is scheduled or shown, and not its result.
_INCIDENTAL_KEYS = {
    "dask": re.compile(r"scheduler.*|distributed|recell|num.workers|temporary.directory|visualization"),
    "matplotlib": re.compile(r"(backend|interactive).*"),
}


def read_dask_configuration(environ: Mapping[str, str]) -> Configuration:
    """Return the merged files of `dask.config.paths`, by section."""
    roots = [
        environ.get("DASK_ROOT_CONFIG", "/etc/dask"),
        *(os.path.join(prefix, "etc/dask") for prefix in dict.fromkeys([sys.prefix, *site.PREFIXES])),
        os.path.expanduser("~/.config/dask"),
        environ.get("DASK_CONFIG", ""),
    ]
    configuration: Configuration = {}
    for root in filter(os.path.exists, roots):
        for path in [root] if os.path.isfile(root) else _list_files(root, (".json", ".yaml", ".yml")):
            if _NON_COMMENT_LINE.search(text := _read_text(path)):
                _merge_sections(configuration, json.loads(_convert_yaml(text)))
    return configuration


def read_matplotlib_configuration(environ: Mapping[str, str]) -> Configuration:
    """Return the lines of the file that `matplotlib.matplotlib_fname` selects, by key."""
    home_directory = os.path.expanduser("~/.matplotlib")
    if sys.platform == "linux":
        home_directory = (environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")) + "/matplotlib"
    named_path = environ.get("MATPLOTLIBRC")
    candidates = [
        MATPLOTLIB_FILE_NAME,
        *([named_path, f"{named_path}/matplotlibrc"] if named_path else []),
        f"{environ.get('MPLCONFIGDIR') or home_directory}/matplotlibrc",
    ]
    path = next(filter(os.path.isfile, candidates), None)
    lines = _NON_COMMENT_LINE.findall(_read_text(path)) if path else []
    return {line.partition(":")[0].strip(): line.strip() for line in lines}


def read_fsspec_configuration(environ: Mapping[str, str]) -> Configuration:
    """Return what importing fsspec puts into `fsspec.config.conf`: the storage options, by protocol."""
    configuration: Configuration = {}
    directory = environ.get("FSSPEC_CONFIG_DIR", os.path.expanduser("~/.config/fsspec"))
    for path in _list_files(directory, (".ini", ".json")):
        if path.endswith(".json"):
            sections = json.loads(_read_text(path))
        else:
            parser = configparser.ConfigParser()
            parser.read_string(_read_text(path))
            sections = {name: parser[name] for name in parser.sections()}
        for protocol, options in sections.items():
            configuration.setdefault(protocol, {}).update(options)
    names = [name for name in environ if re.match("FSSPEC_[^_]", name)]
    for name in sorted(names, key=lambda name: name.count("_") > 1):
        protocol, separator, key = name.lower().removeprefix("fsspec_").partition("_")
        value = environ[name]
        with contextlib.suppress(ValueError):
            value = json.loads(value)
        if isinstance(options := {key: value} if separator else value, dict):
            configuration.setdefault(protocol, {}).update(options)
    return configuration


CONFIGURATION_READERS: dict[str, Callable[[Mapping[str, str]], Configuration]] = {
    "dask": read_dask_configuration,
    "fsspec": read_fsspec_configuration,
    "matplotlib": read_matplotlib_configuration,
}


def select_result_settings(package: str, configuration: Configuration) -> Configuration:
    """Return the part of the `configuration` of `package` that can affect a result."""
    if package != "fsspec":
        return {
            key: item for key, item in configuration.items() if not _INCIDENTAL_KEYS[package].fullmatch(key)
        }
    sections = {
        protocol: _omit_s3_credentials(options) if protocol in ("s3", "s3a") else options
        for protocol, options in configuration.items()
    }
    return {protocol: options for protocol, options in sections.items() if options}


def _omit_s3_credentials(options: Configuration) -> Configuration:
    remaining = {
        key: _omit_s3_credentials(value) if isinstance(value, dict) else value
        for key, value in options.items()
        if not _S3_CREDENTIAL.fullmatch(key)
    }
    return {key: value for key, value in remaining.items() if value != {}}


def _list_files(directory: str, suffixes: tuple[str, ...]) -> Iterator[str]:
    with contextlib.suppress(OSError):
        for name in sorted(os.listdir(directory)):
            if name.endswith(suffixes):
                yield os.path.join(directory, name)


def _read_text(path: str) -> str:
    try:
        with open(path, encoding="utf-8") as file:
            return file.read()
    except OSError:
        return ""


@functools.lru_cache(maxsize=32)
def _convert_yaml(text: str) -> str:
    import yaml

    return json.dumps(yaml.safe_load(text) or {}, default=str)


def _merge_sections(target: Configuration, source: Configuration) -> None:
    for key, value in source.items():
        if isinstance(value, dict) and isinstance(target.get(key), dict):
            _merge_sections(target[key], value)
        else:
            target[key] = value
