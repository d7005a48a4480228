"""The cluster file: node addresses, replication settings and the holder's credential."""

import os
import tomllib
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from recell.cluster.private_files import write_private_file
from recell.formats.errors import AuthenticationError, FormatVersionError, InvalidInputError
from recell.rpc.address import split_address
from recell.rpc.credential import Credential

CONFIG_VERSION = 1

NodeRole = Literal["store", "worker", "etcd"]


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """One node process."""

    id: Annotated[str, msgspec.Meta(pattern=r"\A\w[\w.-]{0,63}\Z")]
    roles: tuple[NodeRole, ...]
    address: str
    """`host:port` at which the node listens. A worker may use port 0. etcd also uses the next port."""
    machine: str = ""
    """Failure domain: replicas go to different machines. `load_config` defaults it to the address's host."""
    data_dir: str = ""
    """`load_config` resolves it against the cluster file's directory, and defaults it to `data/<id>`."""
    slots: Annotated[int, msgspec.Meta(ge=1)] = 1
    """Number of tasks that a worker runs concurrently."""
    memory_limit: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """Bytes of memory for all of a worker's tasks together."""
    cache_size: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """Bytes of local disk for a worker's cache of results."""
    owner: str | None = None
    """If set, a worker runs only this user's tasks."""
    threads: Annotated[int, msgspec.Meta(ge=1)] = 1
    """CPUs and library threads of each slot."""
    resources: dict[str, Annotated[float, msgspec.Meta(ge=0)]] | None = None
    """Amounts of named resources, including "GPU", that a worker divides among its tasks."""
    time_limit: Annotated[float, msgspec.Meta(gt=0)] | None = None
    """Seconds from a worker's start until its batch job is killed."""

    @property
    def host(self) -> str:
        return split_address(self.address)[0]


