"""Keeps a `put` value whose Ref another pickler wrote where no reference is visible, as in a file.

The value becomes the result of a task of the running work. GC keeps it with that work, and an export includes
or excludes it with the work's other tasks (journal/bugs/ref-in-pickled-bytes.md).
"""

from recell.client.batch import Batch, TaskDefinition
from recell.client.session import get_session
from recell.execution.messages import TaskGroup
from recell.formats.content import NO_CONTENT, Content
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.tracing.scope import suspend_tracing


def retain_pickled_values(name: str, contents: list[Content]) -> None:
    """Add `contents` to the tasks of the running cell or task, under `name`."""
    session, fingerprints = get_session(), [hash_parts(b"pickled value", content) for content in contents]
    group = TaskGroup(name, NO_CONTENT, session.file_view.get_task_view())
    with suspend_tracing():
        keys = (make_key(EntryKind.TASK, fingerprint) for fingerprint in fingerprints)
        session.store.publish(
            [(key, Entry(b"", content)) for key, content in zip(keys, contents, strict=True)]
        )
    batch = Batch(TaskDefinition(b"", group, {}), len(contents), [], {}, [], session.namespace)
    batch.fingerprints = fingerprints
    batch.set_results(range(len(contents)), contents)
    session.submitter.add_batch(batch)
