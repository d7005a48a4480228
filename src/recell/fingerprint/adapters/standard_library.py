"""Reducers for the standard library. Classes are named by string so that nothing is imported."""

import gc
import io
import operator
import os
import pickle
import sys
import types
import typing
import weakref
from typing import Any, NoReturn

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.instance_state import find_pickling_base, has_trusted_pickle
from recell.fingerprint.local_references import reduce_extension_reference
from recell.fingerprint.modules import find_attribute, is_user_module
from recell.fingerprint.registry import (
    NEW_OBJECT,
    Reduction,
    Reference,
    Sharing,
    make_call,
    reduce_by_protocol,
    reduce_immutable,
    reduce_unchecked,
    register_reducer,
)
from recell.fingerprint.shell_streams import STREAM_NAMES, get_shell_stream

register_reducer(
    complex,
    range,
    slice,
    types.GenericAlias,
    types.UnionType,
    types.MethodDescriptorType,
    types.MethodWrapperType,
    types.WrapperDescriptorType,
    types.MemberDescriptorType,
    "_collections._tuplegetter",
    "collections._tuplegetter",
    "datetime.date",
    "datetime.datetime",
    "datetime.time",
    "datetime.timedelta",
    "datetime.timezone",
    "decimal.Decimal",
    "fractions.Fraction",
    "operator.attrgetter",
    "operator.itemgetter",
    "re.Pattern",
    "recell.formats.arguments.InputSlot",
    "uuid.UUID",
    "zoneinfo.ZoneInfo",
)(reduce_immutable)
register_reducer(
    "logging.Logger", "pathlib.PurePath", "pathlib._local.PurePath", "typing._Final", subclasses=True
)(reduce_immutable)


def register_singletons(cls: type | str, *references: Reference) -> None:
    """Encode the instances of `cls` at `references`, which are process state, by reference."""

    @register_reducer(cls)
    def reduce_singleton(value: object, encoder: Encoder) -> Reduction | Reference:
        return _find_singleton(value, references) or reduce_by_protocol(value)


def _find_singleton(value: object, references: typing.Iterable[Reference]) -> Reference | None:
    return next((reference for reference in references if find_attribute(*reference) is value), None)


register_singletons("random.Random", Reference("random", "_inst"))
register_singletons(
    "dataclasses._FIELD_BASE",
    *(Reference("dataclasses", name) for name in ("_FIELD", "_FIELD_CLASSVAR", "_FIELD_INITVAR")),
)


@register_reducer("os._Environ", subclasses=True)
def _reduce_environ(value: object, encoder: Encoder) -> Reference:
    return Reference("os", "environb" if value is os.environb else "environ")


@register_reducer("concurrent.futures._base.Future")
def _reduce_future(value: Any, encoder: Encoder) -> Reduction | Reference:
    """A future that has a result and no waiter or callback is data. Any other one fails by its lock."""
    if value._state != "FINISHED" or value._exception is not None or value._waiters or value._done_callbacks:
        return reduce_by_protocol(value)
    state = {name: item for name, item in vars(value).items() if name != "_condition"}
    return Reduction(type(value), (), state)


_sentinels: dict[object, Reference | None] = {}


@register_reducer(object)
def _reduce_sentinel(value: object, encoder: Encoder) -> Reduction | Reference:
    """A bare `object()` matters only by identity, so a library's must be restored by reference."""
    if value not in _sentinels:
        if encoder.context.library_sentinels is None:
            encoder.context.library_sentinels = _find_library_sentinels()
        _sentinels[value] = encoder.context.library_sentinels.get(value)
    return _sentinels[value] or Reduction(object, ())


def declare_anonymous_sentinel(value: object) -> None:
    """Declare that no module holds the bare `object()` `value`, which saves a search of all modules."""
    _sentinels[value] = None


def _find_library_sentinels() -> dict[object, Reference]:
    # A module enters `sys.modules` again when its import ends, so the defining one comes first.
    return {
        value: Reference(module_name, name)
        for module_name, module in reversed(sys.modules.copy().items())
        if type(module) is types.ModuleType
        for name, value in reversed(vars(module).copy().items())
        if type(value) is object and module_name != "builtins" and not is_user_module(module_name)
    }


