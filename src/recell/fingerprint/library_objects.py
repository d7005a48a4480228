"""Variables that hold a mutable object of a library, such as `CONFIG` after `from library import CONFIG`.

Such an object is saved with its address in the library, and a kernel loads the library's own object.
A process that has no library state, as in `load_checkpoint`, loads a saved copy.
"""

import contextvars
import functools
from collections.abc import Callable, Iterable, Mapping, Set
from typing import Any, Protocol

from recell.fingerprint.context import EncodingContext, get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.environment import get_packages
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import make_call
from recell.fingerprint.task_patches import Setting, adopted_settings
from recell.formats.digest import hash_parts
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package

# The name of a module, and a path from there that only the directory interprets.
Address = tuple[str, Any]


class ObjectDirectory(Protocol):
    def find_addresses(self, objects: Mapping[int, object], root_ids: frozenset[int]) -> dict[int, Address]:
        """Return, by id, the addresses of those of `objects` that a library holds.

        `root_ids` identify the objects that are the values of variables. The owner of array memory has the
        address of the library's array in it. Raises SerializationError.
        """

    def resolve_address(self, address: Address) -> Any:
        """Return the object at `address`. Raises LookupError."""

    def find_changed_packages(self, packages: Set[str]) -> set[str]:
        """Return those of `packages` whose state notebook code has changed."""

    def list_settings(self, packages: Set[str], dependencies: Set[str]) -> list[Setting]:
        """Return the values that notebook code has assigned in `packages` and in their `dependencies`."""


_directory: ObjectDirectory | None = None
# In a script, this holds the function that lists the settings of the given packages.
script_setting_sources: list[Callable[[Set[str]], list[Setting]]] = []
# If set, it replaces the directory. It returns the object for a holder key and the copy in the payload.
copy_selector = contextvars.ContextVar[Callable[[str, Any], Any]]("copy_selector")


def set_object_directory(directory: ObjectDirectory) -> None:
    global _directory
    _directory = directory


def has_object_directory() -> bool:
    return _directory is not None


def find_changed_packages(packages: Set[str]) -> set[str]:
    """Return those of `packages` whose state notebook code has changed. A script's changes are unknown."""
    return _directory.find_changed_packages(packages) if _directory and packages else set()


def list_settings(module_names: Iterable[str], distribution_names: Iterable[str]) -> list[Setting]:
    """Return the settings that a task adopts if it uses `module_names`, which need `distribution_names`."""
    if _directory is None and not script_setting_sources:
        return list(adopted_settings.values())
    packages = set(map(get_package, module_names))
    dependencies = {package for name in distribution_names for package in get_packages(name)}
    if _directory is None:
        return script_setting_sources[0](packages | dependencies)
    return _directory.list_settings(packages, dependencies)


def encode_with_addresses(value: object, context: EncodingContext) -> Encoder:
    """As `encode_value`. A library's object in `value` costs a second pass."""
    encoder = encode_value(value, context)
    if _directory and (
        addresses := _directory.find_addresses(encoder.findings.objects, context.variable_ids)
    ):
        create = functools.partial(_AddressEncoder, addresses)
        return encode_value(value, context, create, create)
    return encoder


def load_library_object(address: Address, *copies: object) -> Any:
    if copies and (select_copy := copy_selector.get(None)):
        return select_copy(get_holder_key(address), copies[0])
    if copies and (_directory is None or get_decoding_context().is_isolated):
        return copies[0]
    if _directory is None:
        raise LookupError(f"The value refers to state of the module {address[0]}")
    return _directory.resolve_address(address)


def load_library_view(address: Address, copy: Any, offset: int, strides: tuple[int, ...]) -> Any:
    if (array := load_library_object(address, copy)) is copy:
        return copy
    return type(copy)(copy.shape, copy.dtype, array.data, offset, strides)


def _locate_view(view: Any, address: Address) -> tuple[int, tuple[int, ...]]:
    """Return the offset and strides of `view` in the array at `address`."""
    from recell.fingerprint.adapters.array_memory import get_address, get_bounds

    array = load_library_object(address)
    (start, stop), (array_start, array_stop) = get_bounds(view), get_bounds(array)
    if start < array_start or stop > array_stop or not array.flags.forc or array.dtype.hasobject:
        raise SerializationError(
            f"Cannot serialize an array that shares part of its memory with {address[0]}"
        )
    return get_address(view) - array_start, view.strides


class _AddressEncoder(Encoder):
    """Encodes each outermost object that has one of `addresses`, which are by id, after that address."""

    def __init__(self, addresses: dict[int, Address], context: EncodingContext) -> None:
        super().__init__(reduce_object, context)
        self._find_address = addresses.get
        self._is_in_copy = False

    def encode_root(self, value: Any) -> None:
        self.encode(value)

    def encode(self, value: Any) -> None:
        address = None if self._is_in_copy else self._find_address(id(value))
        layout: tuple[object, ...] = ()
        if not (address or self._is_in_copy) and type(value).__name__ == "ndarray":
            from recell.fingerprint.adapters.array_memory import find_memory_owner

            if value.size and (address := self._find_address(id(find_memory_owner(value)))):
                layout = _locate_view(value, address)
        if address is None:
            super().encode(value)
            return
        self.findings.modules.add(address[0])
        self.findings.global_names.add(get_holder_key(address))
        self._is_in_copy = True
        super().encode(
            make_call(load_library_view if layout else load_library_object, address, value, *layout)
        )
        self._is_in_copy = False


def get_holder_key(address: Address) -> str:
    """Return the entry of `global_names` that marks the variables that hold the object at `address`."""
    return f"an object of {address[0]} ({hash_parts(repr(address).encode()).hex()[:12]})"


def get_holding_module(global_name: str) -> str:
    """Return the module in a key of `get_holder_key`, or "" for any other name."""
    return global_name.partition("an object of ")[2].partition(" ")[0]
