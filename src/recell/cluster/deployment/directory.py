"""The layout of a cluster directory."""

import os
from pathlib import Path

from recell.cluster.config import load_config
from recell.formats.errors import InvalidInputError


class ClusterDirectory:
    """Paths below the directory that `recell cluster up --dir` names."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(os.path.abspath(os.path.expanduser(path)))
        self.cluster_file = self.path / "cluster.toml"
        """The administrator's cluster file, from which every other file is derived."""
        self.authority_file = self.path / "authority.json"
        self.ledger_file = self.path / "issued.json"
        self.lock_file = self.path / "run" / ".launcher.lock"
        """Held while the directory's files or set of running nodes change."""

    def check_output_path(self, path: str | os.PathLike[str]) -> None:
        """Raise InvalidInputError if writing `path` would replace one of the cluster's own files."""
        target = Path(path).resolve()
        reserved = [self.cluster_file, self.authority_file, self.ledger_file]
        reserved += [self.path / name for name in ("nodes", "run", "logs", "data")]
        config = load_config(self.cluster_file)
        locations = [config.coordinator.path, *(node.data_dir for node in config.nodes)]
        reserved += map(Path, filter(None, locations))
        if target.exists() and any(target.is_relative_to(item.resolve()) for item in reserved):
            raise InvalidInputError(f"{path} is a file of the cluster in {self.path}; choose another path")

    def get_node_file(self, node_id: str) -> Path:
        return self.path / "nodes" / f"{node_id}.toml"

    def get_pid_file(self, node_id: str) -> Path:
        return self.path / "run" / f"{node_id}.pid"

    def get_log_file(self, node_id: str) -> Path:
        return self.path / "logs" / f"{node_id}.log"
