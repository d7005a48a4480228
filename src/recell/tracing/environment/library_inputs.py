"""Observations of the installed software, and of the environment variables that it reads."""

import os
import re
from collections.abc import Iterable, Mapping

import msgspec

from recell.fingerprint import environment
from recell.fingerprint.binaries import find_library, list_shared_libraries, select_variables
from recell.fingerprint.conda import CONDA_PREFIX
from recell.fingerprint.edited_packages import hash_edits
from recell.formats.cached_property import cached_property
from recell.formats.digest import hash_parts
from recell.formats.trace import Observation, ObservationKind, View
from recell.libraries.packages import is_audited
from recell.tracing.environment.job_variables import COMPUTED_NAMES_VARIABLE, decode_inherited_variables
from recell.tracing.environment.package_variables import NATIVE_VARIABLES, select_source_variables
from recell.tracing.environment.programs import find_program
from recell.tracing.environment.variables import select_library_variables
from recell.tracing.locations.paths import PathMapper
from recell.tracing.options.configuration import get_configuration_state
from recell.tracing.scope import suspend_tracing

# A binary is named by a path subject, or by one of these and a name.
PACKAGE_PREFIX, PROGRAM_PREFIX, LIBRARY_PREFIX = "package ", "program ", "library "
# With this, a subject of BINARY_VARIABLES names the Python files of a package.
SOURCE_PREFIX = "source "
# Shell loops export names such as N, and most of the large binaries in these places have such a constant.
_SYSTEM_BINARY = re.compile(r"/(usr/)?(s?bin|lib)|.*/(site|dist)-packages/")
# `module load` exports these for compilers and build scripts. The libraries do not read them.
_BUILD_VARIABLE = re.compile(
    r"(HDF5|NETCDF|GDAL|PROJ|GEOS)(_C|_CXX|_FORTRAN)?_(ROOT|DIR|HOME|BASE|VERSION|INC|INCDIR|INCLUDE|LIBDIR)"
)
# Besides audited packages, these have compiled code that reads no variable without an underscore.
_GDAL_PACKAGES = ("rasterio", "fiona", "osgeo")

VARIABLE_DIGEST_SIZE = 16
# With this suffix and an empty digest, a state lists a variable whose value a job's prologue computes.
_COMPUTED_SUFFIX = " (from job_script_prologue)"
# With an empty digest, this says that the work ran under a prologue that may export one of its variables.
_PROLOGUE_MARKER = "that job_script_prologue {} may export"
VARIABLE_KINDS = frozenset({ObservationKind.LIBRARY_VARIABLES, ObservationKind.BINARY_VARIABLES})
LIBRARY_KINDS = VARIABLE_KINDS | {
    ObservationKind.CONFIGURATION,
    ObservationKind.DISTRIBUTION,
    ObservationKind.EDITS,
    ObservationKind.MODULE,
    ObservationKind.OPTIONS,
    ObservationKind.PLUGINS,
}


