"""Finds the errors of a faulty disk or mount that a task did not report (journal/sick-workers.md)."""

from recell.formats.file_content import hash_file
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.hooks.caught_errors import DEVICE_ERROR_NUMBERS, describe_error


def find_device_errors(paths: list[str]) -> list[VolatileReason]:
    """Read `paths` again, because a program or a native library does not report its errno."""
    reasons = []
    for path in paths:
        try:
            hash_file(path)
        except OSError as error:
            if error.errno in DEVICE_ERROR_NUMBERS:
                description = f"{describe_error(error.errno)} of {path}"
                reasons.append(VolatileReason(description, VolatileKind.DEVICE_ERROR))
    return reasons
