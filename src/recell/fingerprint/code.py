"""Canonical code objects, and the sidecar that holds what they leave out.

A canonical code object has no file name and no positions. The sidecar has the original code and its
source, for tracebacks and `inspect`. It is stored beside a payload and is part of no identity.
"""

import contextlib
import functools
import importlib
import linecache
import marshal
import pickle
import sys
import types
import weakref
from typing import Any

import msgspec

from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.context import EncodingContext, Findings, get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.environment import PYTHON_VERSION, is_library_path
from recell.fingerprint.loaded_code import code_listeners
from recell.fingerprint.registry import (
    Reducer,
    Reduction,
    Reference,
    make_call,
    reduce_immutable,
    register_reducer,
)
from recell.fingerprint.source_code import (
    is_script_path,
    loaded_script_paths,
    normalize_layout,
    remove_docstring,
)
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import SerializationError

_FIELDS = (
    "co_argcount",
    "co_posonlyargcount",
    "co_kwonlyargcount",
    "co_nlocals",
    "co_stacksize",
    "co_flags",
    "co_code",
    "co_consts",
    "co_names",
    "co_varnames",
    "co_name",
    "co_qualname",
    "co_exceptiontable",
    "co_freevars",
    "co_cellvars",
)
_POSITION_FIELDS = ("co_filename", "co_firstlineno", "co_linetable")
_TEMPLATE = compile("", "<saved code>", "exec")
# Line table entry: one code unit, on the same line as the previous one, with no columns.
_SAME_LINE_ENTRY = b"\xe8\x00"

# The code that this process has loaded, by encoding. It is a cache and may be cleared.
decoded_code: dict[bytes, types.CodeType] = {}

_encodings: "weakref.WeakKeyDictionary[types.CodeType, bytes]" = weakref.WeakKeyDictionary()


class _Sidecar(msgspec.Struct, array_like=True):
    python_version: str
    code_objects: dict[Digest, bytes]
    sources: dict[str, str]
    submodules: list[str]
    # Those of `sources` that were a script, whose code is normalized differently.
    script_paths: list[str] = []


class BareCode(msgspec.Struct):
    """Encodes as the function `code` would without its docstring."""

    code: types.CodeType


def encode_code(code: types.CodeType) -> bytes:
    """Return the canonical encoding of `code`."""
    if (encoding := _encodings.get(code)) is None:
        normalized = code if is_library_path(code.co_filename) else normalize_layout(code)
        encoding = _encodings[code] = _encode_fields(normalized)
    return encoding


@functools.lru_cache(maxsize=1024)
def encode_bare_code(code: types.CodeType) -> bytes | None:
    """Return the encoding that the function `code` would have without its docstring, if it has one."""
    bare_code = remove_docstring(code)
    return bare_code and _encode_fields(bare_code)


@register_reducer(types.CodeType)
def _reduce_code(code: types.CodeType, encoder: Encoder) -> Reduction:
    encoder.findings.code_objects.append(code)
    return make_call(restore_code, PYTHON_VERSION, encode_code(code))


@register_reducer(BareCode)
def _reduce_bare_code(bare: BareCode, encoder: Encoder) -> Reduction:
    encoder.findings.code_objects.append(bare.code)
    return make_call(restore_code, PYTHON_VERSION, encode_bare_code(bare.code))


def restore_code(python_version: str, encoding: bytes) -> types.CodeType:
    if python_version != PYTHON_VERSION:
        raise SerializationError(f"Cannot load Python {python_version} bytecode in Python {PYTHON_VERSION}")
    canonical = _decode_fields(encoding)
    original = get_decoding_context().code_objects.get(hash_parts(encoding))
    for listener in code_listeners:
        listener.add_code(original or canonical)
    if original is None:
        return canonical
    if original not in _encodings:
        for nested, nested_canonical in zip(iterate_code(original), iterate_code(canonical), strict=True):
            _encodings[nested] = _encode_fields(nested_canonical)
    return original


