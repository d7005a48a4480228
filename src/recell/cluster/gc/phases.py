"""What each phase of a traversal does with one partition."""

from recell.cluster.gc import marks
from recell.cluster.gc.inventory import Category
from recell.cluster.gc.messages import PartitionResult, Phase, Purpose
from recell.cluster.gc.scan import Scanner
from recell.cluster.gc.stamp_transfer import fetch_stamps
from recell.cluster.gc.sweep import Sweeper
from recell.cluster.gc.tracing import Tracer
from recell.cluster.gc.traversal import Traversal
from recell.cluster.gc.verification import Verifier

# Counts the checkpoints, task trees and cell records whose references could not be followed.
MISSING_RECORDS = "missing_records"
# Counts the partitions in which nothing could be deleted, because their primary lacks the stamps.
UNSWEPT_PARTITIONS = "unswept_partitions"
# Counts the nodes that were too busy for a compaction which would free little.
POSTPONED_COMPACTIONS = "postponed_compactions"
SWEPT_CATEGORIES = {
    Phase.SWEEP_CELL_ENTRIES: Category.CELL_ENTRIES,
    Phase.SWEEP_TASK_ENTRIES: Category.TASK_ENTRIES,
    Phase.SWEEP_BLOBS: Category.BLOBS,
}


async def run_partition_phase(traversal: Traversal, phase: Phase, index: int) -> PartitionResult:
    """The result holds once the caller has committed `traversal`."""
    if phase is Phase.VERIFY:
        return await Verifier(traversal, index).verify_storage()
    partition, plan = traversal.get_partition(index), traversal.plan
    if phase is Phase.DISCARD_MARKS:
        await traversal.discard_marks(partition)
        return PartitionResult()
    await traversal.load_partition(partition)
    if phase is Phase.COMPARE_REPLICAS:
        return await Verifier(traversal, index).compare_replicas()
    if phase is Phase.TRACE_ROOTS or phase is Phase.TRACE:
        if phase is Phase.TRACE and plan.purpose is Purpose.GC and not traversal.inventory.is_complete(index):
            await Scanner(traversal, partition).update_inventory()  # The former primary's barrier is lost.
        await Tracer(traversal, partition).trace_queue()
        return PartitionResult()
    if phase in SWEPT_CATEGORIES:
        await fetch_stamps(traversal.store, index)
        traversal.check_partition(partition)
    inventory = await Scanner(traversal, partition).update_inventory()
    if phase is Phase.SCAN:
        absent_marks = traversal.list_deferred_marks(partition, marks.RECORD_TAGS)
        return PartitionResult({MISSING_RECORDS: len(absent_marks)})
    sweeper = Sweeper(traversal, partition, inventory)
    await sweeper.sweep_objects(SWEPT_CATEGORIES[phase])
    if phase is Phase.SWEEP_CELL_ENTRIES:
        await sweeper.mark_parent_tasks()
    if phase is not Phase.SWEEP_BLOBS:
        traversal.release_barrier_marks()
        return PartitionResult()
    is_unswept = traversal.store.guard.get_floor(index) >= plan.horizon
    return PartitionResult({**inventory.totals, UNSWEPT_PARTITIONS: int(is_unswept)})
