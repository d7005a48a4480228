"""Describing one live value: its digest, what it depends on and the objects that it can share."""

import builtins
import datetime
import functools
import gc
import inspect
import itertools
import os
import pathlib
import sys
import types
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec

from recell.fingerprint.classes import IMMUTABLE_TYPE_FLAG
from recell.fingerprint.code_analysis import list_global_names
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import Reduction, Reference, make_call
from recell.formats.content import get_digest, get_size
from recell.formats.digest import DIGEST_SIZE, Buffer, hash_parts
from recell.formats.errors import SerializationError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.module_names import get_package
from recell.libraries.core import is_core
from recell.notebook.records import Variable
from recell.notebook.variables.group_values import serialize_group
from recell.notebook.variables.shared_indexes import can_hold_indexes
from recell.tracing.library_state.owners import get_class_bases, get_class_module

MAX_PREVIEW_LENGTH = 60

_MAX_PREVIEWED_SIZE = 400
_SCALAR_TYPES = (bool, int, float, complex, str, bytes, type(None), range)
_LEAF_TYPES = (*_SCALAR_TYPES, datetime.date, datetime.datetime, datetime.time, datetime.timedelta)
_PREVIEWED_TYPES = (*_SCALAR_TYPES, datetime.date, datetime.datetime, datetime.timedelta, pathlib.PosixPath)
_IMMUTABLE_TYPES = (*_SCALAR_TYPES, tuple, frozenset, types.CodeType, types.BuiltinFunctionType)
_SLOT_TYPES = (
    types.ClassMethodDescriptorType,
    types.GetSetDescriptorType,
    types.MemberDescriptorType,
    types.MethodDescriptorType,
    types.WrapperDescriptorType,
)
_ENGINE_PACKAGES = ("recell", "IPython", "ipykernel", "logging")


@dataclass
class ValueDescription:
    """`tree` is None, and `variable.digest` is random, for a value that cannot be serialized.

    `pickle` is the first frame of the payload. The other fields are as in SerializedVariables.
    """

    variable: Variable
    objects: dict[int, object]
    borrowed: dict[int, object] = field(default_factory=dict)
    tree: ContentTree | None = None
    sidecar: bytes = b""
    pickle: Buffer = b""
    indexes: list[Any] = field(default_factory=list)
    foreign_bounds: set[tuple[int, int]] = field(default_factory=set)
    label_bounds: set[tuple[int, int]] = field(default_factory=set)
    array_uses: list[Any] = field(default_factory=list)


def describe_values(values: dict[str, Any], namespace: dict[str, Any]) -> dict[str, ValueDescription]:
    """Describe each of `values`.

    Every artist of a matplotlib figure reaches the whole figure, which is slow to serialize. The
    variables that hold artists of one figure therefore share one description, of all of them together.
    """
    joint_names: dict[object, list[str]] = {}
    for name in sorted(values):
        joint_names.setdefault(_find_figure(values[name]) or name, []).append(name)
    descriptions = {}
    for names in joint_names.values():
        joint = _describe_together([values[name] for name in names], namespace)
        for index, name in enumerate(names):
            digest = hash_parts(joint.variable.digest, b"%d" % index) if index else joint.variable.digest
            variable = msgspec.structs.replace(
                joint.variable, digest=digest, type_name=_get_type_name(values[name])
            )
            descriptions[name] = replace(joint, variable=variable)
    return {name: descriptions[name] for name in values}


def describe_value(value: object, namespace: dict[str, Any]) -> ValueDescription:
    return _describe_together([value], namespace)


def hash_live_values(values: dict[str, Any], namespace: dict[str, Any]) -> dict[str, bytes]:
    return {name: item.variable.digest for name, item in describe_values(values, namespace).items()}


def is_widget(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("ipywidgets"), "Widget", ()))


