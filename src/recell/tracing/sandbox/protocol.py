"""What a process in a sandbox asks of its supervisor, in notes of the kind SANDBOX."""

import enum

import msgspec

from recell.tracing.recording.access_log import Write


class Command(enum.StrEnum):
    CONFIRM = "confirm"  # Do nothing. That it arrives shows that there is a sandbox.
    REVEAL = "reveal"  # Drop the private state of the note's subject, if that is a real file or link.
    DESCRIBE = "describe"  # Write a Description to the file that the subject names.
    BEGIN = "begin"  # Take the present state as the one from which changes are counted.


class Description(msgspec.Struct):
    """`entries` are all that the sandbox has in place of the real files, by physical path, parents first.

    `changes` were made since the last BEGIN, and `refusals` describe the operations that failed since then
    because a sandbox cannot represent them.
    """

    entries: list[Write]
    changes: list[Write]
    refusals: list[str]
