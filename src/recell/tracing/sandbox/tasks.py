"""The start of a task in a sandbox."""

from recell.formats.content import ContentStore
from recell.formats.records import load_record
from recell.formats.trace import Effects, View
from recell.tracing.files.digests import DigestIndex, FileDigests


def prepare_task(view: View, store: ContentStore, index: DigestIndex) -> None:
    """Give the running task the private files of its client. Raises RecellError if it has no sandbox."""
    from recell.tracing.outputs.effects import install_effects
    from recell.tracing.sandbox.files import send_command
    from recell.tracing.sandbox.protocol import Command

    assert view.sandbox
    files = load_record(store, view.sandbox.initial_files, Effects).files
    install_effects(files, view, store, FileDigests(index))
    send_command(Command.BEGIN)
