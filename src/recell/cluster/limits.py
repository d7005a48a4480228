"""The limits that administrators set, and the coordinator's records of what users have consumed."""

from collections import Counter

import msgspec

from recell.cluster.coordinator import Coordinator, Snapshot
from recell.cluster.gc.messages import DEFAULT_KEEP_UNUSED
from recell.rpc.method import Method

LIMITS_KEY = "catalog/limits/"
# Each store node has one key, with the core-seconds of each user's tasks at its queue.
CORE_TIME_PREFIX = "catalog/core_time/"
# The stored bytes of each user at the last measurement, while any quota is set.
STORED_BYTES_KEY = "gc/stored_bytes"


class Limits(msgspec.Struct, frozen=True):
    """Quotas are in bytes. A user without one in `quotas` has `default_quota`, and None is no limit."""

    min_retention: float = DEFAULT_KEEP_UNUSED
    default_quota: int | None = None
    quotas: dict[str, int | None] = {}

    @property
    def has_quotas(self) -> bool:
        return any(quota is not None for quota in (self.default_quota, *self.quotas.values()))

    def get_quota(self, user: str) -> int | None:
        return self.quotas.get(user, self.default_quota)


class LimitsRecord(Limits, frozen=True):
    """The value of LIMITS_KEY. A restore keeps the highest `version`, which each change raises."""

    version: int = 0


class LimitsUpdate(msgspec.Struct):
    """Unset fields stay as they are. The users in `reset_users` return to the default quota."""

    min_retention: float | msgspec.UnsetType = msgspec.UNSET
    default_quota: int | msgspec.UnsetType | None = msgspec.UNSET
    quotas: dict[str, int | None] = {}
    reset_users: list[str] = []


GET_LIMITS = Method("limits.get", None, Limits)
UPDATE_LIMITS = Method("limits.update", LimitsUpdate, Limits)


def decode_limits(snapshot: Snapshot) -> Limits:
    record = decode_limits_record(snapshot.get_value(LIMITS_KEY))
    # Releases that wrote no version saved their default of 0 with every quota.
    min_retention = record.min_retention if record.version or record.min_retention else DEFAULT_KEEP_UNUSED
    return Limits(min_retention, record.default_quota, record.quotas)


def decode_limits_record(value: bytes | None) -> LimitsRecord:
    return LimitsRecord() if value is None else msgspec.msgpack.decode(value, type=LimitsRecord)


def decode_amounts(value: bytes | None) -> dict[str, float]:
    """Decode a record of CORE_TIME_PREFIX or STORED_BYTES_KEY."""
    return {} if value is None else msgspec.msgpack.decode(value, type=dict[str, float])


async def read_limits(coordinator: Coordinator) -> Limits:
    return decode_limits(await coordinator.read(LIMITS_KEY))


def sum_core_seconds(snapshot: Snapshot) -> Counter[str]:
    totals: Counter[str] = Counter()
    for record in snapshot.select_prefix(CORE_TIME_PREFIX).values():
        totals.update(decode_amounts(record.value))
    return totals
