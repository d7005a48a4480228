"""Turns node counts and host lists into node configurations."""

import itertools
from collections.abc import Collection, Sequence
from typing import Annotated

import msgspec

from recell.cluster.config import NodeConfig, NodeRole
from recell.cluster.deployment.ports import LOOPBACK_HOST, choose_loopback_address
from recell.formats.errors import InvalidInputError
from recell.rpc.address import join_address

DEFAULT_BASE_PORT = 7401
ETCD_MEMBER_COUNT = 3


class HostSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One line of a host list: `HOST [store] [worker[=SLOTS]] [etcd] [data=DIRECTORY]`."""

    host: Annotated[str, msgspec.Meta(pattern=r"\A(\w[\w.-]*|(\w*:){2,}\w*)\Z")]
    store: bool = False
    worker: Annotated[int, msgspec.Meta(ge=0)] = 0
    etcd: bool = False
    data: Annotated[str, msgspec.Meta(pattern="^/")] = ""


def parse_hosts(text: str) -> list[HostSpec]:
    """Parse a host list. `#` starts a comment, and a host with no role runs a store node."""
    specs = []
    for line_number, line in enumerate(text.splitlines(), 1):
        words = line.partition("#")[0].replace(",", " ").split()
        if not words:
            continue
        fields = {
            name.lower(): value or "1" for name, _, value in (word.partition("=") for word in words[1:])
        }
        if fields.keys() <= {"data"}:
            fields["store"] = "1"
        try:
            spec = msgspec.convert({**fields, "host": words[0]}, HostSpec, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(
                f"host list line {line_number} ({line.strip()!r}): {error}; "
                "expected HOST [store] [worker[=SLOTS]] [etcd] [data=DIRECTORY]"
            ) from None
        specs.append(spec)
    return specs


def add_host_nodes(
    nodes: list[NodeConfig], specs: Sequence[HostSpec], base_port: int, former_ids: Collection[str] = ()
) -> None:
    """Append a node for each role in `specs` that its host does not have yet.

    No node gets one of `former_ids`: a removed host keeps its node file, and would evict that node.
    """
    for spec in specs:
        roles: dict[NodeRole, int] = {"store": spec.store, "worker": spec.worker, "etcd": spec.etcd}
        for port_offset, (role, count) in enumerate(roles.items()):
            if count and not any(node.host == spec.host and role in node.roles for node in nodes):
                node_id = _choose_node_id(nodes, role, former_ids)
                nodes.append(
                    NodeConfig(
                        id=node_id,
                        roles=(role,),
                        address=join_address(spec.host, base_port + port_offset),
                        data_dir=spec.data and f"{spec.data}/{node_id}",
                        slots=int(count),
                    )
                )


def assign_etcd_members(specs: Sequence[HostSpec]) -> list[HostSpec]:
    """Put etcd on three hosts, store hosts first, unless `specs` already names its hosts."""
    if any(spec.etcd for spec in specs):
        return list(specs)
    # A member shares the disk of its host's store node. A worker's directory may be scratch space.
    data_by_host: dict[str, str] = {}
    for spec in sorted(specs, key=lambda spec: not spec.store):
        data_by_host.setdefault(spec.host, spec.data if spec.store else "")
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
