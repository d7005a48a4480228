"""Records what an output directory holds, as a program outside recell sees it."""

import hashlib
from pathlib import Path

from tests.promises.history import History


def inspect_directory(history: History, directory: Path) -> None:
    files = {
        path.name: hashlib.sha256(path.read_bytes()).hexdigest()[:12] for path in directory.glob("[!.]*")
    }
    history.append("inspection", directory=str(directory), files=files)
