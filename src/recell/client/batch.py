"""The tasks of one `map` or `submit`, held as columns."""

import asyncio
import collections
import itertools
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator, Sequence
from typing import cast

import msgspec
from blake3 import blake3

from recell.client.capture import CapturedArgument, resolve_argument, resolve_identity
from recell.client.failures import DeferredFailure
from recell.client.programs import Program
from recell.client.refs import RefList
from recell.client.results import ResultColumn
from recell.client.samples import SampleRanks
from recell.client.written_files import WrittenFiles
from recell.execution.messages import CallSource, TaskGroup
from recell.formats.arguments import Argument
from recell.formats.content import Content
from recell.formats.digest import Digest, hash_parts
from recell.formats.merkle import ContentTree
from recell.formats.trace import Effects, Observation, ObservationKind, UpdatedFile, View
from recell.formats.volatility import VolatileReason

# Is awaited with the fingerprints of calls and their view, before they are looked up.
ResultDiscarder = Callable[[list[Digest], View], Awaitable[None]]


class TaskDefinition(msgspec.Struct, frozen=True):
    """A function with its options. `identity` covers all of a fingerprint except the arguments.

    `worker_versions` select the workers, besides the group's `environment`. They are no part of `identity`.
    `legacy_identity` is the one that release 0.3.0 computed. It is set only under an import.
    """

    identity: Digest
    group: TaskGroup
    components: dict[str, Digest]
    worker_versions: dict[str, str] = {}
    legacy_identity: Digest = b""


