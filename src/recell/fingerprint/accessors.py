"""The accessors, such as `dataset.rio`, that code registers on the classes of pandas and xarray."""

from collections.abc import Iterator, Set
from typing import NamedTuple

from recell.fingerprint.modules import find_attribute

ACCESSOR_OWNERS = {"pandas": ("DataFrame", "Index", "Series"), "xarray": ("DataArray", "Dataset", "DataTree")}


class RegisteredAccessor(NamedTuple):
    """The class `owner_name` of `package` has `descriptor` as its attribute `name`."""

    package: str
    owner_name: str
    name: str
    descriptor: object
    defining_module: str


def find_accessors(attribute_names: Set[str]) -> Iterator[RegisteredAccessor]:
    """Yield the accessors of the imported packages that have one of `attribute_names`, in a fixed order."""
    for package, owner_names in ACCESSOR_OWNERS.items():
        for owner_name in owner_names:
            attributes = getattr(find_attribute(package, owner_name), "__dict__", {})
            for name in sorted(attributes.keys() & attribute_names):
                if (accessor := getattr(attributes[name], "_accessor", None)) is not None:
                    yield RegisteredAccessor(package, owner_name, name, attributes[name], accessor.__module__)
