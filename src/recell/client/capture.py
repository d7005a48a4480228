"""Freezes values and task arguments at submit time."""

import functools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeAlias

import msgspec

from recell.client.refs import Ref, RefList
from recell.client.results import Segment
from recell.cluster.blocking_store import BlockingStore
from recell.fingerprint.context import Findings
from recell.fingerprint.locators import PATH_TYPES, Locator, create_path_converter, encode_locator
from recell.fingerprint.path_flow import is_locator_parameter
from recell.fingerprint.quoted_functions import attach_functions
from recell.fingerprint.used_parts import can_read_frames
from recell.fingerprint.values import serialize, serialize_many
from recell.formats.arguments import Argument, Composite, InputSlot, replace_leaves
from recell.formats.batches import split_by_length
from recell.formats.content import Content, Payload, get_size
from recell.formats.errors import SerializationError
from recell.formats.merkle import ContentTree, build_tree
from recell.tracing.locations.paths import NOTEBOOK_ROOT
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note

# Captured bytes beyond this are uploaded at submit instead of being held until a task misses.
MAX_HELD_SIZE = 64 * 1024 * 1024
_BLOCK_LENGTH = 1024
_ATOM_TYPES = frozenset({int, float, str, bytes, bool, type(None)})


class Unhashed(msgspec.Struct, frozen=True):
    """A positional argument that reaches the task as `value` but is not part of its fingerprint.

    It is sound only if the other arguments determine the result.
    """

    value: Any


class Unserializable(Unhashed, frozen=True):
    """An argument `value` that cannot leave this process."""


class Scheduled(Unhashed, frozen=True):
    """An argument that reaches tasks with resources. A fingerprint covers `identity`, which omits those."""

    identity: "Content | PendingComposite"


class PendingComposite(msgspec.Struct, frozen=True):
    template: Content
    inputs: RefList


CapturedArgument: TypeAlias = Content | Ref | PendingComposite | Unhashed


class Capture:
    """Serializes the values of one submit. `trees` holds the blobs that are not uploaded yet.

    `errors` says, by parameter, why an argument is Unserializable. `scopes` are the task's globals.
    If the task `has_partial_globals`, `reads_frames` says whether an argument may read their other entries.
    """

    def __init__(
        self, store: BlockingStore, scopes: Sequence[dict[str, Any]] = (), has_partial_globals: bool = False
    ) -> None:
        self.reads_frames = False
        self._has_partial_globals = has_partial_globals
        self.trees: list[ContentTree] = []
        self.errors: dict[int | str, SerializationError] = {}
        self._store = store
        self._scopes = scopes
        self._held_size = 0

    def capture_parameter(
        self, parameter: int | str, values: Sequence[Any], function: object, roots: Mapping[str, str]
    ) -> Sequence[CapturedArgument]:
        """Capture the arguments at one position or keyword of `function`. Locators must be in `roots`."""
        if isinstance(values, RefList):
            return values
        if roots and not PATH_TYPES.isdisjoint(map(type, values)):
            is_locator = functools.partial(is_locator_parameter, function, parameter)
            values = list(map(create_path_converter(roots, is_locator), values))
            if Locator in map(type, values):
                record_locators(value for value in values if type(value) is Locator)
                other_values = [value for value in values if type(value) is not Locator]
                others = iter(self.capture_parameter(parameter, other_values, function, {}))
                return [encode_locator(value) if type(value) is Locator else next(others) for value in values]
        try:
            return self.capture_arguments(attach_functions(values, self._scopes, serialize))
        except SerializationError as error:
            self.errors.setdefault(parameter, error)
        if len(values) == 1:
            return [Unserializable(values[0])]
        return [self.capture_parameter(parameter, [value], function, {})[0] for value in values]

    def capture_arguments(self, values: Sequence[Any]) -> Sequence[CapturedArgument]:
        if isinstance(values, RefList):
            return values
        arguments: list[CapturedArgument] = []
        for block in split_by_length(values, _BLOCK_LENGTH):
            is_plain = _ATOM_TYPES.issuperset(map(type, block))
            arguments += (
                self.capture_payloads(serialize_many(block)) if is_plain else self._capture_block(block)
            )
        return arguments

    def capture_payloads(self, items: Iterable[Content | Payload]) -> list[Content]:
        contents = [item if isinstance(item, bytes) else self._add_payload(item) for item in items]
        if self._held_size > MAX_HELD_SIZE:
            self._store.put_trees(self.trees)
            self.trees, self._held_size = [], 0
        return contents

    def _add_payload(self, payload: Payload) -> Content:
        tree = build_tree(payload)
        if tree.nodes:
            self.trees.append(tree)
            # The chunks of a larger tree alias the caller's arrays, so they cannot be held.
            self._held_size += get_size(tree.content) if len(tree.nodes) == 1 else MAX_HELD_SIZE + 1
        return tree.content

    def _check_findings(self, findings: Findings) -> None:
        self.reads_frames = self.reads_frames or can_read_frames(findings)

    def _capture_block(self, values: Sequence[Any]) -> list[CapturedArgument]:
        inner_values = [value.value if type(value) is Unhashed else value for value in values]
        templates = [_extract_refs(value) for value in inner_values if type(value) is not Ref]
        identities: dict[int, Content | Payload] = {}
        on_findings = self._check_findings if self._has_partial_globals else None
        payloads = serialize_many((item for item, _ in templates), identities, on_findings)
        contents = self.capture_payloads(payloads)
        captured: list[CapturedArgument] = [
            _attach_inputs(content, segments)
            for content, (_, segments) in zip(contents, templates, strict=True)
        ]
        for index, item in identities.items():
            identity = item if isinstance(item, bytes) else build_tree(item).content
            captured[index] = Scheduled(captured[index], _attach_inputs(identity, templates[index][1]))
        serialized = iter(captured)
        arguments = [value if type(value) is Ref else next(serialized) for value in inner_values]
        pairs = zip(values, arguments, strict=True)
        return [Unhashed(argument) if type(value) is Unhashed else argument for value, argument in pairs]


