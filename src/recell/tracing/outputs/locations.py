"""Finding a file that a task has staged, or that a sandbox holds."""

import os

from recell.tracing.scope import state, suspend_tracing


def locate_output(path: str | os.PathLike[str]) -> str:
    """Return where an untraced thread finds `path`, which the current or latest task may have staged."""
    if state.sandbox:
        from recell.tracing.sandbox.files import locate_file

        return locate_file(os.fspath(path))
    if not state.staging_directory:
        return os.fspath(path)
    with suspend_tracing():
        from recell.tracing.outputs.staging_area import find_staged_file

        return find_staged_file(state.staging_directory, os.path.realpath(path)) or os.fspath(path)
