"""What a traversal takes from the coordinator: its roots and, for a GC cycle, a new epoch and horizon."""

from msgspec.msgpack import encode

from recell.cluster.catalog_messages import ImportRecord, PinKind, Run
from recell.cluster.catalog_tables import AUDIT_EVENTS, IMPORTS, PINS, RUNS, SESSIONS
from recell.cluster.coordinator import MAX_OPERATIONS, Coordinator, Snapshot
from recell.cluster.gc import marks
from recell.cluster.gc.guard import GC_STATE_KEY, NO_SESSION_EPOCH, GcState, decode_gc_state
from recell.formats.batches import split_by_length
from recell.formats.errors import ClusterUnavailableError

KERNEL_PIN_LIFETIME = 14 * 86400.0
MAX_AUDIT_EVENTS = 10_000

_ROOT_PREFIXES = (GC_STATE_KEY, SESSIONS.prefix, RUNS.prefix, PINS.prefix, IMPORTS.prefix)


class Roots:
    """The runs, pins, imports and sessions of one coordinator snapshot."""

    def __init__(self, snapshot: Snapshot) -> None:
        self.state = decode_gc_state(snapshot.get_value(GC_STATE_KEY))
        self.pins = list(PINS.get_records(snapshot).values())
        # GC may have collected the checkpoint of a kernel's pin that a backup restored.
        intact_pins = (pin for pin in self.pins if pin.kind is PinKind.EXPORT or not pin.run.is_restored)
        self.unpruned_runs = list(RUNS.get_records(snapshot).values())
        self.runs = [*self.unpruned_runs, *(pin.run for pin in intact_pins)]
        self.imports = list(IMPORTS.get_records(snapshot).values())
        sessions = SESSIONS.get_records(snapshot).values()
        self.session_epochs = [session.epoch for session in sessions if session.epoch != NO_SESSION_EPOCH]
        self.attached_namespaces = {record.namespace for record in self.imports if record.is_attached}
        self.revision = snapshot.revision
        self.record_revisions = [
            record.revision
            for key, record in snapshot.records.items()
            if key.startswith((RUNS.prefix, PINS.prefix, IMPORTS.prefix))
        ]

    def count_unchanged_records(self, revision: int) -> int:
        """Return how many runs, pins and imports have not been written since `revision`."""
        return sum(item <= revision for item in self.record_revisions)

    def find_required_imports(self, run: Run) -> set[str]:
        """Return the namespace of `run` and those of the attached imports that it needs, with their bases."""
        required, count = {run.namespace, *self.attached_namespaces.intersection(run.required_imports)}, 0
        while count < (count := len(required)):
            for record in self.imports:
                if record.is_attached and record.namespace in required:
                    # An earlier release's record may extend any import.
                    bases = (
                        [item.namespace for item in self.imports] if record.bases is None else record.bases
                    )
                    required.update(bases)
        return required

    def needs_attached_import(self, holder: Run | ImportRecord) -> bool:
        required = holder.required_imports if isinstance(holder, Run) else ()
        return holder.namespace in self.attached_namespaces or not self.attached_namespaces.isdisjoint(
            required
        )

    def compute_horizon(self, epoch: int) -> int:
        return min([epoch, *self.session_epochs])

    def list_marks(self) -> list[marks.Mark]:
        root_marks = marks.make_blob_marks(marks.BLOB, (record.details for record in self.imports))
        # A cell entry does not name its namespace, so an import itself keeps all of its task entries alive.
        holders: list[Run | ImportRecord] = [*self.runs, *(item for item in self.imports if item.checkpoint)]
        for holder in holders:
            is_attached = self.needs_attached_import(holder)
            tag = marks.OPTIONAL_CHECKPOINT if is_attached else marks.CHECKPOINT
            root_marks.append(marks.make_content_mark(tag, holder.checkpoint, holder.namespace))
        return root_marks + [
            marks.make_content_mark(marks.OPTIONAL_CHECKPOINT, checkpoint, pin.run.namespace)
            for pin in self.pins
            for checkpoint in (pin.run.checkpoint, *pin.other_checkpoints)
        ]


async def read_roots(coordinator: Coordinator) -> Roots:
    return Roots(await coordinator.read(*_ROOT_PREFIXES))


async def begin_cycle(coordinator: Coordinator) -> Roots:
    """Increment the epoch, then read the roots and sessions in one snapshot, and publish their horizon."""
    previous = await coordinator.read(GC_STATE_KEY)
    state = decode_gc_state(previous.get_value(GC_STATE_KEY))
    epoch = state.epoch + 1
    previous = await _replace_state(coordinator, previous, GcState(epoch, state.horizon, cycle_epoch=epoch))
    roots = await read_roots(coordinator)
    roots.state = GcState(epoch, roots.compute_horizon(epoch), cycle_epoch=epoch)
    await _replace_state(coordinator, previous, roots.state)
    return roots


async def remove_expired_records(coordinator: Coordinator, now: float) -> None:
    """Remove expired sessions and kernel pins, unused imports and the oldest audit events."""
    snapshot = await coordinator.read(SESSIONS.prefix, PINS.prefix, IMPORTS.prefix, AUDIT_EVENTS.prefix)
    if snapshot.select_prefix(IMPORTS.prefix):  # Only the removal of an import depends on the runs.
        snapshot = await coordinator.read(*_ROOT_PREFIXES, AUDIT_EVENTS.prefix)
    roots = Roots(snapshot)
    runs = [*roots.runs, *(pin.run for pin in roots.pins)]
    used_namespaces = {item for run in runs for item in roots.find_required_imports(run)}
    keys = [key for key, session in SESSIONS.get_records(snapshot).items() if session.is_expired]
    keys += [
        key
        for key, pin in PINS.get_records(snapshot).items()
        if pin.kind is PinKind.KERNEL and pin.created_at + KERNEL_PIN_LIFETIME < now
    ]
    keys += [
        key for key, item in IMPORTS.get_records(snapshot).items() if item.namespace not in used_namespaces
    ]
    keys += list(AUDIT_EVENTS.get_records(snapshot))[:-MAX_AUDIT_EVENTS]
    for batch in split_by_length(keys, MAX_OPERATIONS - 1):  # A store node adds its marker to a pin's.
        conditions = {key: snapshot.get_revision(key) for key in batch}
        await coordinator.transact(conditions, dict.fromkeys(conditions))


async def _replace_state(coordinator: Coordinator, previous: Snapshot, state: GcState) -> Snapshot:
    conditions = {GC_STATE_KEY: previous.get_revision(GC_STATE_KEY)}
    snapshot = await coordinator.transact(conditions, {GC_STATE_KEY: encode(state)}, [GC_STATE_KEY])
    if snapshot is None:
        raise ClusterUnavailableError("another store node began a GC cycle")
    return snapshot
