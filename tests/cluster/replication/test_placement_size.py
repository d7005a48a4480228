"""The placement map of the largest documented cluster fits in one transaction of the coordinator."""

import msgspec

from recell.cluster.coordinator import MAX_TRANSACTION_BYTES
from recell.cluster.placement import Member, create_placement, decode_placement, encode_placement
from recell.cluster.replication.planner import plan_placement


def test_map_fits_after_many_joins_without_a_finished_recovery():
    placement, members = create_placement(4096, 3), {}
    for count in (4, *range(5, 17), 32, 64):
        for index in range(count):
            members[f"store-{index}"] = Member(f"host-{index}:7000", f"host-{index}", "disk", f"boot-{index}")
        placement = plan_placement(placement, members)
    assert len(msgspec.msgpack.encode(placement)) > MAX_TRANSACTION_BYTES
    assert len(encoded := encode_placement(placement)) < MAX_TRANSACTION_BYTES // 4
    assert decode_placement(encoded) == placement


def test_small_map_keeps_the_format_of_earlier_releases():
    placement = create_placement(64, 2)
    assert encode_placement(placement) == msgspec.msgpack.encode(placement)
    assert decode_placement(msgspec.msgpack.encode(placement)) == placement
