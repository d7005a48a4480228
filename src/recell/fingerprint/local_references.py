"""References to local code that is not in the payload, and the digests that identify that code."""

import importlib
import importlib.machinery
import importlib.util
import sys
import types
from typing import Any

from recell.fingerprint.binaries import hash_local_libraries
from recell.fingerprint.code_analysis import SUBCLASSES
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, make_call
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError
from recell.formats.file_content import hash_file


def hash_definition(value: object, encoder: Encoder, namespace: dict[str, Any] | None = None) -> Digest:
    """Return a digest of `value` and all that it reaches, except the variables of `namespace`."""
    context = encoder.context
    if id(value) not in context.digests:
        sibling = encoder.create_sibling(
            EncodingContext(
                namespace,
                is_digest_only=True,
                omits_scheduling=context.omits_scheduling,
                probes=context.probes,
            )
        )
        sibling.encode(value)
        context.digests[id(value)] = (sibling.compute_digest(), sibling.findings, value)
    digest, findings, _ = context.digests[id(value)]
    encoder.findings.modules |= findings.modules
    if context.namespace is not None:
        encoder.findings.global_names |= findings.global_names & {SUBCLASSES}
    return digest


def reduce_local_reference(value: object, reference: object, encoder: Encoder) -> Reduction:
    """Reduce part of a local module to `reference`, with an encoding that changes with its code."""
    return make_call(select_first, reference, hash_definition(value, encoder))


def reduce_extension_reference(module_name: str, reference: object) -> Reduction | None:
    """If the local module `module_name` is compiled, add the digests of its file and local libraries."""
    if not (path := get_extension_path(sys.modules.get(module_name))):
        return None
    if library_digests := hash_local_libraries(path):
        reference = make_call(select_first, reference, *library_digests)
    return make_call(verify_extension, reference, module_name, hash_file(path))


def verify_extension(value: Any, module_name: str, expected_digest: bytes) -> Any:
    """Return `value`, which is from a compiled module. Unlike Python code, that is not in the payload."""
    path = get_extension_path(sys.modules.get(module_name))
    if path is None or hash_file(path) != expected_digest:
        raise SerializationError(
            f"The compiled module {module_name} at {path} differs from the one that the value or task was "
            "saved with. Use the same build on the client and the workers."
        )
    return value


def select_first(value: Any, *identity: object) -> Any:
    return value


def get_extension_path(module: types.ModuleType | None) -> str | None:
    path = getattr(module, "__file__", None) or ""
    return path if path.endswith(tuple(importlib.machinery.EXTENSION_SUFFIXES)) else None
