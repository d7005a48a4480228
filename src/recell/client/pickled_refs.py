"""Keeps a `put` value or a File that another pickler wrote where no reference is visible, as in a file.

The value becomes the result of a task of the running work. GC keeps it with that work, and an export includes
or excludes it with the work's other tasks (journal/bugs/ref-in-pickled-bytes.md).
"""

from recell.client.batch import Batch, TaskDefinition
from recell.client.file_view import FileView
from recell.execution.messages import TaskGroup
from recell.formats.content import NO_CONTENT, Content
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.tracing.scope import suspend_tracing


def publish_as_results(file_view: FileView, name: str, contents: list[Content]) -> Batch:
    """Return a finished batch of tasks called `name`, whose indexed results are `contents`."""
    fingerprints = [hash_parts(b"pickled value", content) for content in contents]
    group = TaskGroup(name, NO_CONTENT, file_view.get_task_view())
    with suspend_tracing():
        keys = (make_key(EntryKind.TASK, fingerprint) for fingerprint in fingerprints)
        file_view.store.publish(
            [(key, Entry(b"", content)) for key, content in zip(keys, contents, strict=True)]
        )
    batch = Batch(TaskDefinition(b"", group, {}), len(contents), [], {}, [], file_view.namespace)
    batch.fingerprints = fingerprints
    batch.set_results(range(len(contents)), contents)
    return batch
