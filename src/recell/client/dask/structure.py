"""A digest of values that ignores the keys of their Dask graphs.

Dask derives keys from the times of files, from the path at which the shell compiled a function, and from
UUIDs. Two executions of a deterministic cell therefore build graphs that differ only in their keys. Numbering
the keys in the order of their first use removes that difference, and keeps which tasks are shared.
"""

from typing import Any

from dask._task_spec import Alias, DataNode, Task, TaskRef, convert_legacy_graph
from dask.base import DaskMethodsMixin
from dask.core import flatten

from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import Reduction, Reference
from recell.formats.digest import Digest

# The attributes that describe a collection beside its graph, by the module that defines its class.
_METADATA_NAMES = {"array": ("chunks", "_meta"), "dataframe": ("divisions", "_meta"), "delayed": ("_length",)}


def hash_structure(value: object, namespace: dict[str, Any]) -> Digest:
    """It visits every task of each collection in `value`. Raises SerializationError."""
    return encode_value(value, EncodingContext(namespace), _create_encoder, _create_encoder).compute_digest()


def _create_encoder(context: EncodingContext) -> Encoder:
    return Encoder(_reduce_collection, context)


def _reduce_collection(value: Any, encoder: Encoder) -> Reduction | Reference:
    if not (issubclass(type(value), DaskMethodsMixin) and type(value).__module__.startswith("dask.")):
        return reduce_object(value, encoder)
    metadata = [
        getattr(value, name) for name in _METADATA_NAMES.get(type(value).__module__.split(".")[1], ())
    ]
    return Reduction(tuple, ([type(value), metadata, _list_tasks(value)],))


def _list_tasks(collection: Any) -> list[object]:
    """Return the indexes of the outputs of `collection`, followed by a description of each task."""
    tasks = convert_legacy_graph(dict(collection.__dask_graph__()))
    indexes: dict[Any, int] = {}
    keys: list[Any] = []

    def get_index(key: object) -> int:
        if key not in indexes:
            keys.append(key)
        return indexes.setdefault(key, len(indexes))

    def describe_node(node: Any) -> object:
        if type(node) in (Alias, TaskRef):
            return get_index(node.target if type(node) is Alias else node.key)
        if isinstance(node, Task):
            keywords = {name: describe_node(item) for name, item in node.kwargs.items()}
            return node.func, list(map(describe_node, node.args)), keywords
        return (node.value if isinstance(node, DataNode) else node,)

    outputs = list(map(get_index, flatten(collection.__dask_keys__())))
    return [outputs, *(describe_node(tasks.get(key, key)) for key in keys)]  # `keys` grows meanwhile.
