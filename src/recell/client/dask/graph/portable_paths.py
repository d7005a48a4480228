"""Makes the absolute paths in Parquet reads relative to their data roots."""

from typing import Any

from recell.fingerprint.files import PortablePath


def is_local_file_system(file_system: object) -> bool:
    return type(file_system).__module__ == "fsspec.implementations.local"


def make_dataset_portable(info: dict[str, Any]) -> dict[str, Any]:
    """Return what `read_parquet` found out about a dataset, with its paths relative to their roots."""
    if not is_local_file_system(info["fs"]) or "plan" not in info:
        return info
    paths = info["valid_paths"] and list(map(PortablePath, info["valid_paths"]))
    plan = info["plan"] | {"parts": make_part_portable(info["plan"]["parts"])}
    return info | {"valid_paths": paths, "plan": plan}


def make_part_portable(part: Any) -> Any:
    """Return the description of a Parquet partition with its paths relative to their roots."""
    if type(part) is list:
        return list(map(make_part_portable, part))
    if type(part) is dict and type(piece := part.get("piece")) is tuple and type(piece[0]) is str:
        return {**part, "piece": (PortablePath(piece[0]), *piece[1:])}
    return part
