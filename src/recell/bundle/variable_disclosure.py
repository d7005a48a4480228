"""Finding the environment variables whose values a bundle would reveal.

A digest reveals a short value, because the reader can test guesses. It cannot be left out: the variants and
fingerprints of the exported work are derived from it. So the author must allow each such variable.
"""

import fnmatch
import os
import shlex
from collections.abc import Iterable, Mapping, Sequence

from recell.formats.errors import InvalidInputError
from recell.formats.trace import Observation, ObservationKind
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.notebook.process.known_text import MIN_SECRET_LENGTH, may_be_decoded
from recell.notebook.process.settings import decode_variables, get_variable_name, list_unsaved_variables
from recell.tracing.environment.library_inputs import (
    VARIABLE_DIGEST_SIZE,
    VARIABLE_KINDS,
    decode_variable_digests,
    unpack_observations,
)
from recell.tracing.environment.programs import LOCALE_VARIABLES
from recell.tracing.environment.variables import get_variable_state, is_host_variable, select_variable_names

_ACCOUNT_VARIABLES = frozenset({"TZ", "USER", "LOGNAME", *LOCALE_VARIABLES})


class VariableDisclosure:
    """`allowed_patterns` are shell patterns. `environ`, the exporter's, may show that a value is public.

    `environs` has it as it is, and then with each saved change of the cells.
    """

    def __init__(self, allowed_patterns: Sequence[str], environ: Mapping[str, str]) -> None:
        self._allowed_patterns = allowed_patterns
        self.environs = [dict(environ)]
        self._saved_values: set[tuple[str, str]] = set()
        self._checked: set[Observation] = set()
        self._names: set[str] = set()

    def add_cells(self, records: CheckpointRecords) -> None:
        """Call this first. `records` must hold only what is exported."""
        source = records.source
        groups = (group for cell in records.cells for group in cell.groups)
        previews = (variable.preview for group in groups for variable in group.variables.values())
        known_source = " ".join([*source.cells, *map(os.fsdecode, source.modules.values()), *previews])
        for cell in records.cells:
            for settings in (*(item.environment for item in cell.imports), cell.settings.items()):
                self._names.update(map(get_variable_name, list_unsaved_variables(settings)))
                if values := decode_variables(settings):
                    self.environs.append(self.environs[-1] | values)
                    self._saved_values.update(values.items())
        self._names.update(name for name, value in self._saved_values if may_be_decoded(value, known_source))

    def add_observations(self, observations: Iterable[Observation]) -> None:
        for item in observations:
            if item.kind is ObservationKind.LIBRARIES and item not in self._checked:
                self._checked.add(item)
                self.add_observations(unpack_observations(item))
            elif item.kind in VARIABLE_KINDS:
                for name, digest in decode_variable_digests(item).items():
                    if digest:  # A variable that a job computes has none.
                        self._add_digest(name, digest)
            elif (
                item.kind is ObservationKind.ENVIRONMENT_VARIABLE and item.state and item not in self._checked
            ):
                self._checked.add(item)
                self._add_digest(item.subject, item.state[:VARIABLE_DIGEST_SIZE])

    def list_refused_names(self) -> list[str]:
        return sorted(
            name
            for name in self._names
            if not (is_host_variable(name) or name in _ACCOUNT_VARIABLES)
            if not any(fnmatch.fnmatchcase(name, pattern) for pattern in self._allowed_patterns)
        )

    def require_consent(self) -> None:
        if names := self.list_refused_names():
            options = " ".join(f"--allow-env {shlex.quote(name)}" for name in names)
            raise InvalidInputError(
                "The bundle would hold the digests or computed values of the environment variables "
                f"{', '.join(names)}, and a PIN or short password can be guessed from its digest. "
                f"If each is public or a long random key, repeat the export with {options}"
            )

    def _add_digest(self, subject: str, digest: bytes) -> None:
        """`subject` is a name, or a "PREFIX*" pattern."""
        for environ in self.environs:
            if get_variable_state(subject, environ).startswith(digest):
                names = select_variable_names(subject, environ)
                self._names.update(name for name in names if not self._is_public(name, environ[name]))
                return
        self._names.add(subject)

    def _is_public(self, name: str, value: str) -> bool:
        return (
            (name, value) in self._saved_values
            or len(value) < MIN_SECRET_LENGTH
            or all(map(os.path.exists, filter(None, value.split(os.pathsep))))
        )