def record_locators(locators: Iterable[Locator]) -> None:
    """The submitter's paths may be literals, so its tasks' observations hold for it only here."""
    if any(locator.logical_path.startswith(NOTEBOOK_ROOT + "/") for locator in locators):
        add_note(NoteKind.LOCATION)


def get_segments(argument: CapturedArgument) -> Sequence[Segment]:
    """Return the results that `argument` waits for."""
    if isinstance(argument, bytes):
        return ()
    if isinstance(argument, Ref):
        return [(argument.column, range(argument.index, argument.index + 1))]
    return get_segments(argument.value) if isinstance(argument, Unhashed) else argument.inputs.segments


def resolve_argument(argument: CapturedArgument) -> Argument:
    """Return the wire form of `argument`, all of whose Refs are saved."""
    if isinstance(argument, bytes):
        return argument
    if isinstance(argument, Ref):
        return argument.column.results[argument.index] or b""
    if isinstance(argument, Unhashed):
        return resolve_argument(argument.value)
    return Composite(argument.template, argument.inputs.get_contents())


def resolve_identity(argument: CapturedArgument) -> Argument:
    """Return what a fingerprint covers of `argument`, all of whose Refs are saved."""
    if type(argument) is Unhashed:
        return b""
    return resolve_argument(argument.identity if isinstance(argument, Scheduled) else argument)


def _attach_inputs(template: Content, segments: list[Segment] | None) -> Content | PendingComposite:
    return template if segments is None else PendingComposite(template, RefList(segments=segments))


def _extract_refs(value: object) -> tuple[object, list[Segment] | None]:
    """Return `value` with InputSlots for its Refs, and their segments, which are None if it has no slots."""
    segments: list[Segment] = []
    input_count = 0

    def create_slot(refs: Ref | RefList) -> InputSlot:
        nonlocal input_count
        start = input_count
        if isinstance(refs, Ref):
            segments.extend(get_segments(refs))
            input_count += 1
            return InputSlot(start)
        segments.extend(refs.segments)
        input_count += len(refs)
        return InputSlot(start, input_count)

    template = replace_leaves(value, (Ref, RefList), create_slot)
    return template, None if template is value else segments
