"""What this process is doing with input files, for the progress line."""

import contextlib
from collections.abc import Iterator

_descriptions: list[str] = []


@contextlib.contextmanager
def report_activity(verb: str, file_count: int, detail: str = "") -> Iterator[None]:
    description = f"{verb} {file_count:,} input file{'s' * (file_count != 1)}{detail}"
    _descriptions.append(description)
    try:
        yield
    finally:
        _descriptions.remove(description)


def describe_file_activity() -> str:
    """Return a phrase such as "checking 40,000 input files", or "" if there is no such work."""
    return "".join(_descriptions[-1:])
