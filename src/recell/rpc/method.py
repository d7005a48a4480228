"""Typed method declarations, shared by callers and handlers."""

from typing import Any, Generic, TypeVar, overload

import msgspec

from recell.formats.cached_property import cached_property
from recell.rpc.errors import DECODE_ERRORS, ProtocolError

Request = TypeVar("Request")
Response = TypeVar("Response")


class Method(Generic[Request, Response]):
    """A remote procedure: `LOOKUP = Method("store.lookup", LookupRequest, list[Entry])`.

    Both types may be anything that msgspec decodes. For a union, annotate the constant:
    `FIND: Method[str, int | None] = Method("find", str, int | None)`. A `memoryview` decodes without a copy.
    """

    @overload
    def __init__(self, name: str, request_type: type[Request], response_type: type[Response]) -> None: ...
    @overload
    def __init__(
        self: "Method[Request, None]", name: str, request_type: type[Request], response_type: None
    ) -> None: ...
    @overload
    def __init__(
        self: "Method[None, Response]", name: str, request_type: None, response_type: type[Response]
    ) -> None: ...
    @overload
    def __init__(self: "Method[None, None]", name: str, request_type: None, response_type: None) -> None: ...
    @overload
    def __init__(self, name: str, request_type: object, response_type: object) -> None: ...
    def __init__(self, name: str, request_type: Any, response_type: Any) -> None:
        self.name = name
        self.encoded_name = name.encode()
        self._request_type = request_type
        self._response_type = response_type

    def __repr__(self) -> str:
        return f"Method({self.name!r})"

    def decode_request(self, body: bytes | memoryview) -> Request:
        """Raises `ProtocolError` if `body` is not a valid request."""
        request: Request = self._decode_body(self._request_decoder, body)
        return request

    def decode_response(self, body: bytes | memoryview) -> Response:
        """Raises `ProtocolError` if `body` is not a valid response."""
        response: Response = self._decode_body(self._response_decoder, body)
        return response

    @cached_property
    def _request_decoder(self) -> "msgspec.msgpack.Decoder[Any]":
        return msgspec.msgpack.Decoder(self._request_type)

    @cached_property
    def _response_decoder(self) -> "msgspec.msgpack.Decoder[Any]":
        return msgspec.msgpack.Decoder(self._response_type)

    def _decode_body(self, decoder: "msgspec.msgpack.Decoder[Any]", body: bytes | memoryview) -> Any:
        try:
            return decoder.decode(body)
        except DECODE_ERRORS as error:
            raise ProtocolError(f"malformed {self.name} message: {error}") from None