class CoordinatorConfig(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """etcd at `endpoints` (URLs) if there are any, otherwise the SQLite database at `path`."""

    path: str = ""
    endpoints: tuple[str, ...] = ()
    credential: Credential | None = None
    """Client certificate for etcd. It has a separate CA, so that users' credentials cannot reach etcd."""


class LauncherConfig(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """How `recell cluster` reaches hosts. With no `remote_shell`, every node runs on this machine."""

    remote_shell: str = ""
    python: str = ""
    """The interpreter on the hosts. Defaults to the path of the launcher's interpreter."""


class ClusterConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The contents of a cluster file. Each user and node has a copy with its own credential."""

    version: int = CONFIG_VERSION
    cluster_id: str
    node_id: str = ""
    """In a node's file, the node that `recell node` runs."""
    directory: str = ""
    """The cluster directory. A file omits it if its own path or a node's `data_dir` implies it."""
    replicas: Annotated[int, msgspec.Meta(ge=1, le=3)] = 2
    """Number of durable copies before a write is acknowledged. 1 only for a single store node."""
    partition_count: Annotated[int, msgspec.Meta(ge=1, le=4096)] = 64
    nodes: tuple[NodeConfig, ...]
    """The nodes known when the file was written. The placement map lists the current store nodes."""
    coordinator: CoordinatorConfig = CoordinatorConfig()
    """Empty in the files of users and workers."""
    launcher: LauncherConfig = LauncherConfig()
    credential: Credential

    @property
    def store_nodes(self) -> list[NodeConfig]:
        return [node for node in self.nodes if "store" in node.roles]

    @property
    def etcd_nodes(self) -> list[NodeConfig]:
        return [node for node in self.nodes if "etcd" in node.roles]

    @property
    def store_addresses(self) -> list[str]:
        """Seed addresses, from which a client fetches the placement map."""
        return [node.address for node in self.store_nodes]

    @property
    def is_single_machine(self) -> bool:
        """Whether one host holds all copies."""
        return len({node.host for node in self.store_nodes}) == 1

    def get_node(self, node_id: str) -> NodeConfig:
        for node in self.nodes:
            if node.id == node_id:
                return node
        raise InvalidInputError(f"the cluster file has no node with id {node_id!r}")


def load_config(path: str | os.PathLike[str]) -> ClusterConfig:
    """Read and validate a cluster file. Every error names the file and the offending field."""
    path = Path(path).expanduser().absolute()
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InvalidInputError(f"cannot read cluster file {path}: {error.strerror}") from None
    except (RecursionError, ValueError) as error:
        raise InvalidInputError(f"cluster file {path} is not valid TOML: {error}") from None
    if str(document.get("version", CONFIG_VERSION)) != str(CONFIG_VERSION):
        raise FormatVersionError(
            f"cluster file {path} has version {document['version']!r}; this release reads {CONFIG_VERSION}"
        )
    if "nodes" in document and "credential" not in document:
        raise AuthenticationError(
            f"cluster file {path} has no credential; ask an administrator to run `recell credential issue`"
        )
    try:
        config = _normalize_config(msgspec.convert(document, ClusterConfig, strict=False), path.parent)
        validate_config(config)
    except (msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"cluster file {path} is invalid: {error}") from None
    return config


def save_config(config: ClusterConfig, path: str | os.PathLike[str], root: Path | None = None) -> None:
    """Write a cluster file atomically with mode 0600. Paths below `root` become relative, so it can move."""
    import tomli_w

    def shorten_path(target: str) -> str:
        return os.path.relpath(target, Path(path).parent) if root and root in Path(target).parents else target

    is_implied = any(Path(node.data_dir).parent.parent == Path(config.directory) for node in config.nodes)
    config = replace(
        config,
        # Below `root`, the file's own path implies the directory.
        directory="" if is_implied or root else config.directory,
        nodes=tuple(replace(node, data_dir=shorten_path(node.data_dir)) for node in config.nodes),
        coordinator=replace(config.coordinator, path=shorten_path(config.coordinator.path)),
    )
    document = {name: value for name, value in msgspec.to_builtins(config).items() if value}
    text = tomli_w.dumps(document, multiline_strings=True)
    write_private_file(Path(path), f"# recell cluster file. It contains a private key.\n{text}")


def _normalize_config(config: ClusterConfig, directory: Path) -> ClusterConfig:
    def resolve_path(path: str) -> str:
        return os.path.normpath(directory / os.path.expanduser(path))

    nodes = tuple(
        replace(
            node,
            address=node.address.strip(),
            machine=node.machine or split_address(node.address.strip())[0].lower(),
            data_dir=resolve_path(node.data_dir or f"data/{node.id}"),
        )
        for node in config.nodes
    )
    if config.directory or config.node_id:
        config = replace(config, directory=resolve_path(config.directory or os.pardir))
    coordinator = config.coordinator
    if coordinator.path:
        coordinator = replace(coordinator, path=resolve_path(coordinator.path))
    if coordinator.credential:
        coordinator = replace(coordinator, credential=_normalize_credential(coordinator.credential))
    return replace(
        config, nodes=nodes, coordinator=coordinator, credential=_normalize_credential(config.credential)
    )


def _normalize_credential(credential: Credential) -> Credential:
    """Remove the indentation and blank lines that editors add, which OpenSSL rejects."""

    def normalize_pem(text: str) -> str:
        return "".join(f"{line.strip()}\n" for line in text.splitlines() if line.strip())

    pem_fields = (credential.authority, credential.certificate, credential.private_key)
    return Credential(credential.user, credential.role, *map(normalize_pem, pem_fields))


def validate_config(config: ClusterConfig) -> None:
    """Check the constraints that involve several fields."""
    if not config.store_nodes:
        raise InvalidInputError("no node has the role 'store'")
    fixed_addresses = [node.address for node in config.nodes if split_address(node.address)[1]]
    for field_name, values in (("id", [node.id for node in config.nodes]), ("address", fixed_addresses)):
        if len(set(values)) < len(values):
            raise InvalidInputError(f"two nodes have the {field_name} {max(values, key=values.count)!r}")
    if config.replicas == 1 and not config.is_single_machine:
        raise InvalidInputError("replicas must be at least 2 when store nodes are on several machines")
    if config.coordinator.path and not config.is_single_machine:
        raise InvalidInputError("store nodes on several machines need etcd endpoints, not coordinator.path")
