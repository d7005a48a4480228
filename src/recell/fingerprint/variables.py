"""Serialization of notebook variables, whose functions stay bound to the live namespace."""

import sys
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from recell.fingerprint.code import encode_sidecar, load_sidecar
from recell.fingerprint.context import DecodingContext, EncodingContext, Findings, decode_frames
from recell.fingerprint.definitions import discard_definitions
from recell.fingerprint.definitions import set_variable_resolver as set_variable_resolver
from recell.fingerprint.late_classes import adopt_module_classes, find_live_enums
from recell.fingerprint.library_objects import encode_with_addresses
from recell.fingerprint.local_references import hash_definition
from recell.fingerprint.modules import is_local_module
from recell.fingerprint.objects import create_encoder
from recell.fingerprint.verification import encode_verified
from recell.formats.content import Payload
from recell.formats.digest import Buffer
from recell.formats.errors import SerializationError


class SerializedVariables(msgspec.Struct):
    """A group of variables and what it depends on.

    `payload` aliases live arrays. `sidecar` has source positions and is part of no identity.
    `objects` has, by id, the mutable objects and owners of array memory that the group reaches, and
    `borrowed` the owners of its copy-on-write memory. Two groups are aliases if the `objects` of one
    meet the `objects` or `borrowed` of the other. `global_names` are the variables that its notebook
    functions use, and the keys of its notebook classes. `indexes` has its pandas indexes and xarray
    index coordinates in the order of the payload; they are not part of `objects`. A `normalized_pickle`
    stands for the first frame of `payload` in the identity. `foreign_bounds` are the address ranges of its
    pyarrow buffers, and of its arrays whose memory a native object holds. `label_bounds` are those of its
    indexes' `label_arrays`, and `array_uses` its other arrays.
    """

    payload: Payload
    sidecar: bytes
    objects: dict[int, object]
    borrowed: dict[int, object]
    global_names: set[str]
    has_code: bool
    modules: set[str]
    local_modules: set[str]
    indexes: list[Any]
    normalized_pickle: bytes | None
    foreign_bounds: set[tuple[int, int]]
    label_bounds: set[tuple[int, int]]
    array_uses: list[Any]
    label_arrays: list[Any]


def serialize_variables(variables: Mapping[str, object], namespace: dict[str, Any]) -> SerializedVariables:
    """Serialize `variables` together, preserving what they share. Raises SerializationError.

    Local modules and their definitions are saved by reference, with a digest of what they reach.
    """
    context = EncodingContext(namespace, frozenset(map(id, variables.values())))
    encoder = encode_verified(tuple(variables.items()), context, encode_with_addresses)
    findings = encoder.findings
    if id(namespace) in findings.objects:
        raise SerializationError("Cannot serialize a value that holds the notebook's namespace")
    for key in findings.default_ids:
        findings.objects.pop(key, None)
    local_modules = set(filter(is_local_module, findings.modules))
    for finalize in findings.finalizers:
        finalize(findings)
    payload = encoder.build_payload()
    return SerializedVariables(
        payload,
        encode_sidecar(findings, _list_submodules(findings.module_objects)),
        findings.objects,
        findings.borrowed,
        findings.global_names,
        bool(findings.code_objects or findings.classes),
        findings.modules - local_modules,
        local_modules,
        findings.indexes,
        _substitute_atoms(payload.frames[0], findings.substitutions) if findings.substitutions else None,
        _find_foreign_bounds(findings),
        _find_label_bounds(findings),
        findings.arrays,
        [use.array for use in findings.label_arrays],
    )


def deserialize_variables(
    frames: Sequence[Buffer], namespace: dict[str, Any], sidecar: bytes = b""
) -> dict[str, Any]:
    """Invert `serialize_variables`. Functions get `namespace` as their globals; it is not modified."""
    context = DecodingContext(namespace, code_objects=load_sidecar(sidecar))
    values = dict(decode_frames(frames, context))
    if live_enums := find_live_enums(context):  # A member cannot be replaced once it is loaded.
        discard_definitions(context)
        context = DecodingContext(namespace, code_objects=context.code_objects, live_enums=live_enums)
        values = dict(decode_frames(frames, context))
    adopt_module_classes(context)
    return values


def hash_class(cls: type, namespace: dict[str, Any]) -> bytes:
    """Return a digest of the present attributes of `cls`, or b"" if they cannot be serialized."""
    try:
        return hash_definition(cls, create_encoder(EncodingContext(namespace)), namespace)
    except (RuntimeError, SerializationError):
        return b""


def _find_foreign_bounds(findings: Findings) -> set[tuple[int, int]]:
    bounds = {(buffer.address, buffer.address + buffer.size) for buffer in findings.foreign_buffers}
    if findings.arrays:
        from recell.fingerprint.adapters.array_memory import get_bounds, has_foreign_owner

        bounds.update(get_bounds(use.array) for use in findings.arrays if has_foreign_owner(use.array))
    return bounds


def _find_label_bounds(findings: Findings) -> set[tuple[int, int]]:
    if not findings.label_arrays:
        return set()
    from recell.fingerprint.adapters.array_memory import get_bounds

    return {get_bounds(use.array) for use in findings.label_arrays}


def _substitute_atoms(pickle: Buffer, substitutions: dict[bytes, bytes]) -> bytes:
    """Each key of `substitutions` occurs once in `pickle`, and they are in order."""
    data, parts, position = bytes(pickle), [], 0
    for atom, replacement in substitutions.items():
        start = data.index(atom, position)
        parts += [data[position:start], replacement]
        position = start + len(atom)
    return b"".join([*parts, data[position:]])


# The names of the imported modules, and the results of `_list_submodules` for them.
_submodules: tuple[list[str], dict[frozenset[str], list[str]]] = ([], {})


def _list_submodules(package_names: set[str]) -> list[str]:
    """Return the imported public submodules, which `import a.b` makes attributes of the variable `a`."""
    if not package_names:
        return []
    global _submodules
    if (module_names := list(sys.modules)) != _submodules[0]:
        _submodules = module_names, {}
    if (key := frozenset(package_names)) not in (lists := _submodules[1]):
        prefixes = tuple(f"{name}." for name in package_names)
        lists[key] = sorted(name for name in module_names if name.startswith(prefixes) and "._" not in name)
    return lists[key]