@register_reducer(BaseException, subclasses=True)
def _reduce_exception(error: Any, encoder: Encoder) -> Reduction:
    """Ignores `copyreg`, where importing Dask registers reducers that include the traceback."""
    cls: Any = type(error)
    reduction = Reduction(*error.__reduce_ex__(5))
    if cls.__reduce__ is BaseException.__reduce__ and isinstance(cls.__init__, types.FunctionType):
        # The default reduction calls `cls(*error.args)`, which need not match a custom constructor.
        reduction = reduction._replace(function=NEW_OBJECT, arguments=(cls, *error.args))
    if cls.__module__ != "builtins":
        encoder.findings.unfamiliar_types.add(cls)
    if not has_trusted_pickle(cls) and encoder.context.namespace is not None:
        encoder.findings.unchecked_objects.append(error)
    return reduction._replace(state=reduction.state or None)


@register_reducer("_thread._local", subclasses=True)
def _reduce_thread_local(value: Any, encoder: Encoder) -> Reduction | Reference:
    """Saves the attributes of the calling thread, unless a subclass has a constructor or a pickle."""
    cls = type(value)
    if cls.__init__ is not object.__init__ or find_pickling_base(cls) is not object:
        return reduce_unchecked(value, encoder)
    return Reduction(type(value), (), dict(value.__dict__) or None)


@register_reducer(bytearray)
def _reduce_bytearray(value: bytearray, encoder: Encoder) -> Reduction:
    # An exported buffer would keep the user's bytearray from being resized.
    return Reduction(bytearray, (pickle.PickleBuffer(bytes(value)),))


@register_reducer(memoryview)
def _reduce_memoryview(value: memoryview, encoder: Encoder) -> Reduction:
    if not value.readonly and encoder.context.namespace is not None:
        raise TypeError("a writable view cannot be reattached to its buffer")
    data = bytes(value) if value.readonly else bytearray(value)
    return Reduction(restore_memoryview, (data, value.format, value.shape))


def restore_memoryview(data: bytes, item_format: Any, shape: tuple[int, ...]) -> Any:
    return memoryview(data).cast(item_format, shape) if data else memoryview(data)


_IMMUTABLE_TYPE_FLAG = 1 << 8


@register_reducer(types.MethodType)
def _reduce_method(method: types.MethodType, encoder: Encoder) -> Reduction:
    owner, name = method.__self__, getattr(method, "__name__", "")
    cls = owner if isinstance(owner, type) else type(owner)
    attribute = getattr(owner, name, None) if hasattr(cls, name) else None
    # The instance may be unfinished when this loads, so only the class's attribute can be looked up.
    if not isinstance(owner, type) and name in getattr(owner, "__dict__", ()):
        attribute = None
    # A class that is being built may lack the attribute when this loads. One that is written in C has it.
    is_complete = not encoder.is_building_class or bool(cls.__flags__ & _IMMUTABLE_TYPE_FLAG)
    if getattr(attribute, "__func__", None) is method.__func__ and is_complete:
        return make_call(getattr, owner, name)
    return make_call(types.MethodType, method.__func__, owner)


@register_reducer(types.BuiltinMethodType)
def _reduce_builtin(function: Any, encoder: Encoder) -> Reduction | Reference:
    reduction = reduce_immutable(function, encoder)
    if isinstance(reduction, Reference) and is_user_module(reduction.module_name):
        return reduce_extension_reference(reduction.module_name, reduction) or reduction
    return reduction


@register_reducer(classmethod, staticmethod)
def _reduce_method_decorator(value: Any, encoder: Encoder) -> Reduction:
    return make_call(type(value), value.__func__)


@register_reducer(property)
def _reduce_property(value: property, encoder: Encoder) -> Reduction:
    return make_call(property, value.fget, value.fset, value.fdel, value.__doc__)


@register_reducer("functools.cached_property")
def _reduce_cached_property(value: Any, encoder: Encoder) -> Reduction:
    return Reduction(type(value), (value.func,), {"attrname": value.attrname}, sharing=Sharing.IGNORED)


@register_reducer(types.GetSetDescriptorType, types.ClassMethodDescriptorType)
def _reduce_descriptor(value: Any, encoder: Encoder) -> Reduction:
    return make_call(operator.getitem, make_call(vars, value.__objclass__), value.__name__)


