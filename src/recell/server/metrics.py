"""Node metrics in the Prometheus text format."""

from collections.abc import Iterable, Sequence

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from recell.server.status import NodeStatus


class _StatusCollector:
    def __init__(self, statuses: Sequence[NodeStatus]) -> None:
        self._statuses = statuses

    def collect(self) -> Iterable[Metric]:
        families: dict[str, CounterMetricFamily | GaugeMetricFamily] = {}
        for status in self._statuses:
            for name, value in {"node_up": float(status.state == "up"), **status.metrics}.items():
                if name not in families:
                    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                    families[name] = family_type(
                        f"recell_{name}", name.replace("_", " "), labels=["node", "roles"]
                    )
                families[name].add_metric([status.id, ",".join(status.roles)], value)
        degraded = GaugeMetricFamily(
            "recell_node_degraded", "node degraded", labels=["node", "roles", "state", "reason"]
        )
        for status in self._statuses:
            if status.reason:
                degraded.add_metric([status.id, ",".join(status.roles), status.state, status.reason], 1)
        return [*families.values(), degraded]


def render_metrics(statuses: Sequence[NodeStatus]) -> bytes:
    return generate_latest(_StatusCollector(statuses))