def _describe_together(values: list[object], namespace: dict[str, Any]) -> ValueDescription:
    try:
        serialized = serialize_group(values, namespace)
    except (RuntimeError, SerializationError) as error:  # A thread may resize a container meanwhile.
        description = describe_unserializable(values[0], str(error))
        description.variable.partial_digest = _hash_partial_content(values, namespace)
        return description
    if (
        "ipywidgets" in sys.modules
        and serialized.modules
        and any(map(is_widget, serialized.objects.values()))
    ):
        return describe_unserializable(values[0], "it holds a live widget")
    tree = build_tree(serialized.payload)
    size = get_size(tree.content)
    digest = get_digest(tree.content)
    if serialized.normalized_pickle:
        digest = hash_parts(serialized.normalized_pickle, *serialized.payload.frames[1:])  # type: ignore[arg-type]
    variable = Variable(
        digest,
        _get_type_name(values[0]),
        size,
        _create_preview(values[0]) if size <= _MAX_PREVIEWED_SIZE else "",
        global_names=sorted(serialized.global_names | _list_lookup_names(serialized.objects)),
        modules=sorted(serialized.modules | serialized.local_modules),
        has_notebook_code=serialized.has_code,
        is_definition=serialized.has_code
        and _is_stateless_definition(values[0])
        and not _holds_data(values[0]),
    )
    objects = serialized.objects
    if serialized.has_code or serialized.local_modules:
        definition_types = (type, types.FunctionType, types.ModuleType)
        if any(issubclass(cls, definition_types) for cls in set(map(type, objects.values()))):
            objects = {key: item for key, item in objects.items() if not _is_stateless_definition(item)}
        if variable.is_definition:
            # Loading a variable that is the definition itself resets its attributes.
            objects[id(values[0])] = values[0]
    indexes = serialized.indexes if can_hold_indexes(variable) else []
    pickle = serialized.payload.frames[0]
    return ValueDescription(
        variable,
        objects,
        serialized.borrowed,
        tree,
        serialized.sidecar,
        pickle,
        indexes,
        serialized.foreign_bounds,
        serialized.label_bounds,
        serialized.array_uses,
    )


def _list_lookup_names(objects: dict[int, object]) -> set[str]:
    """Return the marker that `list_global_names` uses, if `objects` includes `sys.modules`."""
    return {"__import__"} if id(sys.modules) in objects else set()


def _hash_partial_content(values: list[object], namespace: dict[str, Any]) -> bytes:
    """Return the digest of an encoding that may not load faithfully, or b"" if there is none."""
    try:
        return encode_value(values, EncodingContext(namespace)).compute_digest()
    except (RuntimeError, SerializationError):
        return b""


def hash_with_resources(value: object, namespace: dict[str, Any]) -> bytes:
    """Return a digest for this process, in which each unserializable part of `value` counts by its id."""

    def reduce_part(part: object, encoder: Encoder) -> Reduction | Reference:
        try:
            return reduce_object(part, encoder)
        except SerializationError:
            return make_call(int, id(part))

    create_encoder = functools.partial(Encoder, reduce_part)
    context = EncodingContext(namespace, is_digest_only=True)
    try:
        return encode_value(value, context, create_encoder, create_encoder).compute_digest()
    except (RuntimeError, SerializationError):
        return b"%d" % id(value)


def _find_figure(value: Any) -> object:
    """Return the figure of an artist, or of the first artist in a list, tuple or array."""
    artist_type = getattr(sys.modules.get("matplotlib.artist"), "Artist", ())
    if type(value) in (list, tuple) and value:
        value = value[0]
    elif _get_type_name(value) == "numpy.ndarray" and value.dtype.hasobject and value.size:
        value = value.flat[0]
    return getattr(value, "figure", None) if issubclass(type(value), artist_type) else None


def _is_stateless_definition(value: object) -> bool:
    """Return whether variables can reference `value` without being saved together.

    Code that reads an instance also reads the variable that holds its class, and so sees its changes.
    """
    if isinstance(value, types.FunctionType):
        return vars(value).keys() <= {"__wrapped__"}
    return isinstance(value, types.ModuleType) or (isinstance(value, type) and "<" not in value.__qualname__)


def _holds_data(definition: object) -> bool:
    """Return whether `definition` is a function that can change through its closure or default arguments."""
    return any(getattr(definition, name, None) for name in ("__closure__", "__defaults__", "__kwdefaults__"))


def describe_unserializable(value: object, error: str) -> ValueDescription:
    objects, global_names, modules = search_references(value)
    variable = Variable(
        os.urandom(DIGEST_SIZE),
        _get_type_name(value),
        error=error,
        global_names=sorted(global_names),
        modules=sorted({type(value).__module__, *modules} - {"__main__"}),
    )
    return ValueDescription(variable, objects | {id(value): value})


