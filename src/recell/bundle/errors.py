"""Errors of bundles."""

from recell.formats.errors import InvalidInputError, RecellError


class InvalidBundleError(InvalidInputError):
    """A bundle is truncated, corrupt, incomplete or unsafe."""


class BundleAccessError(RecellError):
    """This process cannot read or write a bundle's location. Another process may be able to."""


class CorruptPackError(InvalidBundleError):
    """A pack of an attached bundle is readable and has its recorded size, but fails its checksums."""