class Batch(ResultColumn):
    """`arguments` has one column per positional parameter. `trees` are uploaded before the first miss.

    `is_logged` means that a TaskLog has the batch, and that its owner reports the failures.
    `written_files` are those of that log. `subtrees` are the task trees of the calls that submitted tasks.
    `withdrawn_indices` are calls that the submitter then made itself.
    `legacy_indices` are calls that were offered an imported result of 0.3.0. `repeated_calls` has, by
    index, the calls whose work a call repeats because their results are only digests.
    If it `uses_transient_values`, its inputs or the parts of its results may stand for values that only
    workers hold. A batch that `is_repetition` executes such calls again, and saves nothing.
    With `samples`, equal calls that draw unseeded random numbers do not share a result.
    Dask's calls have `block_keys`, and those at `transient_indices` keep a block only on their worker.
    """

    def __init__(
        self,
        definition: TaskDefinition,
        task_count: int,
        arguments: list[Sequence[CapturedArgument]],
        keywords: dict[str, CapturedArgument],
        trees: list[ContentTree],
        namespace: str,
    ) -> None:
        super().__init__(definition.group.name, [None] * task_count)
        self.definition = definition
        self.arguments = arguments
        self.keywords = keywords
        self.trees = trees
        self.upload: asyncio.Task[None] | None = None
        self.namespace = namespace
        self.sequence_number = 0
        self.fingerprints = [b""] * task_count
        self.variants = [b""] * task_count
        self.samples: SampleRanks | None = None
        self.affinities: Sequence[tuple[int, int] | None] = ()
        self.source: CallSource | None = None
        self.describe_program: Callable[[CallSource], Program | None] | None = None
        self.block_keys: Sequence[tuple[object, int]] = ()  # A key, and the number of blocks of the call.
        self.transient_indices: Container[int] = ()
        self.uses_transient_values = False
        self.is_repetition = False
        self.is_logged = False
        self.written_files: WrittenFiles | None = None
        self.discard_results: ResultDiscarder | None = None
        self.force_id = b""
        # Is called with the arguments of `set_results`, before any thread can read those results.
        self.on_results: Callable[[Sequence[int], Sequence[Content]], None] | None = None
        # Is called on the I/O thread with the name and the `first_missed_fingerprint`.
        self.on_first_miss: Callable[[str, Digest], None] | None = None
        self.executed_count = 0
        self.first_missed_fingerprint = b""
        self.observations: set[Observation] = set()
        self.changed_observations: list[Observation] = []
        self.subtrees: set[Content] = set()
        self.effects: dict[int, Effects] = {}
        # The hash of `Entry.effects` of the tasks that changed files or printed.
        self.file_effects: dict[int, Digest] = {}
        self.volatile_reasons: dict[int, list[VolatileReason]] = {}
        self.updated_files: list[UpdatedFile] = []
        self.volatile_observations: list[Observation] = []
        self.withdrawn_indices: set[int] = set()
        self.legacy_indices: set[int] = set()
        self.repeated_calls: dict[int, list[tuple[ResultColumn, int]]] = {}
        self.retry_counts: dict[int, int] = collections.defaultdict(int)
        self._group: TaskGroup | None = None
        self._prefix = b""

    def set_results(self, indices: Sequence[int], results: Sequence[Content]) -> None:
        if self.on_results and indices:
            self.on_results(indices, results)
        super().set_results(indices, results)

    @property
    def has_legacy_fingerprints(self) -> bool:
        return bool(self.namespace and self.definition.legacy_identity)

    @property
    def volatile_inputs(self) -> list[Observation]:
        """What the volatile and the failed tasks saw."""
        failures = {
            error
            for index, error in self.errors.copy().items()
            if isinstance(error, DeferredFailure) and index not in self.withdrawn_indices
        }
        return self.volatile_observations + [item for error in failures for item in error.failure.found_files]

    def get_label(self, index: int) -> str:
        """Return the `Call.label` of the task at `index`."""
        if not self.block_keys:
            return ""
        key, block_count = self.block_keys[index]
        label = f"block {key[1:]!r:.200}" if isinstance(key, tuple) and key[1:] else f"key {key!r:.200}"
        return f"{label} and {block_count - 1} more" if block_count > 1 else label

    def has_run_program(self) -> bool:
        return any(item.kind is ObservationKind.PROGRAM for item in self.observations.copy())

    def get_group(self) -> TaskGroup:
        """Return the group of the calls. The keyword arguments must be saved by now.

        Those of a single call travel with the call, so that a loop of submits shares one group.
        """
        if self._group is None:
            keywords, group = self.get_keywords(), self.definition.group
            if keywords and len(self.results) == 1:
                group = msgspec.structs.replace(group, call_keywords=list(keywords))
            elif keywords:
                group = msgspec.structs.replace(group, shared_keywords=keywords)
            if versions := self.definition.worker_versions:
                group = msgspec.structs.replace(group, environment=versions | group.environment)
            if self.force_id:
                group = msgspec.structs.replace(group, force_id=self.force_id)
            self._prefix = _hash_prefix(self.definition.identity, self.keywords)
            self._group = group
        return self._group

    def get_keywords(self) -> dict[str, Argument]:
        return {name: resolve_argument(argument) for name, argument in self.keywords.items()}

    def require_versions(self, versions: dict[str, str]) -> None:
        """Send later calls only to workers that also have `versions` of optional dependencies."""
        group = self.get_group()
        if not versions.items() <= group.environment.items():
            self._group = msgspec.structs.replace(group, environment=versions | group.environment)

    def get_arguments(self, indices: Sequence[int]) -> Iterator[tuple[Argument, ...]]:
        """Return the `Call.arguments` of the tasks at `indices`, whose inputs must be saved."""
        columns = [_resolve_column(column, indices, is_for_identity=False) for column in self.arguments]
        if self.get_group().call_keywords:
            columns += [[argument] * len(indices) for argument in self.get_keywords().values()]
        return _iterate_rows(columns, len(indices))

    def compute_fingerprints(self, indices: Sequence[int]) -> list[Digest]:
        self.get_group()
        fingerprints = self._hash_calls(self._prefix, indices)
        for index, fingerprint in zip(indices, fingerprints, strict=True):
            self.fingerprints[index] = fingerprint
        return fingerprints

    def compute_legacy_fingerprints(self, indices: Sequence[int]) -> list[Digest]:
        return self._hash_calls(_hash_prefix(self.definition.legacy_identity, self.keywords), indices)

    def _hash_calls(self, prefix: Digest, indices: Sequence[int]) -> list[Digest]:
        columns = [_resolve_column(column, indices, is_for_identity=True) for column in self.arguments]
        rows = map(msgspec.msgpack.Encoder().encode, _iterate_rows(columns, len(indices)))
        fingerprints = list(map(blake3.digest, map(blake3, map(prefix.__add__, rows))))
        if self.samples and self.samples.has_samples:
            fingerprints = list(map(self.samples.add_rank, indices, fingerprints))
        return fingerprints


def _hash_prefix(identity: Digest, keywords: dict[str, CapturedArgument]) -> Digest:
    identities = {name: resolve_identity(argument) for name, argument in keywords.items()}
    return hash_parts(identity, msgspec.msgpack.encode(identities))


def are_contents(arguments: Iterable[CapturedArgument]) -> bool:
    """Return whether none of `arguments` has a Ref or is Unhashed."""
    return {bytes}.issuperset(map(type, arguments))


def _iterate_rows(columns: list[list[Argument]], row_count: int) -> Iterator[tuple[Argument, ...]]:
    return zip(*columns, strict=True) if columns else itertools.repeat((), row_count)


def _resolve_column(
    column: Sequence[CapturedArgument], indices: Sequence[int], is_for_identity: bool
) -> list[Argument]:
    if isinstance(column, RefList) and len(column.segments) == 1:
        source, source_indices = column.segments[0]
        return [source.results[source_indices[index]] or b"" for index in indices]
    items = list(map(column.__getitem__, indices))
    if are_contents(items):
        return cast(list[Argument], items)
    resolve = resolve_identity if is_for_identity else resolve_argument
    return [item if type(item) is bytes else resolve(item) for item in items]
