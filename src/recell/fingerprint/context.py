"""The inputs and side outputs of encoding, and the ambient state of decoding."""

import contextlib
import contextvars
import io
import pickle
import types
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from recell.fingerprint.loaded_code import load_pickle
from recell.formats.context_variables import use_value
from recell.formats.digest import Buffer, Digest
from recell.formats.errors import RecellError, SerializationError


class EncodingContext(msgspec.Struct):
    """Options, and caches that are valid while no user code runs.

    With a `namespace`, variables are being saved: notebook functions leave out their globals, and local
    modules go by reference. Without one the payload is self-contained.
    """

    namespace: dict[str, Any] | None = None
    # ids of the variables' own values, whose saved attributes replace those of a live definition.
    variable_ids: frozenset[int] = frozenset()
    # The output is only hashed, so definitions need no tokens.
    is_digest_only: bool = False
    # Functions leave out their globals, which are compared separately.
    omits_globals: bool = False
    # The globals that every function reaches if they are callable, because a formula may name them.
    shadowing_names: frozenset[str] = frozenset()
    # The environment variables that any function may set. Local modules that read one are left to a task.
    # None means that they are not known yet, so the output is valid only without `has_late_imports`.
    assigned_variables: frozenset[str] | None = frozenset()
    # The code of a task with such modules.
    task_codes: tuple[types.CodeType, ...] = ()
    # A PartSelector. The output then covers only the used parts of globals, and cannot be loaded.
    selector: Any = None
    # The attributes that a class lists in `__recell_scheduling_attributes__` are left out.
    omits_scheduling: bool = False
    # The iteration order of sets is left out.
    sorts_sets: bool = False
    keeps_set_tables: bool = False
    # ids of the sets whose order is left out, because it is random and no code sees it.
    unordered_ids: set[int] = set()
    # File-backed values carry only their paths, because the reads of whoever loads them are observed.
    omits_file_states: bool = False
    # The directories, by root name, whose paths a function's globals may hold as locators.
    portable_roots: dict[str, str] = {}
    # Layout key of an array -> the memory that it shares with other arrays of the payload.
    array_layouts: dict[object, Any] = {}
    # ids of attribute dicts that the payload also reaches other than through their owner.
    shared_dict_ids: set[int] = set()
    # For each class whose own pickle loses state, the attributes to save besides it, or None to save all
    # attributes instead of it.
    repairs: dict[type, frozenset[str] | None] = {}
    # The unfamiliar types that a trial has loaded.
    loadable_types: set[type] = set()
    # Caches by id. Each entry holds its object, so that the id is not reused.
    digests: dict[int, tuple[Digest, "Findings", object]] = {}
    probes: dict[int, tuple[bool, object]] = {}
    scopes: dict[int, object] = {}
    reducers: dict[type, Any] = {}
    # The classes whose instances reduce to a new object and their dict, and whether they are memoized.
    record_types: dict[type, bool] = {}
    # One stand-in for each group of equal library constants, by content.
    constants: dict[object, object] = {}
    # The reference of each bare `object()` that is a global of a library.
    library_sentinels: dict[object, Any] | None = None
    # The address ranges that forked processes share.
    shared_mappings: list[range] | None = None

    def copy(self) -> "EncodingContext":
        return msgspec.structs.replace(
            self, digests=dict(self.digests), probes=dict(self.probes), scopes=dict(self.scopes)
        )


