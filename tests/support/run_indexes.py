"""Writing a RunIndex, damaging its files, and copying its directory at each point where a crash matters."""

import contextlib
import os
import shutil
from collections.abc import Iterator, Mapping
from pathlib import Path

import pytest

from recell.storage.index import run_steps
from recell.storage.run_index import RunIndex

PAGE_SIZE = 4096


def open_index(directory: Path) -> RunIndex:
    index = RunIndex(directory)
    index.open()
    return index


def add_rows(index: RunIndex, rows: Mapping[bytes, bytes | None], batch_size: int = 100) -> None:
    keys = sorted(rows)
    key_batches = [keys[start : start + batch_size] for start in range(0, len(keys), batch_size)]
    run_steps(index.add_rows([(batch, [rows[key] for key in batch]) for batch in key_batches], len(rows)))


def find_run(directory: Path, content: bytes) -> Path:
    (path,) = [path for path in directory.glob("*.run") if content in path.read_bytes()]
    return path


def overwrite_bytes(path: Path, offset: int, data: bytes) -> None:
    """Change the file in place, so that a running index sees it."""
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


@contextlib.contextmanager
def copy_before_file_operations(directory: Path, copies_directory: Path) -> Iterator[list[Path]]:
    """Yield a list that receives a copy of `directory` before each sync, rename and removal of a file."""
    copies: list[Path] = []

    def copy_before(function):
        def copy_and_call(*arguments, **options):
            copies.append(shutil.copytree(directory, copies_directory / str(len(copies))))
            return function(*arguments, **options)

        return copy_and_call

    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in ("fsync", "fdatasync", "replace", "truncate", "unlink"):
            monkeypatch.setattr(os, name, copy_before(getattr(os, name)))
        yield copies
