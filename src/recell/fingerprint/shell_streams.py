"""The streams that a notebook's shell provides, which `sys` no longer has once a cell has replaced them."""

import sys

STREAM_NAMES = ("stdout", "stderr", "stdin")

shell_streams: dict[str, object] = {}


def get_shell_stream(name: str) -> object:
    return shell_streams.get(name) or getattr(sys, name)
