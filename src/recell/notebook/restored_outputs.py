"""Recognizes the changes to an imported cell's inputs that only its own restoration has made."""

import os
from collections.abc import Sequence

from recell.formats.content import get_digest
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
from recell.tracing.files.states import ABSENT, DIRECTORY, list_directory
from recell.tracing.locations.paths import PathMapper, group_by_directory, is_covered, strip_selector
from recell.tracing.observations.validation import Validator
from recell.tracing.scope import suspend_tracing


def is_absence_observation(item: Observation) -> bool:
    return item.kind in (ObservationKind.PROBE, ObservationKind.LISTING) and item.state == ABSENT


def has_only_own_outputs(
    absences: Sequence[Observation], effects: Sequence[FileEffect], validator: Validator, mapper: PathMapper
) -> bool:
    """Return whether all `effects` are installed, and the paths of `absences` hold nothing else.

    A cell that finds its directory may clear it, so any other entry there counts as a change.
    """
    names = group_by_directory(f"{item.path}/" for item in effects if item.kind is not EffectKind.DELETE)
    subjects = {strip_selector(item.subject) for item in absences}
    if not subjects <= names.keys():
        return False
    with suspend_tracing():
        for subject in (item for item in names if is_covered(item, subjects)):
            path = mapper.to_path(subject) or ""
            try:
                if os.path.isdir(path) and list_directory(path).keys() != names[subject]:
                    return False
            except OSError:
                return False
    return not validator.find_changes({item.path: _observe_effect(item) for item in effects}.values())


def _observe_effect(effect: FileEffect) -> Observation:
    """Return the observation that holds once `effect` is installed."""
    if effect.kind is EffectKind.WRITE:
        return Observation(ObservationKind.FILE, effect.path, get_digest(effect.content))
    if effect.kind is EffectKind.SYMLINK:
        return Observation(ObservationKind.LINK, effect.path, effect.content[1:])
    state = ABSENT if effect.kind is EffectKind.DELETE else DIRECTORY
    return Observation(ObservationKind.PROBE, effect.path, state)
