"""Usage accounting: the bytes that the checkpoints of each notebook and of each user reference."""

import secrets
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from recell.cluster.catalog_messages import Run
from recell.cluster.coordinator import Coordinator
from recell.cluster.gc import marks
from recell.cluster.gc.cycles import create_plan, fetch_indexed_placement
from recell.cluster.gc.driver import DriverActivity, TraversalDriver
from recell.cluster.gc.marks import Mark, MarkValue
from recell.cluster.gc.messages import Phase, Purpose, TraversalPlan, Usage, UsageReport, UserUsage
from recell.cluster.gc.progress import Progress
from recell.cluster.gc.roots import read_roots
from recell.cluster.gc.tracing import BYTE_COUNT_PREFIX
from recell.cluster.limits import (
    CORE_TIME_PREFIX,
    LIMITS_KEY,
    STORED_BYTES_KEY,
    decode_limits,
    sum_core_seconds,
)
from recell.cluster.store_service import StoreService
from recell.formats.digest import Digest, hash_parts


class UsageMeter:
    """One traversal measures every set of checkpoints that the previous measurement did not have."""

    def __init__(self, store: StoreService, coordinator: Coordinator, activity: DriverActivity) -> None:
        self._store = store
        self._coordinator = coordinator
        self._activity = activity
        self._sizes: dict[Digest, int] = {}

    async def measure_usage(self) -> UsageReport:
        placement, roots = await fetch_indexed_placement(self._store), await read_roots(self._coordinator)
        runs_by_notebook, runs_by_user = defaultdict(list), defaultdict(list)
        for run in roots.unpruned_runs:  # A run's user cannot remove the pins on it.
            runs_by_notebook[run.name].append(run)
            runs_by_user[run.user].append(run)
        root_sets: dict[Digest, list[Mark]] = {}
        # The store receives more of a checkpoint while its import is attached.
        pending_keys = set()

        def register_group(runs: Sequence[Run]) -> Digest:
            checkpoints = sorted({(run.checkpoint, run.namespace) for run in runs})
            root_marks = [marks.make_content_mark(marks.OPTIONAL_CHECKPOINT, *item) for item in checkpoints]
            key = hash_parts(b"%d" % placement.loss_version, *root_marks)
            root_sets[key] = root_marks
            if any(map(roots.needs_attached_import, runs)):
                pending_keys.add(key)
            return key

        notebooks, users = (
            [(name, len(runs), register_group(runs)) for name, runs in sorted(groups.items())]
            for groups in (runs_by_notebook, runs_by_user)
        )
        sizes = {key: self._sizes[key] for key in root_sets if key in self._sizes}
        if keys := [key for key in root_sets if key not in sizes]:
            plan = create_plan(Purpose.USAGE, secrets.randbits(63), placement, roots)
            sizes.update(
                zip(keys, await self._measure_sets(plan, [root_sets[key] for key in keys]), strict=True)
            )
        self._sizes = {key: size for key, size in sizes.items() if key not in pending_keys}
        return UsageReport(
            [Usage(name, count, sizes[key]) for name, count, key in notebooks],
            await self._account_for_users({name: (count, sizes[key]) for name, count, key in users}),
        )

    async def _account_for_users(self, holdings: dict[str, tuple[int, int]]) -> list[UserUsage]:
        """`holdings` has each user's run count and stored bytes, against which quotas are now checked."""
        snapshot = await self._coordinator.read(LIMITS_KEY, CORE_TIME_PREFIX, STORED_BYTES_KEY)
        limits, core_seconds = decode_limits(snapshot), sum_core_seconds(snapshot)
        encoded = msgspec.msgpack.encode({user: size for user, (_, size) in holdings.items()})
        if limits.has_quotas and encoded != snapshot.get_value(STORED_BYTES_KEY):
            await self._coordinator.transact({}, {STORED_BYTES_KEY: encoded})
        return [
            UserUsage(user, *holdings.get(user, (0, 0)), core_seconds[user] / 3600, limits.get_quota(user))
            for user in sorted({*holdings, *core_seconds})
        ]

    async def _measure_sets(self, plan: TraversalPlan, root_sets: list[list[Mark]]) -> list[int]:
        """Each set has one bit in the values of the marks, so what they share is traced once."""
        bit_sets: dict[Mark, int] = defaultdict(int)
        for index, root_marks in enumerate(root_sets):
            for mark in root_marks:
                bit_sets[mark] |= 1 << index
        marks_by_value: dict[MarkValue, list[Mark]] = defaultdict(list)
        for mark, bits in bit_sets.items():
            marks_by_value[bits.to_bytes(len(root_sets) // 8 + 1)].append(mark)
        driver = TraversalDriver(self._store, self._activity, Progress(plan))
        try:
            await driver.send_roots(marks_by_value)
            await driver.run_stages([Phase.TRACE_ROOTS])
        finally:
            await driver.end_traversal()
        sizes = [0] * len(root_sets)
        for name, byte_count in driver.progress.counts.items():
            bits = int(name.removeprefix(BYTE_COUNT_PREFIX), 16) if name.startswith(BYTE_COUNT_PREFIX) else 0
            while bits:
                sizes[bits.bit_length() - 1] += byte_count
                bits ^= 1 << (bits.bit_length() - 1)
        return sizes
