"""The rules that put a cell into the lineage of a library.

A library can keep state that recell cannot save, and often cannot even see. Its lineage is the list of cells
that may have changed it, and replaying those cells is the only way in which that state is restored.

Each library has two settings, which are hash chains over its lineage:

- `state of L` covers the cells in which a change was seen, or that used L although it cannot be inspected.
  Every cell that can reach L depends on it.
- `use of L` covers the cheap cells that used L outside the core, whether or not a change was seen. In the
  core, it covers the cheap cells that ran while a standard stream was replaced. Only cheap cells
  depend on it, so a doubt never reruns or replays expensive work.

A random fit is a cell that draws unseeded numbers and saves an object of a library that the watch sees
completely. It is not replayed for the second chain once that object is in use: the library would get the
state of another fit than the saved one, which is no closer to a fresh run than leaving the library alone.
"""

import os
from collections.abc import Mapping
from dataclasses import dataclass

from recell.formats.digest import DIGEST_SIZE, hash_parts

# A cell is cheap if it took fewer seconds than this, with its tasks and without its imports.
MAX_CHEAP_DURATION = 1.0
# The standard library and IPython, which every cell can reach.
INTERPRETER = "the interpreter"
# These stand for the digest of a change that was not seen, and of one that was seen but has no content.
UNKNOWN_CHANGE, UNHASHED_CHANGE = b"", b"?"

_STATE_PREFIX, _USE_PREFIX = "state of ", "use of "


@dataclass(frozen=True)
class LibraryUsage:
    """What was observed of one execution, by library.

    `seen_changes` has the digest of each change that the watch found. The cell ran code of `opaque`, whose
    state cannot be inspected, and of `untrusted`, which are outside the core, those that it named first.
    `trusted` are the `reachable` libraries in the core. It may have used a stream of `suspected`.
    """

    reachable: set[str]
    seen_changes: dict[str, bytes]
    opaque: set[str]
    untrusted: list[str]
    trusted: set[str]
    suspected: set[str]


def get_state_setting(library: str) -> str:
    return _STATE_PREFIX + library


def get_use_setting(library: str) -> str:
    return _USE_PREFIX + library


def is_state_setting(setting: str) -> bool:
    return setting.startswith(_STATE_PREFIX)


def get_setting_library(setting: str) -> str:
    """Return the library whose lineage `setting` identifies, or "" for any other setting."""
    return setting.partition(" of ")[2] if setting.startswith((_STATE_PREFIX, _USE_PREFIX)) else ""


def has_content(digest: bytes) -> bool:
    return digest not in (UNKNOWN_CHANGE, UNHASHED_CHANGE)


def classify_usage(usage: LibraryUsage, is_cheap: bool) -> tuple[set[str], dict[str, bytes]]:
    """Return the settings on which a cell depends, and its `CellRecord.library_changes`."""
    states = usage.seen_changes | {
        library: UNKNOWN_CHANGE
        for library in usage.opaque
        if usage.seen_changes.get(library) != UNHASHED_CHANGE
    }
    changes = {get_state_setting(library): digest for library, digest in sorted(states.items())}
    reads = set(map(get_state_setting, usage.reachable))
    if is_cheap:
        uses = map(get_use_setting, [*usage.untrusted, *sorted(usage.suspected)])
        changes |= dict.fromkeys(uses, UNKNOWN_CHANGE)
        reads.update(map(get_use_setting, usage.trusted))
    return reads.union(changes), changes


def extend_lineages(
    settings: Mapping[str, bytes], changes: Mapping[str, bytes], identity: bytes = b""
) -> dict[str, bytes]:
    """Return the settings after `changes`. An unknown change gets `identity`, or else a random one."""
    return {
        setting: hash_parts(
            settings.get(setting, b""), digest if has_content(digest) else identity or os.urandom(DIGEST_SIZE)
        )
        for setting, digest in changes.items()
    }
