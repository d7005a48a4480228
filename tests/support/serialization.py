"""Helpers for tests of the serializer."""

import importlib.metadata
import itertools
import linecache
import shutil
import textwrap
from typing import Any

from recell.fingerprint.values import deserialize, serialize
from recell.formats.content import Payload, get_digest
from recell.formats.merkle import build_tree
from tests.support.notebooks import Project

_cell_numbers = itertools.count()


def execute_cell(source: str, namespace: dict[str, Any] | None = None) -> dict[str, Any]:
    """Run `source` as a notebook would, and return its namespace."""
    namespace = {"__name__": "__main__"} if namespace is None else namespace
    source, file_name = textwrap.dedent(source), f"<cell-{next(_cell_numbers)}>"
    linecache.cache[file_name] = (len(source), None, source.splitlines(keepends=True), file_name)
    exec(compile(source, file_name, "exec"), namespace)
    return namespace


def copy_frames(payload: Payload) -> list[bytearray]:
    return [bytearray(frame) for frame in payload.frames]


def hash_payload(payload: Payload) -> str:
    return get_digest(build_tree(payload).content).hex()


def compute_digest(value: object) -> str:
    return hash_payload(serialize(value))


def copy_value(value: object) -> Any:
    return deserialize(copy_frames(serialize(value)))


def install_library(directory, name, version, source=""):
    """Install or upgrade a one-module distribution in `directory`."""
    for previous in directory.glob(f"{name}-*.dist-info"):
        shutil.rmtree(previous)
    (directory / f"{name}-{version}.dist-info").mkdir(parents=True)
    (directory / f"{name}-{version}.dist-info/RECORD").write_text(f"{name}.py,,\n")
    (directory / f"{name}.py").write_text(source)


def override_version(directory, name, version):
    """Make the installed distribution `name` have `version` for processes with `directory` on their path."""
    distribution = importlib.metadata.distribution(name)
    stem = name.lower().replace("-", "_")
    for previous in directory.glob(f"{stem}-*.dist-info"):
        shutil.rmtree(previous)
    (metadata_directory := directory / f"{stem}-{version}.dist-info").mkdir(parents=True)
    for file_name in ("METADATA", "RECORD", "entry_points.txt", "top_level.txt"):
        if text := distribution.read_text(file_name):
            (metadata_directory / file_name).write_text(text)


def run_script(project: Project, source: str) -> str:
    """Run `source`, which may use COUNT and local modules, and return its standard output."""
    path = project.write_file("script.py", "import sys; sys.path.insert(0, '')\n" + textwrap.dedent(source))
    return project.run_python(path).stdout
