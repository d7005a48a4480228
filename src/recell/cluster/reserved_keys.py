"""Refuses requests that would write the index records which only their own primary may write.

A forged mark could make GC delete live data, a forged change log could hide a loss, and a retired entry keeps
the blobs that a running session has used. The peer's role is no criterion,
because a store node uses its own credential for exchanges and forwarded requests. Other store
nodes send marks with `gc.add_marks`, which requires their role and is never forwarded.
"""

from collections.abc import Iterable

from recell.cluster import store_messages as messages
from recell.formats.entry import EntryKind, Key
from recell.formats.errors import PermissionDeniedError
from recell.rpc.handlers import HandlerTable

_RESERVED_KINDS = {
    bytes([kind]): kind for kind in (EntryKind.GC_MARKS, EntryKind.CHANGE_LOG, EntryKind.RETIRED)
}


def protect_reserved_keys(server: HandlerTable) -> None:
    server.set_precondition(messages.PUBLISH, lambda request, _: _check_keys(key for key, _ in request.items))
    server.set_precondition(messages.SWAP, lambda request, _: _check_keys(swap[0] for swap in request.swaps))
    server.set_precondition(
        messages.ARCHIVE,
        lambda request, _: _check_keys(
            key for item in request.archivals for key in (item.key, *item.link_keys.values())
        ),
    )


def _check_keys(keys: Iterable[Key]) -> None:
    for key in keys:
        if kind := _RESERVED_KINDS.get(key[:1]):
            raise PermissionDeniedError(
                f"Only a store node writes its own {kind.name} records, such as {key.hex()}"
            )
