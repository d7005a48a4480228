"""The description of a call in profiles and logs."""

import msgspec

from recell.execution.messages import Call
from recell.formats.content import is_stored

MAX_ARGUMENT_COUNT = 8
MAX_ARGUMENT_SIZE = 512


class CallDescription(msgspec.Struct, array_like=True, frozen=True):
    """`label` is `Call.label`. Without one, `arguments` has small inline contents, and None for others."""

    function: str
    label: str
    arguments: tuple[bytes | None, ...]


def describe_call(function: str, call: Call) -> CallDescription:
    arguments = tuple(
        item if isinstance(item, bytes) and not is_stored(item) and len(item) <= MAX_ARGUMENT_SIZE else None
        for item in (() if call.label else call.arguments[:MAX_ARGUMENT_COUNT])
    )
    return CallDescription(function, call.label, arguments)


def list_candidate_names(name: str, user: str) -> list[str]:
    """Return the run names that `name` may stand for. It may lack its `<user>/`, or be a file's path."""
    if name.endswith((".ipynb", ".py")):
        return [name, f"{user}/{name.rpartition('/')[2].rpartition('.')[0]}"]
    return [name, f"{user}/{name}"]