class Findings(msgspec.Struct):
    """What an encoder met besides the bytes that it wrote."""

    objects: dict[int, object] = {}
    borrowed: dict[int, object] = {}
    arrays: list[Any] = []
    # In variables, the arrays of pandas indexes. They are not among `arrays`.
    label_arrays: list[Any] = []
    # The buffers of other libraries, which may use the memory of one of `arrays`.
    foreign_buffers: list[Any] = []
    indexes: list[Any] = []
    attribute_dict_ids: set[int] = set()
    repeated_dict_ids: set[int] = set()
    # ids of mutable library defaults, which unrelated values share.
    default_ids: set[int] = set()
    # The segments of Dask graphs that are already in the payload, by digest.
    segments: dict[Digest, Any] = {}
    # Encoded atoms, each with what stands for it in a variable's identity.
    substitutions: dict[bytes, bytes] = {}
    # Called once a variable is encoded, to store the contents that it links to.
    finalizers: set[Callable[["Findings"], None]] = set()
    links: dict[Digest, None] = {}
    modules: set[str] = set()
    module_objects: set[str] = set()
    complete_scope_ids: set[int] = set()
    classes: list[type] = []
    code_objects: list[types.CodeType] = []
    # The functions whose globals are in the payload.
    functions: list[types.FunctionType] = []
    global_names: set[str] = set()
    global_values: dict[str, object] = {}
    # The types that may fail to load.
    unfamiliar_types: set[type] = set()
    # The objects that are saved by their own pickling methods, and whose types are not exact.
    unchecked_objects: list[object] = []
    has_finalizers: bool = False
    has_file_states: bool = False
    # The payload has the order of a set that depends on this process's hash seed, or on the set's history.
    has_random_order: bool = False
    has_mutable_code_state: bool = False
    has_late_imports: bool = False
    # The payload holds `eval`, `exec` or `globals` as a value, which code can call by any name.
    has_globals_reader: bool = False
    has_scheduling_attributes: bool = False

    def copy(self) -> "Findings":
        fields = msgspec.structs.astuple(self)
        return Findings(*[field if type(field) is bool else field.copy() for field in fields])  # type: ignore[arg-type]


class DecodingContext(msgspec.Struct):
    """Where a payload's functions and classes are bound.

    If `is_isolated`, every definition is built anew and none is registered as live. `classes` (by
    structure key) and `modules` (by name) collect what the payload defined.
    """

    namespace: dict[str, Any] | None = None
    is_isolated: bool = False
    code_objects: dict[Digest, types.CodeType] = {}
    classes: dict[Digest, type] = {}
    modules: dict[str, types.ModuleType] = {}
    # Every function in the order of the payload, and the module and name of each reused class.
    functions: list[Any] = []
    # The copies of named classes of modules, unless they are known to differ from the live ones.
    module_classes: list[type] = []
    # By module and name, the enums that stand for the payload's.
    live_enums: dict[tuple[str, str], type] = {}
    reused_classes: set[tuple[str, str]] = set()
    # The existing modules by name, and functions by index in `functions`, that stand for the payload's.
    shared_modules: dict[str, types.ModuleType] = {}
    shared_functions: dict[int, Any] = {}
    # Classes that only `__subclasses__` reaches.
    subclasses: list[type] = []
    # ids of live definitions that were reused and must keep their attributes.
    reused_ids: set[int] = set()
    resolved_tokens: set[Digest] = set()
    # The indexes of the segments of Dask graphs, by digest.
    segments: dict[Digest, Any] = {}
    # By path, the FileChecks that no file manager has taken over (bound_managers.py).
    file_checks: dict[str, list[Any]] = {}
    # Called after the rest of the payload has loaded.
    finalizers: list[Callable[[], None]] = []


_decoding_context: contextvars.ContextVar[DecodingContext] = contextvars.ContextVar("decoding_context")
get_decoding_context = _decoding_context.get
copies_arrays = contextvars.ContextVar("copies_arrays", default=False)


def copy_loaded_arrays() -> contextlib.AbstractContextManager[None]:
    """Make the arrays that are decoded meanwhile own their memory, unless they share it."""
    return use_value(copies_arrays, True)


def is_decoding() -> bool:
    return _decoding_context.get(None) is not None


def decode_frames(
    frames: Sequence[Buffer], context: DecodingContext, memo: dict[int, object] | None = None
) -> Any:
    """Return the value of a payload. `memo`, if given, receives the memoized objects by index."""
    token = _decoding_context.set(context)
    try:
        if memo is None:
            value = load_pickle(frames)
        else:
            unpickler: Any = pickle.Unpickler(io.BytesIO(frames[0]), buffers=frames[1:])
            value = unpickler.load()
            memo.update(unpickler.memo.copy())
        for finalize in reversed(context.finalizers):
            finalize()
        return value
    except (RecellError, MemoryError):
        raise
    except Exception as error:
        raise SerializationError(f"Cannot load a saved value: {type(error).__name__}: {error}") from error
    finally:
        _decoding_context.reset(token)
