"""Function snapshots: the identity of a task's code, and exactly that code for workers to run."""

import functools
import mmap
import os
import types
import weakref
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from recell.fingerprint.classes import set_snapshot_classes
from recell.fingerprint.code import encode_code, encode_sidecar, load_sidecar
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.container_snapshot import MUTABLE_CONTAINER_TYPES, ContainerSnapshot
from recell.fingerprint.context import DecodingContext, EncodingContext, Findings, decode_frames
from recell.fingerprint.custom_serializers import get_custom_serializers, install_serializers
from recell.fingerprint.deferred_reads import defer_reads, discard_reads
from recell.fingerprint.definitions import clear_definitions
from recell.fingerprint.edited_packages import hash_environment_edits
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.environment import (
    PYTHON_VERSION,
    get_declared_environment,
    get_direct_environment,
    get_environment,
)
from recell.fingerprint.library_objects import list_settings
from recell.fingerprint.locators import Locator
from recell.fingerprint.mapped_copies import reset_mapped_copies
from recell.fingerprint.modules import (
    checked_module_names,
    initial_signatures,
    is_user_module,
    list_unchanged_modules,
    preimported_names,
    preimported_paths,
    read_signature,
    replace_modules,
    source_digests,
)
from recell.fingerprint.objects import encode_value
from recell.fingerprint.packed_settings import (
    PackedSetting,
    join_settings,
    pack_settings,
    split_settings,
    unpack_settings,
)
from recell.fingerprint.quoted_functions import unbind_functions
from recell.fingerprint.registry import Reduction
from recell.fingerprint.scopes import list_scopes
from recell.fingerprint.shared_scopes import SharedScopes
from recell.fingerprint.task_patches import revert_patches
from recell.fingerprint.used_parts import create_selector
from recell.fingerprint.values import hash_value, set_constant_classes, set_shared_scopes
from recell.fingerprint.verification import encode_verified
from recell.formats.content import Payload
from recell.formats.digest import Buffer, Digest, hash_parts
from recell.formats.system_calls import create_anonymous_file
from recell.libraries.formulas import list_fallback_names

# Part of every function's identity. Increment it when equal encodings stop meaning equal behaviour.
FINGERPRINT_VERSION = 3
_LEGACY_FINGERPRINT_VERSION = 2

_MIN_MAPPED_SIZE = 1024 * 1024


class FunctionSnapshot(msgspec.Struct, frozen=True):
    """A callable with everything that it reaches, as of one moment.

    `identity` covers code, the used parts of captured values, and Python's version; `digest` all of them.
    `environment` has the distributions that the code names. Each task observes the versions that it uses.
    `payload` owns its bytes, and has those values whole, and source positions.
    `components` has a digest per global and function, to explain a changed identity.
    `modules` are the libraries that the callable uses, and `scopes` the live globals of its user code.
    `assigned_variables` are those of CodeReferences, if the code also has an import statement.
    `settings` is the group's part from `split_settings`. It is not in `payload`, as it may be a secret.
    `digest_parts` are what `digest` covers besides the versions.
    `partial_globals` are the globals of which `identity` omits an entry.
    """

    identity: Digest
    digest: Digest
    payload: Payload
    environment: dict[str, str]
    components: dict[str, Digest]
    modules: list[str]
    locators: list[Locator]
    scopes: list[dict[str, Any]]
    assigned_variables: set[str]
    settings: bytes
    digest_parts: list[bytes]
    partial_globals: frozenset[str]

    def compute_legacy_identity(self) -> Digest:
        """Return the identity under release 0.3.0, which covered whole values and all requirements."""
        versions = (_LEGACY_FINGERPRINT_VERSION, get_declared_environment(self.modules))
        return hash_parts(msgspec.msgpack.encode(versions), *self.digest_parts)


class _Trailer(msgspec.Struct, array_like=True):
    """The last frame of a snapshot. It is not part of the identity."""

    is_stateful: bool
    sidecar: bytes
    serializers: list[list[bytes]]
    # All that a call can change is lists, dicts and sets.
    has_plain_state: bool = False
    # Makes a worker load the function anew, and so examine its libraries, after one of them was edited.
    edits: bytes = b""
    preimported_paths: dict[str, bytes] = {}
    encrypted_settings: bytes = b""
    preimported_names: dict[str, list[str]] = {}
    source_digests: dict[str, bytes] = {}  # By the names of `preimported_paths`.


def snapshot_function(
    function: Callable[..., Any],
    previous: FunctionSnapshot | None = None,
    roots: dict[str, str] | None = None,
) -> FunctionSnapshot:
    """Capture the callable `function`, or return `previous` if that is equal. Raises SerializationError.

    Globals that are locators are identified relative to `roots`.
    """
    with defer_reads() as reads:
        snapshot = _create_snapshot(function, previous, roots or {})
        discard_reads(reads, snapshot.partial_globals)
    return snapshot


def encode_task_value(
    value: Any, context: EncodingContext, encode: Callable[[Any, EncodingContext], Encoder]
) -> Encoder:
    """Return `encode(value, context)`. The running cell depends on what its functions can observe."""
    with defer_reads() as reads:
        encoder = encode(value, context)
        if reads and not _list_shadowing_names(encoder.findings):
            discard_reads(reads, _list_partial_globals(encoder.findings, _encode_used_parts(value, encoder)))
    return encoder


