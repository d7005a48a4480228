"""Finding and reading committed checkpoints. Nothing here loads a value."""

import collections
import contextlib
import os
import re
import sys
from collections.abc import Callable, Iterable

from recell.client.session import Session, start_session
from recell.cluster.catalog_messages import NotebookNotFoundError, Run, strip_nonce
from recell.formats.cached_property import cached_property
from recell.formats.checkpoint import Checkpoint, IndexedEntry
from recell.formats.content import ContentStore, get_digest
from recell.formats.entry import EntryKind
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.records import load_record, load_records
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_source import CELL_VERSION
from recell.notebook.records import CellRecord, NotebookSource
from recell.notebook.state import Origin, State

_REVISION = re.compile(r"(.+?)(?:~(\d+)|@([0-9a-f]{4,64}))")


class StoredCheckpoint:
    """The checkpoint of `run`. Its parts are fetched on first use."""

    def __init__(self, store: ContentStore, run: Run) -> None:
        self.run = run
        self.hex_digest = get_digest(run.checkpoint).hex()
        self.revision = f"{run.name}@{self.hex_digest[:12]}"
        self._store = store

    @cached_property
    def manifest(self) -> Checkpoint:
        return load_record(self._store, self.run.checkpoint, Checkpoint)

    @cached_property
    def cells(self) -> list[SavedCell]:
        entries = self.manifest.cells
        records = load_records(self._store, [entry.result for entry in entries], CellRecord)
        items: dict[object, list[IndexedEntry]] = collections.defaultdict(list)
        for item in self.manifest.index_entries:
            items[item.entry if item.kind is EntryKind.CELL else item.fingerprint].append(item)
        return [
            SavedCell(record, entry, items[record.code] + items[entry])
            for record, entry in zip(records, entries, strict=True)
        ]

    @cached_property
    def notebook(self) -> NotebookSource:
        if not self.manifest.source:
            return NotebookSource("", b"", [""] * len(self.manifest.cells))
        return load_record(self._store, self.manifest.source, NotebookSource)

    @property
    def sources(self) -> list[str]:
        return self.notebook.cells

    def report_early_release(self) -> None:
        report_early_release(self.revision, (cell.record for cell in self.cells))

    def list_cells(self, last_index: int | None = None) -> list[tuple[str, SavedCell]]:
        """Return the notebook's code cells 1 to `last_index`, or else all executions, with their sources."""
        cells, positions = list(zip(self.sources, self.cells, strict=True)), self.notebook.cell_positions
        if last_index is None:
            return cells
        cells = cells if positions is None else [cells[position] for position in positions]
        if not 1 <= last_index <= len(cells):
            detail = f"its checkpoint has {len(cells)} code cells"
            if positions is not None:
                detail += (
                    f". Cell {len(cells) + 1} had not run or was out of date in the kernel that committed it,"
                    " or had an unsaved edit; saving the notebook and %recell update in that kernel commits"
                    f" all cells. An earlier checkpoint, such as {self.run.name}~1, may have the cell; see"
                    f" `recell log {self.run.name}`"
                )
            raise InvalidInputError(f"{self.run.name} has no cell {last_index}; {detail}")
        return cells[:last_index]

    def list_notebook_cells(self) -> list[tuple[str, SavedCell]]:
        """Return the code cells in the notebook's order, also if a kernel ran them in another."""
        positions = self.notebook.cell_positions
        count = len(self.cells if positions is None else positions)
        return self.list_cells(count) if count else []

    def build_state(self, last_index: int | None = None) -> State:
        """Return the state after the cell at `last_index`, by default the last one."""
        state = State()
        for index, (_, cell) in enumerate(self.list_cells(last_index), 1):
            state = state.apply_record(cell.record, Origin(index, "", state))
        return state


def report_early_release(name: str, records: Iterable[CellRecord]) -> None:
    """Print a notice to stderr if a release with known wrong answers saved one of the `records`."""
    if any(record.cell_version < CELL_VERSION for record in records):
        print(
            f"recell: {name} has cells that predate the fixes of wrong and stale answers in this release; "
            "`recell run` without --from-cell executes them again",
            file=sys.stderr,
        )


def get_default_name(session: Session, notebook_path: str) -> str:
    return f"{session.user}/{os.path.splitext(os.path.basename(notebook_path))[0]}"


