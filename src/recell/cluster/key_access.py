"""Whether an account can read the keys with which a cluster is administered.

A task can read whatever its worker's account can. A worker that can read such a key therefore runs only the
tasks of administrators, and of clients that prove to have read one themselves.
"""

import contextlib
import functools
import os
import time
from collections.abc import Container, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from recell.cluster.config import ClusterConfig, load_config
from recell.cluster.deployment.directory import ClusterDirectory
from recell.formats.errors import RecellError
from recell.rpc.credential import Credential

if TYPE_CHECKING:
    from recell.cluster.credentials import Signer

_PRIVILEGED_ROLES = ("admin", "store")
_PROOF_PREFIX = b"recell key access of "


class KeyProof(msgspec.Struct, array_like=True, frozen=True):
    """The `signature` of a user name by the key of `certificate`."""

    certificate: str
    signature: bytes


def can_read_keys(config: ClusterConfig) -> bool:
    """Return whether this process, a node under `config`, can read a CA key or a privileged credential."""
    directories = [*_list_directories(config), ClusterDirectory(os.curdir)]
    return (
        _get_privileged_credential(config) is not None
        or any(os.access(directory.authority_file, os.R_OK) for directory in directories)
        or any(_iterate_credentials(directories, config.cluster_id))
    )


def create_key_proof(config: ClusterConfig) -> KeyProof | None:
    """Return None if the credential of `config` needs no proof, or if this process can read no such key."""
    if config.credential.role in _PRIVILEGED_ROLES:
        return None
    credential = _get_privileged_credential(config)
    credential = credential or next(_iterate_credentials(_list_directories(config), config.cluster_id), None)
    if credential is None:
        return None
    from recell.cluster.signatures import sign_message

    message = _PROOF_PREFIX + config.credential.user.encode()
    return KeyProof(credential.certificate, sign_message(credential, message))


def is_valid_proof(
    proof: KeyProof, user: str, authorities: tuple[str, ...], revoked_serials: Container[str] = ()
) -> bool:
    """Return whether `proof` is for `user`, and by a valid privileged credential from `authorities`."""
    signers = (_find_proof_signer(proof, user, authority) for authority in authorities)
    return any(
        signer.role in _PRIVILEGED_ROLES
        and signer.serial not in revoked_serials
        and time.time() <= signer.expiry_time
        for signer in signers
        if signer
    )


@functools.lru_cache(maxsize=1024)
def _find_proof_signer(proof: KeyProof, user: str, authority: str) -> "Signer | None":
    from recell.cluster.credentials import find_signer

    return find_signer(authority, proof.certificate, _PROOF_PREFIX + user.encode(), proof.signature)


def _list_directories(config: ClusterConfig) -> list[ClusterDirectory]:
    """A node's default data directory is `data/<id>` in the cluster directory."""
    paths = [Path(node.data_dir).parent.parent for node in config.nodes]
    paths += [Path(config.directory)] if config.directory else []
    return list(map(ClusterDirectory, dict.fromkeys(paths)))


def _iterate_credentials(directories: Sequence[ClusterDirectory], cluster_id: str) -> Iterator[Credential]:
    for directory in directories:
        paths = [directory.cluster_file]
        with contextlib.suppress(OSError):
            paths += directory.get_node_file("").parent.glob("*.toml")
        for path in paths:
            with contextlib.suppress(OSError, RecellError):
                config = _load_config(path, path.stat().st_ctime_ns)
                if config.cluster_id == cluster_id and (credential := _get_privileged_credential(config)):
                    yield credential


@functools.lru_cache(maxsize=1024)
def _load_config(path: Path, change_time: int) -> ClusterConfig:
    """`change_time` only keys the cache."""
    return load_config(path)


def _get_privileged_credential(config: ClusterConfig) -> Credential | None:
    return config.credential if config.credential.role in _PRIVILEGED_ROLES else config.coordinator.credential