def build_code(*values: Any) -> types.CodeType:
    fields = dict(zip(_FIELDS, values, strict=True))
    return _TEMPLATE.replace(co_linetable=_SAME_LINE_ENTRY * (len(fields["co_code"]) // 2), **fields)


def encode_sidecar(findings: Findings, submodules: list[str]) -> bytes:
    """Return the sidecar for the code in `findings`. Loading it imports `submodules`."""
    if not findings.code_objects and not submodules:
        return b""
    code_objects = {hash_parts(encode_code(code)): _dump_original(code) for code in findings.code_objects}
    file_names = sorted({code.co_filename for code in findings.code_objects})
    sources = {name: "".join(linecache.getlines(name)) for name in file_names if not is_library_path(name)}
    scripts = list(filter(is_script_path, sources))
    return msgspec.msgpack.encode(_Sidecar(PYTHON_VERSION, code_objects, sources, submodules, scripts))


def read_sidecar_sources(data: bytes) -> dict[str, str]:
    """Return the source texts of a sidecar by file name, without loading its code."""
    return msgspec.msgpack.decode(data, type=_Sidecar).sources if data else {}


def replace_sidecar_sources(data: bytes, sources: dict[str, str]) -> bytes:
    sidecar = msgspec.msgpack.decode(data, type=_Sidecar)
    return msgspec.msgpack.encode(msgspec.structs.replace(sidecar, sources=sources))


def load_sidecar(data: bytes) -> dict[Digest, types.CodeType]:
    """Register the sidecar's sources with linecache, and return its code by digest of the encoding."""
    if not data:
        return {}
    sidecar = msgspec.msgpack.decode(data, type=_Sidecar)
    for name in sidecar.submodules:
        if name not in sys.modules:
            with contextlib.suppress(ImportError):
                importlib.import_module(name)
    if sidecar.python_version != PYTHON_VERSION:
        return {}
    loaded_script_paths.difference_update(sidecar.sources)
    loaded_script_paths.update(sidecar.script_paths)
    for name, source in sidecar.sources.items():
        if source:
            linecache.cache[name] = (len(source), None, source.splitlines(keepends=True), name)
    return {digest: _load_original(code) for digest, code in sidecar.code_objects.items()}


if sys.version_info < (3, 14):
    _load_original = marshal.loads

    def _dump_original(code: types.CodeType) -> bytes:
        return marshal.dumps(code, 2)  # Later versions have references, which depend on reference counts.

else:
    _load_original = pickle.loads

    def _dump_original(code: types.CodeType) -> bytes:
        """Version 2 of marshal cannot write a slice, which may now be a constant."""
        return _encode_fields(code, _reduce_with_positions)


def build_original_code(*values: Any) -> types.CodeType:
    return _TEMPLATE.replace(**dict(zip(_FIELDS + _POSITION_FIELDS, values, strict=True)))


def _reduce_with_positions(value: Any, encoder: Encoder) -> Reduction | Reference:
    if isinstance(value, types.CodeType):
        return make_call(build_original_code, *(getattr(value, name) for name in _FIELDS + _POSITION_FIELDS))
    return _reduce_constant(value, encoder)


def _reduce_constant(value: Any, encoder: Encoder) -> Reduction | Reference:
    if isinstance(value, types.CodeType):
        return make_call(build_code, *(getattr(value, name) for name in _FIELDS))
    if callable(value):
        return Reference(value.__module__, value.__qualname__)
    return reduce_immutable(value, encoder)


def _encode_fields(code: types.CodeType, reduce: Reducer = _reduce_constant) -> bytes:
    encoder = Encoder(reduce, EncodingContext(sorts_sets=True))
    encoder.encode(code)
    return bytes(encoder.build_payload().frames[0])


def _decode_fields(encoding: bytes) -> types.CodeType:
    if encoding not in decoded_code:
        decoded_code[encoding] = pickle.loads(encoding)
    return decoded_code[encoding]
