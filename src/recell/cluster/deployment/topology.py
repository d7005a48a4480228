"""Turns node counts and host lists into node configurations."""

import collections
import itertools
import os
from collections.abc import Collection, Mapping, Sequence
from typing import Annotated

import msgspec

from recell.cluster.config import NodeConfig, NodeRole
from recell.cluster.deployment.ports import LOOPBACK_HOST, choose_loopback_address
from recell.formats.errors import InvalidInputError
from recell.rpc.address import join_address, split_address

DEFAULT_BASE_PORT = 7401
ETCD_MEMBER_COUNT = 3
MAX_STORES_PER_LINE = 64
HOST_LINE_SYNTAX = "HOST [store[=PROCESSES]] [worker[=SLOTS]] [etcd] [data=DIRECTORY]"

# Relative to the base port. etcd uses two ports, and a host's further store nodes those that follow.
_WORKER_PORT_OFFSET, _ETCD_PORT_OFFSET, _EXTRA_STORE_PORT_OFFSET = 1, 2, 4


class HostSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One line of a host list, in HOST_LINE_SYNTAX."""

    host: Annotated[str, msgspec.Meta(pattern=r"\A(\w[\w.-]*|(\w*:){2,}\w*)\Z")]
    store: Annotated[int, msgspec.Meta(ge=0, le=MAX_STORES_PER_LINE)] | None = 0
    """None means as many as the host can use."""
    worker: Annotated[int, msgspec.Meta(ge=0)] = 0
    etcd: bool = False
    data: Annotated[str, msgspec.Meta(pattern="^/")] = ""


def parse_hosts(text: str) -> list[HostSpec]:
    """Parse a host list. `#` starts a comment, and a host with no role runs store nodes."""
    specs: list[HostSpec] = []
    for line_number, line in enumerate(text.splitlines(), 1):
        if words := line.partition("#")[0].replace(",", " ").split():
            try:
                specs.append(_parse_line(words, specs))
            except (msgspec.ValidationError, InvalidInputError) as error:
                raise InvalidInputError(
                    f"host list line {line_number} ({line.strip()!r}): {error}; expected {HOST_LINE_SYNTAX}"
                ) from None
    return specs


def _parse_line(words: list[str], earlier_specs: list[HostSpec]) -> HostSpec:
    fields: dict[str, str | None] = {}
    for name, separator, value in (word.partition("=") for word in words[1:]):
        if separator and not value:
            raise InvalidInputError(f"`{name}=` has no value")
        if (name := name.lower()) in fields:
            raise InvalidInputError(f"`{name}` is given twice")
        fields[name] = value or (None if name == "store" else "1")
    if fields.keys() <= {"data"}:
        fields["store"] = None
    if data := fields.get("data"):
        fields["data"] = os.path.normpath(data)
    spec = msgspec.convert({**fields, "host": words[0]}, HostSpec, strict=False)
    for role in ("worker", "etcd"):
        if getattr(spec, role) and any(
            item.host == spec.host and getattr(item, role) for item in earlier_specs
        ):
            raise InvalidInputError(f"an earlier line already has `{role}` for {spec.host}")
    return spec


def list_unsized_hosts(nodes: Sequence[NodeConfig], specs: Sequence[HostSpec]) -> list[str]:
    """Return the hosts that get their first store nodes, in a number that `specs` leave open."""
    store_hosts = {node.host for node in nodes if "store" in node.roles}
    return sorted({spec.host for spec in specs if spec.store is None} - store_hosts)


def get_base_port(etcd_nodes: Sequence[NodeConfig]) -> int:
    """Return the `base_port` of a cluster. Unlike its other nodes, `etcd_nodes` date from its creation."""
    return split_address(etcd_nodes[0].address)[1] - _ETCD_PORT_OFFSET if etcd_nodes else DEFAULT_BASE_PORT


def add_host_nodes(
    nodes: list[NodeConfig],
    specs: Sequence[HostSpec],
    base_port: int,
    store_counts: Mapping[str, int],
    former_ids: Collection[str] = (),
) -> None:
    """Append the nodes in `specs` that their hosts do not have yet.

    `store_counts` says how many store nodes a host can use. Without that, a plain `store` means one.
    No node gets one of `former_ids`: a removed host keeps its node file, and would evict that node.
    """
    missing_counts = _count_missing_stores(nodes, specs, store_counts)

    def add_node(spec: HostSpec, role: NodeRole, port_offset: int, slots: int = 1) -> None:
        node_id = _choose_node_id(nodes, role, former_ids)
        if base_port + port_offset > 65535:
            raise InvalidInputError(f"--base-port {base_port} leaves no port for {node_id} on {spec.host}")
        address, data_dir = (
            join_address(spec.host, base_port + port_offset),
            spec.data and f"{spec.data}/{node_id}",
        )
        nodes.append(NodeConfig(id=node_id, roles=(role,), address=address, data_dir=data_dir, slots=slots))

    for spec in specs:
        for _ in range(missing_counts.pop((spec.host, spec.data), 0) if spec.store != 0 else 0):
            addresses = {node.address for node in nodes}
            offsets = itertools.chain([0], itertools.count(_EXTRA_STORE_PORT_OFFSET))
            add_node(
                spec,
                "store",
                next(item for item in offsets if join_address(spec.host, base_port + item) not in addresses),
            )
        roles = {role for node in nodes if node.host == spec.host for role in node.roles}
        if spec.worker and "worker" not in roles:
            add_node(spec, "worker", _WORKER_PORT_OFFSET, spec.worker)
        if spec.etcd and "etcd" not in roles:
            add_node(spec, "etcd", _ETCD_PORT_OFFSET)


def _count_missing_stores(
    nodes: Sequence[NodeConfig], specs: Sequence[HostSpec], store_counts: Mapping[str, int]
) -> dict[tuple[str, str], int]:
    """Return, by host and `data=`, how many store nodes `specs` ask for beyond those in `nodes`."""
    plain_line_counts = collections.Counter(spec.host for spec in specs if spec.store is None)
    unclaimed_counts = collections.Counter(store_counts)
    for spec in specs:
        unclaimed_counts[spec.host] -= spec.store or 0
    missing_counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for spec in specs:
        if spec.store is None:
            missing_counts[spec.host, spec.data] += max(
                1, unclaimed_counts[spec.host] // plain_line_counts[spec.host]
            )
        elif spec.store:
            missing_counts[spec.host, spec.data] += spec.store
    unlisted_nodes = {}
    for node in [node for node in nodes if "store" in node.roles]:
        keys = [(node.host, os.path.dirname(node.data_dir)), (node.host, "")]
        if key := next(filter(missing_counts.__contains__, keys), None):
            missing_counts[key] -= 1
        else:
            unlisted_nodes[node.host] = node
    for (host, data), count in missing_counts.items():
        if count > 0 and host in unlisted_nodes:
            node = unlisted_nodes[host]
            raise InvalidInputError(
                f"the host list has data={data} for {host}, but no line for its {node.id} in "
                f"{os.path.dirname(node.data_dir)}; correct data=, or list both to add store nodes"
            )
    return missing_counts


def assign_etcd_members(specs: Sequence[HostSpec]) -> list[HostSpec]:
    """Put etcd on three hosts, store hosts first, unless `specs` already names its hosts."""
    if any(spec.etcd for spec in specs):
        return list(specs)
    # A member shares the disk of its host's store node. A worker's directory may be scratch space.
    data_by_host: dict[str, str] = {}
    for spec in sorted(specs, key=lambda spec: spec.store == 0):
        data_by_host.setdefault(spec.host, spec.data if spec.store != 0 else "")
    candidates = [HostSpec(host, etcd=True, data=data) for host, data in data_by_host.items()]
    if len(candidates) < ETCD_MEMBER_COUNT:
        raise InvalidInputError(
            f"the host list has {len(candidates)} hosts, and etcd needs {ETCD_MEMBER_COUNT} to survive a "
            "failure; add hosts, or mark one with `etcd` to accept a single member"
        )
    return [*specs, *candidates[:ETCD_MEMBER_COUNT]]


def add_local_nodes(nodes: list[NodeConfig], role: NodeRole, total_count: int) -> None:
    """Append loopback nodes until `total_count` have `role`. Each counts as a machine of its own."""
    for _ in range(total_count - sum(role in node.roles for node in nodes)):
        node_id = _choose_node_id(nodes, role)
        address = join_address(LOOPBACK_HOST, 0) if role == "worker" else choose_loopback_address(nodes)
        nodes.append(NodeConfig(id=node_id, roles=(role,), address=address, machine=node_id))


def _choose_node_id(nodes: Sequence[NodeConfig], role: NodeRole, former_ids: Collection[str] = ()) -> str:
    used_ids = {node.id for node in nodes}.union(former_ids)
    return next(node_id for index in itertools.count() if (node_id := f"{role}-{index}") not in used_ids)
