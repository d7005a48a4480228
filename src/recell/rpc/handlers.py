"""The table of methods that one side of a connection serves."""

from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from typing import TYPE_CHECKING, Any

from recell.formats.errors import PermissionDeniedError
from recell.rpc.errors import ProtocolError
from recell.rpc.method import Method, Request, Response

if TYPE_CHECKING:
    from recell.rpc.connection import Connection


class HandlerTable:
    """Base of `Server` and `ConnectionPool`: both sides of a connection can serve methods."""

    def __init__(self) -> None:
        self.request_counts: Counter[str] = Counter()
        """The calls and notifications received, by method name."""
        self.check_request: Callable[[str, Connection], None] | None = None
        """If set, it is called with the method name and peer of each request, and raises to refuse it."""
        self.forwarded_method_names: set[bytes] = set()
        self._preconditions: dict[bytes, Callable[[Any, Connection], None]] = {}
        self._handlers: dict[bytes, tuple[Method[Any, Any], Callable[..., Any], Collection[str] | None]] = {}

    def register(
        self,
        method: Method[Request, Response],
        handler: "Callable[[Request, Connection], Awaitable[Response] | Response]",
        roles: Collection[str] | None = None,
        *,
        is_forwarded: bool = False,
    ) -> None:
        """Serve calls and notifications of `method` with `handler(request, peer)`, for peers in `roles`.

        A plain function runs as its message arrives. A coroutine function runs in a task of its own: tasks
        start in arrival order and are not cancelled when the peer disconnects. A `RecellError` reaches the
        caller with its type; any other exception is logged and arrives as `RemoteError`.

        Set `is_forwarded` if the handler waits for a client or a worker. Its request then leaves the server's
        memory budget on arrival, because the answer may have to wait for that budget.
        """
        if is_forwarded:
            self.forwarded_method_names.add(method.encoded_name)
        self._handlers[method.encoded_name] = (method, handler, roles)

    def set_precondition(
        self, method: Method[Request, Response], check: "Callable[[Request, Connection], None]"
    ) -> None:
        """Call `check(request, peer)` before the handler of `method`. It raises to refuse the request."""
        self._preconditions[method.encoded_name] = check

    def invoke_handler(self, method_name: bytes, body: memoryview, peer: "Connection") -> Any:
        """Authorize and decode a request, and return its handler's result or awaitable."""
        if method_name not in self._handlers:
            raise ProtocolError(f"unknown method {method_name.decode(errors='replace')!r}")
        method, handler, roles = self._handlers[method_name]
        self.request_counts[method.name] += 1
        if roles is not None and peer.identity.role not in roles:
            raise PermissionDeniedError(
                f"{method.name} requires the role {' or '.join(roles)}; "
                f"{peer.identity.user} has the role {peer.identity.role}"
            )
        if self.check_request is not None:
            self.check_request(method.name, peer)
        request = method.decode_request(body)
        if check := self._preconditions.get(method_name):
            check(request, peer)
        return handler(request, peer)