def _create_snapshot(
    function: Callable[..., Any], previous: FunctionSnapshot | None, roots: dict[str, str]
) -> FunctionSnapshot:
    encoder = _encode_function(function, roots)
    findings = encoder.findings
    modules = sorted(name for name in findings.modules if not is_user_module(name))
    environment, requirements = get_direct_environment(modules), get_environment(modules)
    settings, setting_digests = pack_settings(list_settings(modules, requirements), findings)
    versions = msgspec.msgpack.encode((FINGERPRINT_VERSION, PYTHON_VERSION))
    setting_parts = [name.encode() + digest for name, digest in setting_digests.items()]
    digest_parts = [encoder.compute_digest(), *setting_parts]
    digest = hash_parts(versions, *digest_parts)
    is_stateful = bool(findings.objects or findings.borrowed or findings.has_mutable_code_state)
    has_plain_state = MUTABLE_CONTAINER_TYPES.issuperset(map(type, findings.objects.values())) and not (
        findings.borrowed
        or findings.has_mutable_code_state
        or findings.classes
        or findings.links
        or findings.indexes
    )
    trailer = _Trailer(is_stateful, encode_sidecar(findings, []), get_custom_serializers(), has_plain_state)
    trailer.edits = b"".join(hash_environment_edits(tuple(requirements)).values())
    trailer.preimported_paths = {
        name: os.fsencode(path) for name, path in preimported_paths.copy().items() if name in findings.modules
    }
    if trailer.preimported_paths:  # Those modules may import one that was preimported for another function.
        trailer.preimported_names = {name: list_unchanged_modules(name) for name in list(preimported_paths)}
        trailer.source_digests = {
            name: source_digests.get(preimported_paths[name], b"") for name in trailer.preimported_paths
        }
    settings, trailer.encrypted_settings = split_settings(settings)
    trailer_data = msgspec.msgpack.encode(trailer)
    if previous and previous.environment != environment:
        previous = None
    if previous and (previous.digest, previous.payload.frames[-1]) == (digest, trailer_data):
        return previous
    parts_encoder = _encode_used_parts(function, encoder) or _encode_without_scheduling(function, encoder)
    payload = encoder.build_payload()
    payload.frames = [*map(bytes, payload.frames), trailer_data]
    locators = [value for value in findings.global_values.values() if type(value) is Locator]
    components = _hash_components(findings) | setting_digests
    references = list(map(analyze_code, findings.code_objects))
    has_imports = any(item.imports for item in references)
    assigned_variables = {name for item in references if has_imports for name in item.assigned_variables}
    return FunctionSnapshot(
        hash_parts(versions, parts_encoder.compute_digest(), *setting_parts) if parts_encoder else digest,
        digest,
        payload,
        environment,
        components,
        modules,
        locators,
        list_scopes(encoder),
        assigned_variables,
        settings,
        digest_parts,
        _list_partial_globals(findings, parts_encoder),
    )


def _encode_function(function: Callable[..., Any], roots: dict[str, str]) -> Encoder:
    """A formula may be computed, so a function that can evaluate one gets all that would shadow a default."""
    encoder = encode_verified(function, EncodingContext(portable_roots=roots, assigned_variables=None))
    variables = frozenset(
        name for code in encoder.findings.code_objects for name in analyze_code(code).assigned_variables
    )
    codes = tuple(encoder.findings.code_objects)
    if encoder.findings.has_late_imports:
        encoder = encode_verified(
            function, EncodingContext(portable_roots=roots, assigned_variables=variables, task_codes=codes)
        )
    if names := _list_shadowing_names(encoder.findings):
        return encode_verified(
            function,
            EncodingContext(
                portable_roots=roots, shadowing_names=names, assigned_variables=variables, task_codes=codes
            ),
        )
    return encoder


def _list_shadowing_names(findings: Findings) -> frozenset[str]:
    modules = [name for name in findings.modules if not is_user_module(name)]
    return list_fallback_names(set(get_environment(sorted(modules))))


def _list_partial_globals(findings: Findings, parts_encoder: Encoder | None) -> frozenset[str]:
    selector = parts_encoder.context.selector if parts_encoder else None
    partial_ids = selector.containers if selector else ()
    return frozenset(name for name, value in findings.global_values.items() if id(value) in partial_ids)


def _encode_used_parts(function: Callable[..., Any], encoder: Encoder) -> Encoder | None:
    """Return an encoder of the parts that `function` can observe, or None if that is all of `encoder`."""
    is_analyzable = not (encoder.context.shadowing_names or encoder.findings.has_late_imports)
    if not is_analyzable or (selector := create_selector(function, encoder.findings)) is None:
        return None
    context = EncodingContext(
        portable_roots=encoder.context.portable_roots,
        assigned_variables=encoder.context.assigned_variables,
        omits_file_states=encoder.context.omits_file_states,
        repairs=encoder.context.repairs,
        selector=selector,
        omits_scheduling=True,
    )
    parts_encoder = encode_value(selector.select_callee(function), context)
    return parts_encoder if selector.is_valid(parts_encoder.findings) else None


