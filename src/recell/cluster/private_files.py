"""Files that only their owner may read."""

from pathlib import Path

from recell.storage.durability import write_file_durably


def write_private_file(path: Path, text: str) -> None:
    """Replace `path` atomically and durably with a file of mode 0600, creating its directory."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_file_durably(path, [text.encode()], 0o600)