def search_references(
    value: Any, code_objects: list[types.CodeType] | None = None
) -> tuple[dict[int, object], set[str], set[str]]:
    """Return the mutable objects, by id, the globals and the non-core modules that `value` references.

    The code of the notebook functions that it references is appended to `code_objects`. The search has no
    bound, because whatever it omitted would count as not shared.
    """
    modules: set[object] = set()
    visited: dict[int, object] = {}
    global_names: set[str] = set()
    level: list[Any] = [value]
    if issubclass(type(value), type) and get_class_module(value) == "__main__":
        level += [*_list_class_members(value), *get_class_bases(value)]
    visited_class_ids: set[int] = set()
    array_type: Any = getattr(sys.modules.get("numpy"), "ndarray", ())
    while level:
        classes = set(filter(_is_searched_type, level_types := set(map(type, level))))
        metaclasses = {cls for cls in level_types if issubclass(cls, type)}
        held_classes = [item for item in level if type(item) in metaclasses] if metaclasses else []
        items = itertools.compress(level, map(classes.__contains__, map(type, level)))
        unvisited = {id(item): item for item in items if id(item) not in visited and not is_namespace(item)}
        visited |= unvisited
        level = []
        for base in itertools.chain.from_iterable(map(get_class_bases, [*classes, *held_classes])):
            if id(base) not in visited_class_ids:
                visited_class_ids.add(id(base))
                if get_class_module(base) == "__main__" and "<" not in base.__qualname__:
                    global_names.add(base.__qualname__.partition(".")[0])
                    level += _list_class_data(base)
                elif _is_anonymous_class(base):
                    level += _list_class_members(base)
        for item in unvisited.values():
            cls = type(item)
            modules.add(item.__module__ if cls is types.FunctionType else cls.__module__)
            if cls.__module__ == "__main__":
                global_names.add(cls.__qualname__.partition(".")[0])
            if cls is types.FunctionType and item.__module__ == "__main__":
                global_names |= list_global_names(item)
                if code_objects is not None:
                    code_objects.append(item.__code__)
            elif issubclass(cls, array_type):  # The garbage collector does not see what an array references.
                array = array_type.view(item, array_type)
                level += [item.base, *(array.ravel().tolist() if array.dtype.hasobject else ())]
        level += gc.get_referents(*unvisited.values())
    objects = {
        key: item
        for key, item in visited.items()
        if type(item) not in _IMMUTABLE_TYPES and not _is_stateless_definition(item)
    }
    return (
        objects,
        global_names | _list_lookup_names(visited),
        {name for name in modules if type(name) is str and not is_core(get_package(name))},
    )


def _is_searched_type(cls: type) -> bool:
    if cls in _LEAF_TYPES or issubclass(cls, type | types.ModuleType):
        return False
    return get_package(cls.__module__) not in _ENGINE_PACKAGES


def _is_anonymous_class(cls: Any) -> bool:
    """Return whether `cls` can hold data, and no module has it, as for the quantities of a pint registry."""
    if cls.__flags__ & IMMUTABLE_TYPE_FLAG:
        return False
    owner = module = sys.modules.get(get_class_module(cls))
    for name in cls.__qualname__.split("."):
        owner = inspect.getattr_static(owner, name, None)
    return owner is not cls and id(cls) not in map(id, list(getattr(module, "__dict__", {}).values()))


def _list_class_members(cls: Any) -> list[object]:
    return [
        member
        for name, member in list(vars(cls).items())
        if not issubclass(type(member), _SLOT_TYPES) and name != "_abc_impl"
    ]


def _list_class_data(cls: Any) -> list[object]:
    """Leave out the methods and Python's own attributes, which would group all holders of `cls`."""
    return [
        member
        for name, member in list(vars(cls).items())
        if not (name.endswith("__") or name == "_abc_impl" or hasattr(type(member), "__get__"))
    ]


def is_namespace(item: Any) -> bool:
    """Return whether `item` holds the globals of a module, which lead to the whole heap."""
    return type(item) is dict and ("__builtins__" in item or item is vars(builtins))


def _get_type_name(value: object) -> str:
    cls = type(value)
    package = get_package(cls.__module__)
    return cls.__name__ if package in ("builtins", "__main__") else f"{package}.{cls.__name__}"


def _create_preview(value: object) -> str:
    text = repr(value) if _has_plain_repr(value, 3) else ""
    return text if len(text) <= MAX_PREVIEW_LENGTH else text[: MAX_PREVIEW_LENGTH - 3] + "..."


def _has_plain_repr(value: Any, depth: int) -> bool:
    """Return whether `repr(value)` runs no user code and is the same in every process."""
    cls = type(value)
    if cls in (list, tuple, dict):
        items = value.items() if cls is dict else value
        return depth > 0 and all(_has_plain_repr(item, depth - 1) for item in items)
    return cls in _PREVIEWED_TYPES or (cls.__module__ == "numpy" and getattr(value, "shape", None) == ())