def _encode_without_scheduling(function: Callable[..., Any], encoder: Encoder) -> Encoder | None:
    """Return an encoder that omits the resources of the tasks that `function` reaches, if they have any."""
    if not encoder.findings.has_scheduling_attributes:
        return None
    context = EncodingContext(
        portable_roots=encoder.context.portable_roots,
        shadowing_names=encoder.context.shadowing_names,
        assigned_variables=encoder.context.assigned_variables,
        task_codes=encoder.context.task_codes,
        repairs=encoder.context.repairs,
        omits_scheduling=True,
    )
    return encode_value(function, context)


class LoadedFunction:
    """A snapshot in a process that runs its tasks.

    `patches` are loaded for each call, like arguments, so they share the globals of that call.
    """

    def __init__(self, frames: Sequence[Buffer], patches: Sequence[PackedSetting] = ()) -> None:
        self._patches = patches
        self._trailer = msgspec.msgpack.decode(frames[-1], type=_Trailer)
        self._code_objects = load_sidecar(self._trailer.sidecar)
        self._pickle = bytes(frames[0])
        self._buffer_factories = [_create_buffer_factory(frame) for frame in frames[1:-1]]
        self._scopes: SharedScopes | None = None  # Those of the last call.
        self._load_function()

    def prepare_call(self) -> Callable[..., Any]:
        """Return the callable for one task. Call this before deserializing the task's arguments.

        No earlier task has changed the callable's globals. The snapshot's classes become the live ones,
        and its local modules replace those in `sys.modules`.
        """
        global _active_context, _displaced_modules
        unbind_functions()
        checked_module_names.clear()
        if self._scopes:
            reset_mapped_copies()
        if self._scopes and (
            self._scopes.is_extended
            or (self._trailer.is_stateful and not (self._state and self._state.is_unchanged()))
        ):
            self._load_function()
        self._scopes = SharedScopes(self._context)
        set_shared_scopes(self._scopes)
        clear_definitions()
        if _active_context is not self._context:
            _active_context = self._context
            replace_modules(_displaced_modules)
            _displaced_modules = replace_modules(self._context.modules)
            preimported_names.clear()
            preimported_names.update(self._trailer.preimported_names)
            preimported_paths.clear()
            for name, path in self._trailer.preimported_paths.items():
                preimported_paths[name] = os.fsdecode(path)
                source_digests[os.fsdecode(path)] = self._trailer.source_digests.get(name, b"")
            set_snapshot_classes(self._context.classes)
            set_constant_classes(() if self._trailer.is_stateful else self._context.classes.values())
            install_serializers(self._trailer.serializers)
        if preimported_paths:
            initial_signatures.update({path: read_signature(path) for path in preimported_paths.values()})
        for patch in self._patches:
            patch.adopt_value()
        return self._function

    def _load_function(self) -> None:
        self._context = DecodingContext(is_isolated=True, code_objects=self._code_objects)
        frames = [self._pickle, *(create_buffer() for create_buffer in self._buffer_factories)]
        memo: dict[int, object] | None = {} if self._trailer.has_plain_state else None
        self._function: Callable[..., Any] = decode_frames(frames, self._context, memo)
        self._state: ContainerSnapshot | None = ContainerSnapshot(memo.values()) if memo else None


_active_context: DecodingContext | None = None
_displaced_modules: dict[str, types.ModuleType | None] = {}


def load_function(frames: Sequence[Buffer], settings: bytes = b"") -> LoadedFunction:
    """Load the frames of `FunctionSnapshot.payload`. This imports the libraries that it uses."""
    revert_patches()
    reset_mapped_copies()
    set_shared_scopes(None)
    trailer = msgspec.msgpack.decode(frames[-1], type=_Trailer)
    packed_settings = unpack_settings(join_settings(settings, trailer.encrypted_settings))
    for setting in packed_settings:
        if not setting.is_callable:
            setting.adopt_value()
    return LoadedFunction(frames, [setting for setting in packed_settings if setting.is_callable])


def _create_buffer_factory(frame: Buffer) -> Callable[[], Buffer]:
    """Return a function that gives private copies of `frame`. Large ones are copy-on-write mappings."""
    if len(frame) < _MIN_MAPPED_SIZE:
        return functools.partial(bytearray, frame)
    descriptor = create_anonymous_file("recell-snapshot")
    with open(descriptor, "wb", closefd=False) as file:
        file.write(frame)

    def map_buffer() -> Buffer:
        return memoryview(mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY))

    weakref.finalize(map_buffer, os.close, descriptor)
    return map_buffer


def _hash_components(findings: Findings) -> dict[str, Digest]:
    components: dict[str, Digest] = {}
    for code in findings.code_objects:
        components[code.co_qualname] = hash_parts(components.get(code.co_qualname, b""), encode_code(code))
    for name, value in findings.global_values.items():
        if not isinstance(value, type | types.FunctionType | Reduction):
            components[name] = hash_value(value)
    return components
