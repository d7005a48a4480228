"""Reducers for netCDF4's read-only handles, which are opened again. A writable one is refused."""

import ctypes
import operator
import os
from typing import Any

import netCDF4

from recell.fingerprint.adapters.open_files import reduce_open_file
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, make_call, register_reducer

# NC_WRITE, NC_DISKLESS and NC_INMEMORY of netcdf.h.
_UNSAVED_MODES = 0x0001 | 0x0008 | 0x8000
_SETTERS_BY_FLAG = {
    "mask": "set_auto_mask",
    "scale": "set_auto_scale",
    "always_mask": "set_always_mask",
    "chartostring": "set_auto_chartostring",
}


@register_reducer(netCDF4.Dataset)
def _reduce_dataset(dataset: Any, encoder: Encoder) -> Reduction:
    if not dataset.isopen():
        return Reduction(create_closed_dataset, (dataset.data_model, _outline_group(dataset)))
    if _read_mode(dataset) & _UNSAVED_MODES:
        raise TypeError("it is writable or in memory")
    options = tuple(name for name in ("keepweakref", "auto_complex") if _get_field(dataset, name))
    path = reduce_open_file(dataset.filepath(), encoder)
    return Reduction(open_dataset, (path, options, _describe_group(dataset)))


def _get_field(dataset: Any, name: str) -> Any:
    """Looking up a field that this version lacks would read the attribute of that name from the file."""
    return hasattr(netCDF4.Dataset, name) and getattr(dataset, name)


def _read_mode(dataset: Any) -> int:
    """netCDF4 does not keep the mode, so it comes from the C library."""
    file_format, mode = ctypes.c_int(), ctypes.c_int()
    library = ctypes.PyDLL(vars(netCDF4)["_netCDF4"].__file__)
    status = library.nc_inq_format_extended(dataset._grpid, ctypes.byref(file_format), ctypes.byref(mode))
    return _UNSAVED_MODES if status else mode.value


def _describe_group(group: Any) -> tuple[Any, Any]:
    """Return the flags of each variable, and the same description of each subgroup."""
    if any(variable.name != name or variable.group() != group for name, variable in group.variables.items()):
        raise TypeError("its table of variables was edited")
    read_flags = operator.attrgetter(*_SETTERS_BY_FLAG)
    return (
        tuple((name, tuple(map(bool, read_flags(variable)))) for name, variable in group.variables.items()),
        tuple((name, _describe_group(child)) for name, child in group.groups.items()),
    )


def open_dataset(path: str, options: tuple[str, ...], description: tuple[Any, Any]) -> Any:
    keywords: dict[str, Any] = dict.fromkeys(options, True)
    dataset = netCDF4.Dataset(path, **keywords)
    _configure_group(dataset, *description)
    return dataset


def _configure_group(group: Any, variables: Any, children: Any) -> None:
    opened = dict(group.variables)
    group.variables.clear()
    for name, flags in variables:
        group.variables[name] = opened[name]
        for setter_name, flag in zip(_SETTERS_BY_FLAG.values(), flags, strict=True):
            getattr(opened[name], setter_name)(flag)
    for name, description in children:
        _configure_group(group.groups[name], *description)


def _outline_group(group: Any) -> tuple[Any, ...]:
    """Return what a closed `group` still has: the names of its members, and each variable's type and rank."""
    if not all(variable._isprimitive or variable.dtype is str for variable in group.variables.values()):
        raise TypeError("it is closed and has variables of user-defined types")
    return (
        tuple(group.dimensions),
        tuple((name, variable.dtype, variable.ndim) for name, variable in group.variables.items()),
        tuple((name, _outline_group(child)) for name, child in group.groups.items()),
    )


def create_closed_dataset(data_model: Any, outline: tuple[Any, ...]) -> Any:
    # No file can have this path, and a diskless dataset creates none.
    with netCDF4.Dataset(f"{os.devnull}/closed", "w", format=data_model, diskless=True) as dataset:
        _add_members(dataset, outline, ())
    return dataset


def _add_members(group: Any, outline: tuple[Any, ...], outer_dimensions: tuple[str, ...]) -> None:
    dimensions, variables, children = outline
    for name in dimensions:
        group.createDimension(name, 1)
    for name, dtype, rank in variables:
        group.createVariable(name, dtype, (dimensions or outer_dimensions)[:1] * rank)
    for name, child in children:
        _add_members(group.createGroup(name), child, dimensions or outer_dimensions)


@register_reducer(netCDF4.Group, netCDF4.Variable, netCDF4.Dimension)
def _reduce_member(member: Any, encoder: Encoder) -> Reduction:
    parent = member.parent if type(member) is netCDF4.Group else member.group()
    table_name = f"{type(member).__name__.lower()}s"
    (name,) = (name for name, item in getattr(parent, table_name).items() if item is member)
    return make_call(operator.getitem, make_call(getattr, parent, table_name), name)