class LibraryInputs:
    """Computes the states of LIBRARY_KINDS under one view. The caller suspends tracing.

    `package_edits`, if given, has the known states of EDITS by package, and receives the new ones.
    """

    def __init__(self, view: View, package_edits: dict[str, bytes] | None = None) -> None:
        self._view, self._package_edits = view, package_edits
        self._computed_names = view.environ.get(COMPUTED_NAMES_VARIABLE, "").split()
        self._inherited = decode_inherited_variables(view)

    @cached_property
    def _variables(self) -> dict[str, str]:
        return select_library_variables(self._view)

    @cached_property
    def signature(self) -> bytes:
        """Identifies all the variables. An observation of VARIABLE_KINDS that has it still holds."""
        parts = [*sorted(self._variables.items()), *self._computed_names, *filter(None, [self._inherited])]
        return hash_parts(msgspec.msgpack.encode(parts))[:16]

    def observe_subjects(self, subjects: Iterable[tuple[ObservationKind, str]]) -> list[Observation]:
        """Return the observations of `subjects`, with one for all of LIBRARY_VARIABLES."""
        distinct = set(subjects)
        if patterns := {item for item in distinct if item[0] is ObservationKind.LIBRARY_VARIABLES}:
            distinct -= patterns
            distinct.add((ObservationKind.LIBRARY_VARIABLES, " ".join(sorted(name for _, name in patterns))))
        return [
            Observation(
                kind, name, self.get_state(kind, name), self.signature if kind in VARIABLE_KINDS else b""
            )
            for kind, name in sorted(distinct)
        ]

    def get_state(self, kind: ObservationKind, subject: str) -> bytes:
        if kind is ObservationKind.DISTRIBUTION:
            return (environment.get_version(subject) or "").encode()
        if kind is ObservationKind.MODULE:
            return environment.hash_module(subject)
        if kind is ObservationKind.OPTIONS:
            return self._view.options[subject].digest if subject in self._view.options else b""
        if kind is ObservationKind.EDITS:
            known_edits = {} if self._package_edits is None else self._package_edits
            if (digest := known_edits.get(subject)) is None:
                digest = known_edits[subject] = hash_edits(subject)
            return digest
        if kind is ObservationKind.CONFIGURATION:
            return get_configuration_state(subject, self._view)
        if kind is ObservationKind.PLUGINS:
            plugins = environment.find_plugins(subject)
            return hash_parts(msgspec.msgpack.encode(plugins)) if plugins else b""
        names = sorted(self.select_read_variables(kind, subject, self._variables.keys()))
        digests = {
            name: hash_parts(f"{name}={self._variables[name]}".encode())[:VARIABLE_DIGEST_SIZE]
            for name in names
        }
        if self._computed_names:
            computed_names = self.select_read_variables(kind, subject, self._computed_names)
            digests |= {name + _COMPUTED_SUFFIX: b"" for name in computed_names}
        if self._inherited and (names or self.select_read_variables(kind, subject, self._inherited.names)):
            digests[_PROLOGUE_MARKER.format(self._inherited.commands_id)] = b""
        return msgspec.msgpack.encode(dict(sorted(digests.items())))

    def get_present_state(self, observation: Observation) -> bytes:
        """As `get_state`. A saved variable that the subject does not cover keeps its saved digest.

        So does a saved state that the view accepts. A saved computed variable stays too, since a task that
        read it depends on the prologue itself.
        """
        kind, subject = observation.kind, observation.subject
        state = self.get_state(kind, subject)
        for change in self._view.accepted_changes:
            is_current = (change.kind, change.subject, change.state) == (kind, subject, state)
            if is_current and observation.state in change.saved_states:
                return observation.state
        if kind not in VARIABLE_KINDS or state == observation.state:
            return state
        digests = decode_variable_digests(observation)
        for name in self.select_read_variables(kind, subject, list(filter(digests.get, digests))):
            del digests[name]
        present_digests = msgspec.msgpack.decode(state, type=dict[str, bytes])
        if self._inherited and self._inherited.is_complete:
            present_digests.pop(_PROLOGUE_MARKER.format(self._inherited.commands_id), None)
        return msgspec.msgpack.encode(dict(sorted((digests | present_digests).items())))

    def rebase_options(self, item: Observation) -> Observation:
        """Return a task's observation `item` as an input of the work that submitted it under this view.

        If the task had other options, that work assigned them.
        """
        if item.kind is ObservationKind.LIBRARIES:
            return pack_observations(list(map(self.rebase_options, unpack_observations(item))))
        if item.kind in (ObservationKind.OPTIONS, ObservationKind.CONFIGURATION):
            return msgspec.structs.replace(item, state=self.get_state(item.kind, item.subject))
        return item

    def select_read_variables(self, kind: ObservationKind, subject: str, names: Iterable[str]) -> set[str]:
        """Return the `names` that a `subject` of VARIABLE_KINDS covers."""
        if kind is ObservationKind.LIBRARY_VARIABLES:
            patterns = subject.split()
            prefixes = tuple(pattern[:-1] for pattern in patterns if pattern.endswith("*"))
            return {
                name
                for name in names
                if name in patterns or (name.startswith(prefixes) and not _BUILD_VARIABLE.fullmatch(name))
            }
        package = subject.partition(" ")[2] if subject.startswith((SOURCE_PREFIX, PACKAGE_PREFIX)) else ""
        is_known_package = package and (is_audited(package) or package in _GDAL_PACKAGES)
        if is_known_package or package in NATIVE_VARIABLES:
            names = [name for name in names if not _BUILD_VARIABLE.fullmatch(name)]
        if subject.startswith(SOURCE_PREFIX):
            names = set(names)
            selected = select_source_variables(package, names)
            if package not in NATIVE_VARIABLES:
                selected |= self.select_read_variables(kind, PACKAGE_PREFIX + package, names)
            return selected
        if is_known_package:
            # GDAL and PROJ contain words such as PROJECT and GROUP, which logins set.
            # API_KEY is an open option of GDAL's drivers, whose variables are PL_API_KEY and the like.
            names = [name for name in names if "_" in name and name != "API_KEY"]
        paths = find_binaries(subject, self._view)
        paths += list_shared_libraries(paths, self._view.environ)
        return {
            name
            for path in paths
            for name in select_variables(path, names)
            if len(name) > 1 or not _SYSTEM_BINARY.match(path)
        }

    def describe_change(self, observation: Observation) -> str:
        kind, subject = observation.kind, observation.subject
        states = (observation.state, self.get_present_state(observation))
        if kind is ObservationKind.DISTRIBUTION:
            return f"{subject} " + " -> ".join(version.decode() or "absent" for version in states)
        if kind is ObservationKind.OPTIONS:
            return f"options of {subject}"
        if kind is ObservationKind.EDITS:
            return f"installed files of {subject}"
        if kind is ObservationKind.CONFIGURATION:
            return f"configuration of {subject}"
        if kind is ObservationKind.PLUGINS:
            return f"plugins of {subject}"
        if kind is ObservationKind.MODULE:
            change = "changed" if all(states) else "removed" if states[0] else "installed"
            return (
                "installed packages" if subject == environment.ALL_MODULES else f"module {subject} {change}"
            )
        previous, present = (msgspec.msgpack.decode(state, type=dict[str, bytes]) for state in states)
        return "environment variable " + ", ".join(list_changed_names(previous, present))


