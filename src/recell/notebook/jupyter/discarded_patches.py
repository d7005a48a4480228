"""Changes that an installed package made to other libraries when a discarded cell imported it.

The package stays imported, so its changes remain, and importing it again shows none.
"""

import sys
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from recell.fingerprint.modules import is_local_module
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.volatility import VolatileReason
from recell.libraries.packages import is_audited
from recell.notebook.cell_sequence import Step
from recell.notebook.libraries.local_modules import expand_local_imports
from recell.notebook.libraries.names import get_library
from recell.notebook.libraries.tracker import LibraryTracker
from recell.notebook.process.settings import is_variable_setting
from recell.notebook.records import CellRecord, Import, ReadKind
from recell.notebook.replay.lineage import extend_lineages, get_state_setting, is_state_setting
from recell.notebook.state import State


class _ImportCell(NamedTuple):
    """A discarded cell whose import of `module_names` turned `earlier_settings` into `settings`."""

    module_names: set[str]
    earlier_settings: dict[str, bytes | None]
    settings: dict[str, bytes]


class DiscardedPatches:
    def __init__(self, libraries: LibraryTracker) -> None:
        self._libraries = libraries
        # By module, the settings of the libraries that its import may have changed.
        self._settings: dict[str, set[str]] = {}
        self._import_cells: list[_ImportCell] = []

    def discard_steps(self, steps: Sequence[Step]) -> None:
        for step in steps:
            record = step.cell.record
            patched = set(filter(is_state_setting, record.settings.keys() - record.library_changes.keys()))
            names = {item.module for item in record.imports if item.module} if patched else set()
            for name in names & sys.modules.keys():
                if not (is_audited(package := get_package(name)) or is_local_module(name)):
                    libraries = self._libraries.find_libraries([name]) - {get_library(package)}
                    if settings := patched.intersection(map(get_state_setting, libraries)):
                        self._settings.setdefault(name, set()).update(settings)
            # Replacing an environment variable also counts as a change of the libraries that read it.
            if names and not (record.volatile_reasons or any(map(is_variable_setting, record.settings))):
                earlier = {name: step.origin.state.settings.get(name) for name in patched}
                self._import_cells.append(
                    _ImportCell(names, earlier, {name: record.settings[name] for name in patched})
                )

    def correct_record(self, record: CellRecord, state: State) -> None:
        """Give the changes to `record`, which executed in `state`, if it imports their modules.

        If no cell does, `record` is volatile where it could see them.
        """
        if not (self._settings or self._import_cells):
            return
        own_names, earlier_names = _list_modules(record.imports), _list_modules(state.imports)
        for cell in reversed(self._import_cells):
            if (
                cell.module_names <= own_names
                and record.settings.keys().isdisjoint(cell.settings)
                and all(state.settings.get(name) == value for name, value in cell.earlier_settings.items())
            ):
                record.settings |= cell.settings  # Later cells keep their saved results.
                earlier_names |= cell.module_names
        for name in sorted(self._settings.keys() - earlier_names):
            if name in own_names:
                changes = dict.fromkeys(sorted(self._settings[name]), hash_parts(name.encode()))
                record.settings |= extend_lineages(state.settings | record.settings, changes)
            elif not self._settings[name].isdisjoint(record.list_reads(ReadKind.SETTING)):
                record.volatile_reasons.append(
                    VolatileReason(
                        f"can see the changes of {name}, which a discarded cell imported; restart the kernel"
                    )
                )


def _list_modules(imports: Iterable[Import]) -> set[str]:
    """Return the modules that `imports` execute, as far as their names and local sources show."""
    paths = (name.split(".") for name in expand_local_imports(item.module for item in imports if item.module))
    return {".".join(parts[:count]) for parts in paths for count in range(1, len(parts) + 1)}
