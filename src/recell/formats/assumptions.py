"""What a bundle records about its author's files, besides the observations that an import assumes."""

import os
import re
from collections.abc import Iterable

import msgspec

from recell.formats.trace import Observation

# `import -o` writes it beside the notebook.
LOCK_FILE_NAME = "recell-requirements.txt"

# The metadata files of the Zarr formats 2 and 3.
ZARR_METADATA_NAMES = frozenset({".zarray", ".zgroup", ".zmetadata", "zarr.json"})


class ListingNames(msgspec.Struct, array_like=True):
    """`observation` is assumed where a directory has all `output_names`, and otherwise only `other_names`.

    If it `has_unknown_names`, the author's listing had further entries.
    """

    observation: Observation
    output_names: list[str] = []
    other_names: list[str] = []
    has_unknown_names: bool = False


class PartialDirectory(msgspec.Struct, array_like=True):
    """In a bundle of release 0.3.0, `directory` holds inputs and entries that the run never saw.

    Their names start with `prefix`, and continue with none of `excluded_characters`. `entry_type` is their
    suffix, followed by a slash for a directory.
    """

    directory: str
    prefix: str
    excluded_characters: str
    entry_type: str

    def may_match(self, pattern: str) -> bool:
        """Return False only if the literal start or ending of `pattern` excludes these entries."""
        start, ending = re.split(r"[*?[]", pattern)[0], re.split(r"[*?\]]", pattern)[-1]
        has_prefix = self.prefix.startswith(start) or (
            start.startswith(self.prefix) and start[len(self.prefix)] not in self.excluded_characters
        )
        suffix = os.path.splitext(f"name{ending}")[1]
        return has_prefix and suffix in ("", self.entry_type.removesuffix("/"))

    def may_have_name(self, name: str) -> bool:
        """Entries without a prefix and a suffix fit every probe of a library, so they never count."""
        suffix = self.entry_type.removesuffix("/")
        return bool(self.prefix or suffix) and os.path.splitext(name)[1] == suffix and self.may_match(name)


class FileLayout(msgspec.Struct, omit_defaults=True):
    """The paths are subjects.

    `listed_paths` appeared in a listing. `output_paths` are those of the assumed or listed paths that the run
    also changed. The run found `absent_paths` absent. `omitted_outputs` have the digests of written files
    that the bundle leaves out. `root_directories` are the author's data roots, whose paths the code may name.
    `output_listings` select a file that the run changed.
    `listed_directories` are those of `listed_paths` that are directories.
    `empty_listings` selected nothing, and are None if unknown. The run read and then changed `updated_paths`.
    `required_directories` existed before the run, which wrote there or found them empty, and hold no input.
    The run modified `in_place_outputs` in place. They are None if unknown.
    `updated_inputs` are those of them that it also read, and that no saved run of the notebook created.
    `omitted_output_writers` has, by a cell's rebase fingerprint, the omitted outputs among its effects.
    `input_links` has the relative target of each included input that is a symbolic link to another one.
    `copied_links` are the other links, among those inputs and their parents, that stay inside the roots.
    `input_times` has the modification time of each included input, in nanoseconds.
    `unused_shapes` counts, by directory, the shapes of the entries beside inputs that the run never saw.
    `known_paths` are the outputs and extracted files in those directories, which pass for no such entry.
    The export did not find `unseen_directories`, so their unused entries are unknown.
    `withheld_paths` are the outputs, local modules and parts of included Zarr stores that the bundle lacks.
    """

    listings: list[ListingNames] = []
    listed_paths: list[str] = []
    output_paths: list[str] = []
    absent_paths: list[str] = []
    omitted_outputs: list[Observation] = []
    root_directories: list[dict[str, str]] = []
    output_listings: list[str] = []
    listed_directories: list[str] = []
    empty_listings: list[str] | None = None
    updated_paths: list[str] = []
    required_directories: list[str] = []
    in_place_outputs: list[str] | None = None
    partial_directories: list[PartialDirectory] = msgspec.field(default_factory=list, name="unused_entries")
    updated_inputs: list[str] = []
    omitted_output_writers: list[tuple[bytes, list[str]]] = []
    input_links: dict[str, str] = {}
    copied_links: list[str] = []
    input_times: dict[str, int] = {}
    unused_shapes: dict[str, dict[str, int]] = {}
    known_paths: list[str] = []
    unseen_directories: list[str] = []
    withheld_paths: list[str] = []


def find_zarr_directories(paths: Iterable[str]) -> set[str]:
    """Return the Zarr groups and arrays whose metadata files are among `paths`."""
    return {os.path.dirname(path) for path in paths if os.path.basename(path) in ZARR_METADATA_NAMES}
