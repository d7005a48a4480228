"""Finds the store nodes that are much slower than those of other machines. It performs no I/O."""

import collections
import statistics
from collections.abc import Collection, Mapping

from recell.cluster.placement import NodeId
from recell.cluster.replication.messages import Latencies

# A latency is an outlier above both this many seconds and this multiple of the peers' median.
MIN_SLOW_LATENCY = 0.1
SLOW_RATIO = 5.0
# Added to a disk's limit while the node's own index writes compete with its log.
INDEX_UPDATE_ALLOWANCE = 1.0


def find_slow_disks(
    reports: Mapping[NodeId, Latencies],
    machines: Mapping[NodeId, str],
    probation_ids: Collection[NodeId],
    index_update_allowance: float = INDEX_UPDATE_ALLOWANCE,
) -> dict[NodeId, str]:
    """Return a description of each disk that is an outlier. Nodes on probation are nobody's peers."""
    reasons = {}
    for node_id, report in reports.items():
        if report.disk <= MIN_SLOW_LATENCY:
            continue
        if peer_ids := [
            peer_id
            for peer_id in reports
            if machines[peer_id] != machines[node_id] and peer_id not in probation_ids
        ]:
            baseline = statistics.median_high(reports[peer_id].disk for peer_id in peer_ids)
            allowance = index_update_allowance if report.is_updating_index else 0.0
            if report.disk > SLOW_RATIO * (baseline + report.load_delay) + allowance:
                reasons[node_id] = f"slow disk: a durable write takes {_compare(report.disk, baseline)}"
    return reasons


def find_slow_responders(
    reports: Mapping[NodeId, Latencies], machines: Mapping[NodeId, str], probation_ids: Collection[NodeId]
) -> dict[NodeId, str]:
    """Return a description of each of a few nodes without which no round trip is an outlier.

    A round trip is slow if either end is, so the machine with the most slow links has the cause.
    """
    round_trips = {
        (node_id, peer_id): latency
        for node_id, report in reports.items()
        for peer_id, latency in report.round_trips.items()
        if peer_id in reports
    }
    reasons: dict[NodeId, str] = {}
    while slow_links := _list_slow_links(round_trips, reports, machines):
        link_counts: collections.Counter[str] = collections.Counter()
        for node_id, (_, latencies) in slow_links.items():
            link_counts[machines[node_id]] += len(latencies)
        node_id = max(
            slow_links,
            key=lambda node: (
                link_counts[machines[node]],
                len(slow_links[node][1]),
                node in probation_ids,
                reports[node].loop_delay,
                node,
            ),
        )
        baseline, latencies = slow_links[node_id]
        latency = statistics.median(latencies.values())
        cause = "CPU" if reports[node_id].loop_delay > MIN_SLOW_LATENCY / 2 else "network"
        peers = ", ".join(sorted(latencies))
        reasons[node_id] = f"slow {cause}: a round trip with {peers} takes {_compare(latency, baseline)}"
        round_trips = {link: latency for link, latency in round_trips.items() if node_id not in link}
    return reasons


def _list_slow_links(
    round_trips: Mapping[tuple[NodeId, NodeId], float],
    reports: Mapping[NodeId, Latencies],
    machines: Mapping[NodeId, str],
) -> dict[NodeId, tuple[float, dict[NodeId, float]]]:
    """For each node with outliers, return the median of other machines' links, and the outliers by peer."""
    candidates: dict[NodeId, dict[NodeId, float]] = collections.defaultdict(dict)
    for link, latency in round_trips.items():
        for node_id, peer_id in (link, link[::-1]) if latency > MIN_SLOW_LATENCY else ():
            candidates[node_id][peer_id] = max(latency, candidates[node_id].get(peer_id, 0.0))
    slow_links = {}
    for node_id, latencies in candidates.items():
        if others := [
            latency
            for link, latency in round_trips.items()
            if machines[node_id] not in map(machines.get, link)
        ]:
            baseline = statistics.median_high(others)
            expected = baseline + reports[node_id].load_delay
            if outliers := {
                peer_id: latency
                for peer_id, latency in latencies.items()
                if latency > SLOW_RATIO * (expected + reports[peer_id].load_delay)
            }:
                slow_links[node_id] = (baseline, outliers)
    return slow_links


def _compare(latency: float, baseline: float) -> str:
    return f"{1000 * latency:.0f} ms, against {max(1000 * baseline, 1):.0f} ms for the other store nodes"