def decode_variable_digests(observation: Observation) -> dict[str, bytes]:
    """Return, by name, the digests in an `observation` of VARIABLE_KINDS."""
    return msgspec.msgpack.decode(observation.state, type=dict[str, bytes]) if observation.state else {}


def list_changed_names(previous: Mapping[str, object], present: Mapping[str, object]) -> list[str]:
    return sorted({name for name, _ in previous.items() ^ present.items()})


def find_binaries(subject: str, view: View) -> list[str]:
    """Return the paths of the compiled files that `subject` names."""
    name = subject.partition(" ")[2]
    if subject.startswith(PACKAGE_PREFIX):
        return [path for path in environment.list_module_files(name) if ".so" in os.path.basename(path)]
    if subject.startswith(PROGRAM_PREFIX):
        path = find_program(name, view.environ)
    elif subject.startswith(LIBRARY_PREFIX):
        path = find_library(name, view.environ)
    else:
        path = PathMapper(view).to_path(subject)
    return [path] if path else []


def find_conda_dependencies(binary: str) -> list[str]:
    """Return the conda packages that `binary`, a path or a library's name, is part of or links to.

    conda's metadata does not cover a library that ctypes loads, or an extension that pip compiled.
    """
    prefixes = tuple(f"{prefix}/lib" for prefix in environment.get_conda_prefixes())
    if not prefixes:
        return []
    with suspend_tracing():
        paths = [binary if "/" in binary else find_library(binary, os.environ, prefixes) or ""]
        paths += list_shared_libraries(paths, os.environ)
        file_names = [
            name for parent, name in map(os.path.split, paths) if os.path.normpath(parent) in prefixes
        ]
        packages = environment.scan_conda_packages()
        return sorted(
            {CONDA_PREFIX + name for item in file_names for name in packages.find_library_packages(item)}
        )


def pack_observations(observations: list[Observation]) -> Observation:
    """Return one observation that holds if all of `observations` do. The tasks of a map share it."""
    members = [Observation(item.kind, item.subject, item.state) for item in observations]
    signature = max(item.signature for item in observations)
    return Observation(ObservationKind.LIBRARIES, "", msgspec.msgpack.encode(members), signature)


def unpack_observations(observation: Observation) -> list[Observation]:
    """Invert `pack_observations`."""
    return [
        msgspec.structs.replace(item, signature=observation.signature)
        if item.kind in VARIABLE_KINDS
        else item
        for item in msgspec.msgpack.decode(observation.state, type=list[Observation])
    ]


def find_required_versions(changes: Iterable[Observation]) -> dict[str, str]:
    """Return this process's version, or "" for none, of each distribution behind a task's `changes`."""
    names = set()
    packed = (item for item in changes if item.kind is ObservationKind.LIBRARIES)
    for item in (member for change in packed for member in unpack_observations(change)):
        # A worker that hides a distribution has observed its absence.
        if item.kind is ObservationKind.DISTRIBUTION and (
            item.state or environment.get_version(item.subject)
        ):
            names.add(item.subject)
        elif item.kind is ObservationKind.MODULE:
            names.update(environment.get_providers(item.subject))
        elif item.kind is ObservationKind.PLUGINS:
            names.update(name for name, _ in environment.find_plugins(item.subject))
    return {name: environment.get_version(name) or "" for name in sorted(names)}
