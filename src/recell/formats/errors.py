"""Errors that cross package boundaries. Each message names its cause and needs no traceback."""


class RecellError(Exception):
    """Base class of every error that recell raises. The command line exits with status 1."""


class InvalidInputError(RecellError):
    """A file, name or option from the user is invalid. The command line exits with status 2."""


class LimitExceededError(InvalidInputError):
    """An input exceeds a documented size, nesting or rate limit."""


class FormatVersionError(InvalidInputError):
    """Stored data or a peer uses a format version that this release does not support."""


class SerializationError(RecellError):
    """A value cannot be serialized or deserialized."""


class InputChangedError(RecellError):
    """A saved lazy value needs the recorded version of a file, whose path is the argument."""

    def __str__(self) -> str:
        return (
            f"Cannot read {self.args[0]}: it is missing, or may have changed since the value that reads it "
            "was saved. Provide that input, or run the cell that opens it again"
        )


class CorruptDataError(RecellError):
    """Bytes do not match their digest or do not parse."""


class ClusterError(RecellError):
    """The cluster could not serve a request. Work that suppresses this error is volatile."""


class ClusterUnavailableError(ClusterError):
    """No replica answered before the deadline. This never means that the data is absent."""

    has_exhausted_retries = False
    """Whether this process has already retried the request for the whole retry timeout."""


class AuthenticationError(ClusterError):
    """A credential is missing, revoked, expired or issued by another cluster."""


class PermissionDeniedError(ClusterError):
    """The credential is valid but does not allow the operation."""


class StorageFullError(ClusterError):
    """A store node has no disk space for a write."""


class QuotaExceededError(ClusterError):
    """The caller's checkpoints reference more bytes than the caller's quota."""


class SessionExpiredError(ClusterError):
    """The session is unregistered or below the GC horizon, and must reconfirm what it holds."""


class ContentMissingError(ClusterError):
    """The store holds no valid copy of the contents whose root digests are `digests`."""

    def __init__(self, message: str, digests: tuple[bytes, ...] = ()) -> None:
        super().__init__(message)
        self.digests = digests
