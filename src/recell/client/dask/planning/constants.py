"""Serializes each object that a graph embeds once, however many tasks use it."""

import functools
from typing import Any

import msgspec

from recell.client.dask.futures import Future, replace_futures
from recell.client.dask.graph.array_files import hash_file_path
from recell.client.dask.graph.costs import Kind, is_opaque_function
from recell.client.dask.graph.nodes import Constant, Graph, Operation
from recell.client.dask.layers.packed_layer import UnloadedArray
from recell.client.dask.local.library_state import check_library_state, get_packages
from recell.client.recorded_inputs import CheckpointInputs
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.files import PortablePath
from recell.fingerprint.snapshot import encode_task_value
from recell.fingerprint.verification import encode_verified
from recell.formats.arguments import replace_leaves
from recell.formats.content import Content, Payload
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError
from recell.formats.merkle import ContentTree, build_tree
from recell.tracing.scope import suspend_tracing


class CapturedConstant(msgspec.Struct, eq=False):
    """What stands for all the equal constants of a graph.

    `argument` arrives in a task as the value. If `is_function`, it is the callable itself, which
    belongs in the task's function snapshot.
    """

    argument: Any = None
    packages: frozenset[str] = frozenset()
    is_mutable: bool = False
    is_function: bool = False
    digest: Digest = b""
    path_hash: int = 0


@functools.lru_cache(maxsize=64)
def _get_stored_packages(*module_names: str) -> frozenset[str]:
    return get_packages(module_names)


def _hash_path(value: Any) -> int:
    if type(value) is UnloadedArray:
        return value.stored.path_hash
    return hash_file_path(value) if type(value) is PortablePath else 0


class ConstantTable:
    def __init__(self) -> None:
        # The session also sets how the paths in file-backed values are encoded.
        self._store = get_session().store
        self.captured: dict[Constant, CapturedConstant] = {}
        self._interned: dict[Content | Digest, CapturedConstant] = {}
        # Tasks observe the files that they read, so workers hash them and this process does not.
        self._context = EncodingContext(omits_file_states=True)
        self._unchanged_packages: set[str] = set()
        self._trees: list[ContentTree] = []

    def capture_graph(self, graph: Graph) -> list[SerializationError]:
        """Store the constants of the non-LOCAL nodes. A node with an unserializable one becomes LOCAL."""
        errors: dict[Constant, SerializationError] = {}
        operations = dict.fromkeys(node.operation for node in graph.nodes if node.kind is not Kind.LOCAL)
        failed_operations: set[Operation] = set()
        with suspend_tracing():
            for operation in operations:
                for constant in operation.constants:
                    if constant not in self.captured and constant not in errors:
                        try:
                            self.captured[constant] = self._capture_value(constant.embedded)
                            self.captured[constant].path_hash = _hash_path(constant.embedded)
                        except SerializationError as error:
                            errors[constant] = error
                    if constant in errors:
                        failed_operations.add(operation)
        if failed_operations:
            for node in graph.nodes:
                if node.operation in failed_operations:
                    node.kind = Kind.LOCAL
        if self._trees:
            self._store.put_trees(self._trees)
            self._trees = []
        return list(errors.values())

    def _capture_value(self, value: Any) -> CapturedConstant:
        if type(value) is UnloadedArray and isinstance(value.binding, CheckpointInputs):
            value = value.array  # Its frames lack the checks.
        if type(value) is UnloadedArray:
            return self._intern_payload(
                Payload(value.stored.frames), _get_stored_packages(*value.stored.modules), is_mutable=True
            )
        if replace_leaves(value, (Future, Ref, RefList), lambda leaf: None) is not value:
            return CapturedConstant(replace_futures(value))
        encoder = encode_task_value(value, self._context, encode_verified)
        findings = encoder.findings
        packages = get_packages(findings.modules)
        if "partd" in packages:
            raise SerializationError("a disk-based shuffle needs one machine; select the 'tasks' method")
        if "fsspec.implementations.memory" in findings.modules:
            raise SerializationError("memory:// files exist only in this process")
        payload = encoder.build_payload()
        is_mutable = bool(findings.objects or findings.borrowed or findings.has_mutable_code_state)
        if is_opaque_function(value):
            check_library_state(packages - self._unchanged_packages)
            self._unchanged_packages |= packages
            function = CapturedConstant(value, packages, is_mutable, is_function=True)
            function.digest = encoder.compute_digest()
            return self._interned.setdefault(function.digest, function)
        return self._intern_payload(payload, packages, is_mutable)

    def _intern_payload(
        self, payload: Payload, packages: frozenset[str], is_mutable: bool
    ) -> CapturedConstant:
        tree = build_tree(payload)
        if tree.content not in self._interned:
            if tree.nodes:
                self._trees.append(tree)
            ref = RefList.from_contents([tree.content])[0]
            self._interned[tree.content] = CapturedConstant(ref, packages, is_mutable, digest=tree.content)
        return self._interned[tree.content]
