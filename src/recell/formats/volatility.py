"""The reasons why a cell or a task is volatile, that is, executes in every run.

Code that treats a reason specially tests its `kind`, never its text.
"""

import enum
import re
from collections.abc import Iterable
from typing import TYPE_CHECKING, TypeAlias

import msgspec


class VolatileKind(enum.StrEnum):
    """The values are stored. Add a kind only if code has to recognize it, and give it one of _TEMPLATES."""

    OTHER = "other"  # The subject is a description, which is only displayed.
    EXTERNAL_ACCESS = "external_access"  # As OTHER, for an access that leaves no state in the process.
    UNTRACKED_CHANGE = "untracked_change"  # As OTHER, if the work may have changed files beyond its effects.
    CONCURRENT_CHANGE = "concurrent_change"  # As EXTERNAL_ACCESS, for another process's change of an output.
    EXCEPTION = "exception"
    INTERRUPT = "interrupt"
    KILLED_PROGRAM = "killed_program"  # The subject is the name of the signal.
    RESTORATION_ERROR = "restoration_error"  # The subject is the name of the exception's class.
    UNSAVED_VARIABLE = "unsaved_variable"  # The subject is the setting of the environment variable.
    CHANGED_INPUT = "changed_input"  # Here and for MODIFIED_FILE, the subject is from `format_subject`.
    MODIFIED_FILE = "modified_file"
    CREATED_FILE = "created_file"  # Here and for the next two, the subject is an absolute path.
    INTERLEAVED_UPDATE = "interleaved_update"
    OPEN_FILE = "open_file"
    OMITTED_REPLAY = "omitted_replay"  # The subject names the libraries.
    UNSTAGED_ATTEMPT = "unstaged_attempt"
    DEVICE_ERROR = "device_error"  # The subject describes an error that a faulty disk or mount raises.
    SANDBOX_UPDATE = "sandbox_update"  # The files that a task wrote depend on their earlier content.


# Each completes the sentence "The work ...".
_TEMPLATES = {
    VolatileKind.OTHER: "{}",
    VolatileKind.EXTERNAL_ACCESS: "{}",
    VolatileKind.UNTRACKED_CHANGE: "{}",
    VolatileKind.CONCURRENT_CHANGE: "{}",
    VolatileKind.EXCEPTION: "raised an exception",
    VolatileKind.INTERRUPT: "was interrupted",
    VolatileKind.KILLED_PROGRAM: "ran a program that was killed by {}",
    VolatileKind.RESTORATION_ERROR: "received {} while a saved value was restored",
    VolatileKind.UNSAVED_VARIABLE: "set the {} to a value that is not in its source, and may be a secret",
    VolatileKind.CHANGED_INPUT: "read {}, which then changed or became unreadable",
    VolatileKind.MODIFIED_FILE: "modified {} in place",
    VolatileKind.CREATED_FILE: "created {} in place",
    VolatileKind.INTERLEAVED_UPDATE: "changed other files while it updated {} in place",
    VolatileKind.OPEN_FILE: "left {} open for writing",
    VolatileKind.OMITTED_REPLAY: "followed an omitted replay for {}",
    VolatileKind.UNSTAGED_ATTEMPT: "had to change its files in place",
    VolatileKind.DEVICE_ERROR: "continued after the error {}",
    VolatileKind.SANDBOX_UPDATE: "updated a private copy of a file",
}

IN_PLACE_KINDS = frozenset(
    {
        VolatileKind.MODIFIED_FILE,
        VolatileKind.CREATED_FILE,
        VolatileKind.INTERLEAVED_UPDATE,
        VolatileKind.UNSTAGED_ATTEMPT,
    }
)

# What releases 0.1.0 to 0.3.0 stored. These must not follow a change of _TEMPLATES. The first match counts.
_LEGACY_TASK_PATTERN = r"ran task (\S+), which (.*)"
_LEGACY_PATTERNS = {
    VolatileKind.EXCEPTION: r"raised an exception()",
    VolatileKind.INTERRUPT: r"was interrupted()",
    VolatileKind.KILLED_PROGRAM: r"ran a program that was killed by (.+)",
    VolatileKind.RESTORATION_ERROR: r"received (\S+) while a saved value was restored",
    VolatileKind.UNSAVED_VARIABLE: r"set the (.+) to a value that is not in its source, and may be a secret",
    VolatileKind.CHANGED_INPUT: r"read (.+), which then changed or became unreadable",
    VolatileKind.MODIFIED_FILE: r"modified (.+) in place",
    VolatileKind.CREATED_FILE: r"created (.+) in place",
    VolatileKind.INTERLEAVED_UPDATE: r"changed other files while it updated (.+) in place",
    VolatileKind.OPEN_FILE: r"left (.+) open for writing",
    VolatileKind.UNSTAGED_ATTEMPT: r"had to change its files in place()",
    VolatileKind.EXTERNAL_ACCESS: (
        r"((?:modified |used the network|connected to|sent a datagram|read |wrote ).*)"
    ),
}


class VolatileReason(msgspec.Struct, array_like=True, frozen=True):
    """`task_names` lead to the task that the reason is about, outermost first. The work's own has none."""

    subject: str = ""
    kind: VolatileKind = VolatileKind.OTHER
    task_names: tuple[str, ...] = ()

    def __str__(self) -> str:
        """Complete the sentence "The work ..."."""
        callers = "".join(f"ran task {name}, which " for name in self.task_names)
        return callers + _TEMPLATES[self.kind].format(self.subject)

    def attribute_to_task(self, task_name: str) -> "VolatileReason":
        """Return the reason of the work that submitted the task which had this reason."""
        return VolatileReason(self.subject, self.kind, (task_name, *self.task_names))


if TYPE_CHECKING:
    StoredReason: TypeAlias = VolatileReason
else:  # Only msgspec sees strings: a record with this type calls `decode_reason` in `__post_init__`.
    StoredReason = VolatileReason | str


def decode_reason(stored: VolatileReason | str) -> VolatileReason:
    """Convert the sentence that a release up to 0.3.0 stored."""
    if isinstance(stored, VolatileReason):
        return stored
    if match := re.fullmatch(_LEGACY_TASK_PATTERN, stored, re.DOTALL):
        return decode_reason(match[2]).attribute_to_task(match[1])
    for kind, pattern in _LEGACY_PATTERNS.items():
        if match := re.fullmatch(pattern, stored, re.DOTALL):
            return VolatileReason(match[1], kind)
    return VolatileReason(stored)


def format_reasons(reasons: Iterable[VolatileReason]) -> list[str]:
    return list(dict.fromkeys(map(str, reasons)))


def sort_reasons(reasons: Iterable[VolatileReason]) -> list[VolatileReason]:
    """Return `reasons` in the order in which they are displayed."""
    return sorted(reasons, key=str)