@register_reducer(types.MappingProxyType)
def _reduce_mapping_proxy(value: Any, encoder: Encoder) -> Reduction:
    return make_call(types.MappingProxyType, gc.get_referents(value)[0] if value else {})


@register_reducer(
    *(f"builtins.{cls}_{view}" for cls in ("dict", "odict") for view in ("keys", "values", "items"))
)
def _reduce_dict_view(view: Any, encoder: Encoder) -> Reduction:
    method_name = type(view).__name__.partition("_")[2]
    return make_call(call_method, gc.get_referents(view)[0], method_name)


def call_method(value: object, method_name: str) -> Any:
    return getattr(value, method_name)()


@register_reducer(weakref.ref)
def _reduce_weak_reference(reference: Any, encoder: Encoder) -> Reduction:
    return make_call(weakref.ref, set() if reference() is None else reference())


@register_reducer(weakref.WeakKeyDictionary, weakref.WeakValueDictionary)
def _reduce_weak_mapping(mapping: Any, encoder: Encoder) -> Reduction:
    return Reduction(type(mapping), (), dict_items=list(mapping.items()))


@register_reducer(weakref.WeakSet)
def _reduce_weak_set(items: Any, encoder: Encoder) -> Reduction:
    return Reduction(weakref.WeakSet, (), set(items), state_setter=weakref.WeakSet.update)


@register_reducer(typing.TypeVar)
def _reduce_type_variable(value: Any, encoder: Encoder) -> Reduction | Reference:
    reference = Reference(value.__module__, value.__name__)
    if not is_user_module(value.__module__) and find_attribute(*reference) is value:
        return reference
    options = tuple((name, getattr(value, f"__{name}__")) for name in ("bound", "covariant", "contravariant"))
    arguments = (value.__name__, value.__constraints__, options)
    return Reduction(create_type_variable, arguments, sharing=Sharing.PRESERVED)


def create_type_variable(name: str, constraints: tuple[Any, ...], options: Any) -> Any:
    create: Any = typing.TypeVar
    return create(name, *constraints, **dict(options))


@register_reducer(typing.ForwardRef)
def _reduce_forward_reference(value: typing.ForwardRef, encoder: Encoder) -> Reduction:
    return make_call(typing.ForwardRef, value.__forward_arg__)


@register_reducer("_io._IOBase", subclasses=True)
def _reduce_stream(stream: Any, encoder: Encoder) -> Reduction | Reference:
    """A closed file is restored without touching the file system. An open one is refused."""
    for name in STREAM_NAMES:
        if encoder.context.namespace is None and stream is getattr(sys, name):
            return Reference("sys", name)
        if stream is get_shell_stream(name):
            return make_call(get_shell_stream, name)
    if type(stream).__module__ in sys.stdlib_module_names and stream.closed:
        is_text = isinstance(stream, io.TextIOBase)
        path = reduce_path(getattr(stream, "name", None))
        return make_call(create_closed_file, path, getattr(stream, "mode", None), is_text)
    # The pickle of a buffer distinguishes an empty dictionary from one not yet created.
    getattr(stream, "__dict__", None)
    if not has_trusted_pickle(type(stream)):
        return reduce_unchecked(stream, encoder)
    return reduce_by_protocol(stream)


def create_closed_file(name: object, mode: object, is_text: bool) -> io.IOBase:
    stream = io.StringIO() if is_text else io.BytesIO()
    vars(stream).update(name=name, mode=mode)
    stream.close()
    return stream


@register_reducer("weakref.finalize", "tempfile._TemporaryFileCloser", "subprocess.Popen")
def _refuse_resource(value: object, encoder: Encoder) -> NoReturn:
    raise TypeError("it owns a resource that ends with this process")


@register_reducer(os.stat_result)
def _reduce_status(status: os.stat_result, encoder: Encoder) -> Reduction | Reference:
    if encoder.context.namespace is not None:
        raise TypeError("the file's status may have changed by the time it is restored")
    return reduce_immutable(status, encoder)


@register_reducer(types.SimpleNamespace)
def _reduce_namespace(namespace: Any, encoder: Encoder) -> Reduction | Reference:
    if encoder.context.namespace is not None and encoder.is_attribute_dict_shared(vars(namespace)):
        raise TypeError("another value holds its `__dict__`, which cannot be assigned")
    return Reduction(types.SimpleNamespace, (), dict(vars(namespace)))