def start_notebook_session(path: str, name: str | None, *, is_deferred: bool = False) -> tuple[Session, str]:
    """Start a session in the directory of the notebook at `path`, and return it with the resolved `name`."""
    session = start_session(os.path.realpath(os.path.dirname(os.path.abspath(path))), is_deferred=is_deferred)
    return session, get_default_name(session, path) if name is None else name


def check_plain_name(name: str) -> None:
    if _REVISION.fullmatch(name):
        raise InvalidInputError(
            f"The name {name!r} ends like a revision (~N or @DIGEST); pass another --name"
        )


def resolve_namespace(session: Session, namespace: str) -> str:
    """Return the whole namespace of the import that a notebook's `namespace` names, if there is one."""
    imports = session.store.run(session.catalog.list_imports()) if namespace else []
    matches = [item for item in imports if namespace in (strip_nonce(item.namespace), item.digest)]
    if len(matches) > 1:  # `cluster restore` also adds deleted imports, whose results may be collected.
        heads = [session.store.run(session.catalog.get_head(item.name)) for item in matches]
        used_namespaces = {head.namespace for head in heads if head}
        matches = [item for item in matches if item.namespace in used_namespaces] or matches
    return min((item.namespace for item in matches), default=namespace)


async def fetch_head(session: Session, name: str) -> Run | None:
    """Return the last run of `name`, whose manifest then takes no round trip."""
    head, blobs = await session.catalog.get_head_and_manifest(name)
    session.store.contents.keep_blobs(blobs)
    return head


def find_previous_run(session: Session, head: Run | None, namespace: str) -> Run | None:
    """Return `head`, or else the last run of the import whose namespace the notebook carries."""
    imports = session.store.run(session.catalog.list_imports()) if namespace and not head else []
    import_name = next((record.name for record in imports if record.namespace == namespace), None)
    return session.store.run(session.catalog.get_head(import_name)) if import_name else head


def select_namespace(
    session: Session, head: Run | None, name: str, namespace: str, on_notice: Callable[[str], None]
) -> str:
    """Return the namespace for a notebook that carries `namespace` and runs as `name`, after `head`."""
    head_namespace = head.namespace if head else ""
    if head and head_namespace and not namespace:
        return _find_own_namespace(session, head)
    if head_namespace in ("", namespace):
        return namespace
    names = {record.namespace: record.name for record in session.store.run(session.catalog.list_imports())}
    if names.get(head_namespace) == name == names.get(namespace, name):
        on_notice(f"Using the bundle that was last imported as {name}, not the one that wrote this notebook")
        return head_namespace
    return namespace


def _find_own_namespace(session: Session, head: Run) -> str:
    """Return the namespace of the last import or plain run. A continuation has that of its checkpoint."""
    with contextlib.suppress(ContentMissingError):
        for run in session.store.run(session.catalog.get_log(head.name)):
            if run.run_id == run.namespace or not StoredCheckpoint(session.store, run).notebook.continuation:
                return run.namespace
    return head.namespace


def find_complete_checkpoint(session: Session, name: str) -> StoredCheckpoint:
    """Return the checkpoint of the last run of `name` that did not end early, or else that of the last."""
    head = find_checkpoint(session, name)
    runs = session.store.run(session.catalog.get_log(head.run.name)) if head.run.describe_early_end() else []
    return next((StoredCheckpoint(session.store, run) for run in runs if not run.describe_early_end()), head)


def find_checkpoint(session: Session, revision: str) -> StoredCheckpoint:
    """Return the checkpoint `NAME`, `NAME~N` (N runs before the last) or `NAME@DIGEST_PREFIX`.

    A NAME that does not exist is also tried as `<user>/NAME`. Raises NotebookNotFoundError.
    """
    candidates = [(revision, "", "")]
    if match := _REVISION.fullmatch(revision):
        candidates.append((match[1], match[2] or "", match[3] or ""))
    for name, offset, prefix in [
        *candidates,
        *((f"{session.user}/{name}", *rest) for name, *rest in candidates),
    ]:
        head = session.store.run(session.catalog.get_head(name))
        if head is None:
            continue
        runs = session.store.run(session.catalog.get_log(name)) if offset or prefix else [head]
        for run in runs[int(offset or 0) :]:
            if get_digest(run.checkpoint).hex().startswith(prefix):
                return StoredCheckpoint(session.store, run)
        raise NotebookNotFoundError(f"There is no checkpoint {revision!r}; see `recell log {name}`")
    raise NotebookNotFoundError(f"There is no notebook named {revision!r}; see `recell list`")
